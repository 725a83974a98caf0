package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// Media writes as recorders do: large pieces at the end of a file, and after each
// a new header at its start.
type Media struct {
	Writers            int
	Bytes              int64 // of each file
	MinPiece, MaxPiece int64
	// Settle is SettleTime.
	Settle time.Duration

	// Files are written as fast as can be, and read before and after their repack, if there is no Rate.
	Files int
	// Rate is in bytes a second, of all writers together. They keep to it for Duration,
	// and the report says whether it is settled.
	Rate     int64
	Duration time.Duration
}

// recorders is one run of Media.
type recorders struct {
	Media
	session             *session
	appends, overwrites *meter
	created, written    atomic.Int64
}

type recording struct {
	*ledger.Recording
	path string
	// reading is read-locked by each range read, so that the file is not deleted under it.
	reading sync.RWMutex
}

func (b Media) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("recordings of %.0f MB by %d writers, in pieces of %s to %s with overwritten headers",
		megabytes(b.Bytes), b.Writers, humanize.IBytes(uint64(b.MinPiece)), humanize.IBytes(uint64(b.MaxPiece)))
	s.gateway.Prepare(b.Writers)
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	r := &recorders{Media: b, session: s, appends: newMeter(s.observe), overwrites: newMeter(s.observe)}
	if b.Rate > 0 {
		s.report.Title += fmt.Sprintf(", at %.0f MB a second for %v", megabytes(b.Rate), b.Duration)
		return r.runAtRate(ctx, stopMonitor)
	}
	s.report.Title = fmt.Sprint(b.Files, " ", s.report.Title)
	return r.runFlatOut(ctx, stopMonitor)
}

func (r *recorders) runFlatOut(ctx context.Context, stopMonitor func() *usage) error {
	s, files := r.session, make([]*recording, r.Files)
	err := each(ctx, r.Files, r.Writers, func(ctx context.Context, i int) (err error) {
		files[i] = r.newRecording()
		for buffer := make([]byte, r.MaxPiece); err == nil && files[i].Size() < r.Bytes && ctx.Err() == nil; {
			err = r.extend(ctx, files[i], buffer[:r.drawPiece()], time.Time{})
		}
		return err
	})
	if err != nil {
		return err
	}
	writing := time.Since(r.appends.start)
	r.appends.publish(s.report, "append")
	s.report.figure("header_p99_ms", r.overwrites.total().P99)

	readAll := func(figure string) error {
		start := time.Now()
		err := each(ctx, r.Files, r.Writers, func(ctx context.Context, i int) error { return files[i].verify(ctx, s) })
		s.report.figure(figure, megabytes(r.written.Load())/time.Since(start).Seconds())
		return err
	}
	if err := readAll("read_at_once_mb_per_second"); err != nil {
		return err
	}
	emptied, err := s.awaitBacklog(ctx, r.Settle)
	if err != nil {
		return err
	}
	used := stopMonitor()
	err = readAll("read_repacked_mb_per_second")
	r.publishCost(used, writing)
	s.report.require("the repack backlog empties", emptied, "given %v", r.Settle)
	return err
}

func (r *recorders) publishCost(used *usage, writing time.Duration) {
	report := r.session.report
	used.publish(report, "mb", r.written.Load()/1e6)
	report.figure("bytes_repacked_per_byte_written", used.amplification())
	report.figure("write_mb_per_second", megabytes(r.written.Load())/writing.Seconds())
}

func (r *recorders) newRecording() *recording {
	return &recording{Recording: ledger.NewRecording(rand.Uint64()), path: r.session.path("media", int(r.created.Add(1)))}
}

// drawPiece returns a length, of which each doubling is as likely as any other.
func (b Media) drawPiece() int64 {
	return int64(float64(b.MinPiece) * math.Pow(float64(b.MaxPiece)/float64(b.MinPiece), rand.Float64()))
}

// extend appends a piece as long as buffer, and overwrites the header. The latency of the
// append counts from when it was due, if it has such a time.
func (r *recorders) extend(ctx context.Context, file *recording, buffer []byte, due time.Time) error {
	if file.Size() == 0 {
		if _, err := r.write(ctx, r.overwrites, time.Now(), wire.Request{Method: http.MethodPut, Path: file.path, Body: file.NextHeader()}); err != nil {
			return err
		}
		file.AcknowledgeHeader()
	}
	file.NextPiece(buffer)
	if err := sleep(ctx, time.Until(due)); err != nil {
		return err
	}
	if due.IsZero() {
		due = time.Now()
	}
	response, err := r.write(ctx, r.appends, due, wire.Request{Method: http.MethodPost, Path: file.path, Query: "?append", Body: buffer})
	if err != nil {
		return err
	}
	if err := file.AcknowledgePiece(response.Offset, len(buffer)); err != nil {
		return fmt.Errorf("%s: %w", file.path, err)
	}
	r.written.Add(int64(len(buffer)))
	header := wire.Request{Method: http.MethodPatch, Path: file.path, Query: "?offset=0", Body: file.NextHeader()}
	if _, err = r.write(ctx, r.overwrites, time.Now(), header); err == nil {
		file.AcknowledgeHeader()
	}
	return err
}

// write repeats a request under its key, as a recorder would. It then counts as failed.
func (r *recorders) write(ctx context.Context, m *meter, due time.Time, request wire.Request) (wire.Response, error) {
	request.IdempotencyKey = idempotencyKey()
	response, first := r.session.do(&request, nil)
	err := first
	if err != nil {
		response, err = r.session.retry(ctx, &request, nil)
	}
	m.record(due, time.Now(), 0, first)
	return response, err
}

// verify reads all of a file that is no longer written.
func (f *recording) verify(ctx context.Context, s *session) error {
	_, err := s.retry(ctx, &wire.Request{Method: http.MethodGet, Path: f.path}, f.Expect(0, f.Size()))
	return err
}
