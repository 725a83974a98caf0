package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// readNeighbours is how many logs are written side by side with the one that is
// read, so that its pieces are not adjacent on disk.
const readNeighbours = 15

// Read compares whole reads of a file made by appends, before and after its
// repack, with those of the same bytes put at once.
type Read struct {
	Pieces int
	Piece  ledger.Size
	Reads  int // of each kind; the median counts
}

func (b Read) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("whole reads of a file of %d appends of %s, against one put", b.Pieces, describe(b.Piece))
	logs := s.newLogs(1+readNeighbours, b.Piece)
	if err := s.preload(ctx, logs, b.Pieces, len(logs)); err != nil {
		return err
	}
	log := logs[0]
	var content bytes.Buffer
	_, err := s.retry(ctx, &wire.Request{Method: http.MethodGet, Path: log.path}, func(body io.Reader) error {
		content.Reset()
		return log.Verify(io.TeeReader(body, &content))
	})
	if err != nil {
		return err
	}
	twin := s.path("put", 0)
	if _, err := s.retry(ctx, &wire.Request{Method: http.MethodPut, Path: twin, Body: content.Bytes()}, nil); err != nil {
		return err
	}
	if err := b.compare(ctx, s, "before_repack", [2]string{log.path, twin}, content.Bytes()); err != nil {
		return err
	}
	if _, err := s.retry(ctx, &wire.Request{Method: http.MethodPost, Path: log.path, Query: "?repack"}, nil); err != nil {
		return err
	}
	return b.compare(ctx, s, "after_repack", [2]string{log.path, twin}, content.Bytes())
}

// compare reads the appended file and its twin in turn, so that both meet the
// same disturbances.
func (b Read) compare(ctx context.Context, s *session, stage string, paths [2]string, want []byte) error {
	var times [2][]time.Duration
	got := bytes.NewBuffer(make([]byte, 0, len(want)+bytes.MinRead))
	for i := 0; i < 2*b.Reads && ctx.Err() == nil; i++ {
		got.Reset()
		start := time.Now()
		_, err := s.do(&wire.Request{Method: http.MethodGet, Path: paths[i%2]}, func(body io.Reader) error {
			_, err := got.ReadFrom(body)
			return err
		})
		if err != nil {
			return err
		}
		times[i%2] = append(times[i%2], time.Since(start))
		if !bytes.Equal(got.Bytes(), want) {
			return fmt.Errorf("%w: %s has other bytes than were written", ledger.ErrWrong, paths[i%2])
		}
	}
	pieces, err := s.pieces(ctx, paths[0])
	if err != nil || ctx.Err() != nil {
		return err
	}
	appended, put := median(times[0]), median(times[1])
	s.report.figure(stage+"_pieces", float64(pieces))
	s.report.figure(stage+"_read_ms", milliseconds(appended))
	s.report.figure(stage+"_read_of_put_ms", milliseconds(put))
	s.report.figure(stage+"_ratio", float64(appended)/float64(put))
	return nil
}
