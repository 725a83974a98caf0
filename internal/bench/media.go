package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	mediaHeaderBytes                       = 4 << 10
	mediaMinPieceBytes, mediaMaxPieceBytes = 64 << 10, 4 << 20
)

// Media writes as recorders do: large pieces at the end of a file, and after each
// a new header at its start. It reads every file before and after its repack.
type Media struct {
	Files   int
	Bytes   int64 // of each
	Writers int
}

func (b Media) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%d recordings of %.0f MB by %d writers, in pieces of 64 KiB to 4 MiB with overwritten headers",
		b.Files, megabytes(b.Bytes), b.Writers)
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	blobs := make([]blob, b.Files)
	appends, overwrites := newMeter(s.observe), newMeter(s.observe)
	var written atomic.Int64
	err := each(ctx, b.Files, b.Writers, func(ctx context.Context, i int) error {
		blobs[i] = blob{path: s.path("media", i), header: make([]byte, mediaHeaderBytes), rest: xxhash.New()}
		size, err := b.record(ctx, s, blobs[i], appends, overwrites)
		written.Add(size)
		return err
	})
	if err != nil {
		return err
	}
	writing := time.Since(appends.start)
	appends.publish(s.report, "append")
	s.report.figure("header_p99_ms", overwrites.total().P99)

	readAll := func(figure string) error {
		start := time.Now()
		err := each(ctx, b.Files, b.Writers, func(ctx context.Context, i int) error { return blobs[i].verify(ctx, s) })
		s.report.figure(figure, megabytes(written.Load())/time.Since(start).Seconds())
		return err
	}
	if err := readAll("read_at_once_mb_per_second"); err != nil {
		return err
	}
	emptied, err := s.awaitBacklog(ctx, SettleTime)
	if err != nil {
		return err
	}
	used := stopMonitor()
	err = readAll("read_repacked_mb_per_second")
	used.publish(s.report, "mb", written.Load()/1e6)
	s.report.figure("bytes_repacked_per_byte_written", used.amplification())
	s.report.figure("write_mb_per_second", megabytes(written.Load())/writing.Seconds())
	s.report.require("the repack backlog empties", emptied, "given %v", SettleTime)
	return err
}

// record writes one file, and returns its size.
func (b Media) record(ctx context.Context, s *session, file blob, appends, overwrites *meter) (size int64, err error) {
	write := func(m *meter, method, query string, body []byte) (wire.Response, error) {
		request := wire.Request{Method: method, Path: file.path, Query: query, Body: body, IdempotencyKey: idempotencyKey()}
		sent := time.Now()
		response, first := s.do(&request, nil)
		err := first
		if err != nil {
			response, err = s.insist(ctx, &request, nil)
		}
		m.record(sent, time.Now(), 0, first)
		return response, err
	}
	if _, err := write(overwrites, http.MethodPut, "", file.header); err != nil {
		return 0, err
	}
	random, buffer := newNoise(), make([]byte, mediaMaxPieceBytes)
	for size = mediaHeaderBytes; size < b.Bytes && ctx.Err() == nil; {
		piece := buffer[:int(mediaMinPieceBytes*math.Pow(mediaMaxPieceBytes/mediaMinPieceBytes, rand.Float64()))]
		random.fill(piece)
		_, _ = file.rest.Write(piece) // a hash takes everything
		response, err := write(appends, http.MethodPost, "?append", piece)
		if err != nil {
			return size, err
		}
		if response.Offset != size {
			return size, fmt.Errorf("%s: %w: %d, not %d", file.path, ledger.ErrMisplaced, response.Offset, size)
		}
		size += int64(len(piece))
		random.fill(file.header)
		if _, err := write(overwrites, http.MethodPatch, "?offset=0", file.header); err != nil {
			return size, err
		}
	}
	return size, nil
}
