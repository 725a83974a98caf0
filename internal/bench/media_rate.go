package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	// mediaReadShare is the number of range reads for each piece. Each is as long as a piece.
	mediaReadShare = 0.25
	// recordingsVerifiedAtOnce keeps the reading of finished files a trickle, also at the end.
	recordingsVerifiedAtOnce = 8
)

// camera holds the file that one writer is recording, for the readers.
type camera = atomic.Pointer[recording]

// shelf takes finished recordings. It leaves each time for its last repack, which is part
// of the load, and then counts its pieces, verifies it and deletes it.
type shelf struct {
	*recorders
	verifying              chan struct{}
	counted, verifiedBytes atomic.Int64
	fragmented             incidents
}

func (r *recorders) runAtRate(ctx context.Context, stopMonitor func() *usage) error {
	s, cameras := r.session, make([]camera, r.Writers)
	finished := &shelf{recorders: r, verifying: make(chan struct{}, recordingsVerifiedAtOnce)}
	group, running := errgroup.WithContext(ctx)
	for i := range cameras {
		group.Go(func() error {
			return r.record(running, &cameras[i], func(file *recording) {
				group.Go(func() error { return finished.dispose(running, file) })
			})
		})
	}
	reads := newMeter(s.observe)
	stopNarrating := s.narrate(running, r.appends)
	reads.offer(running, mediaReadShare*float64(r.Rate)/r.meanPiece(), r.Duration, func() (time.Time, error) {
		return r.readRange(&cameras[rand.IntN(len(cameras))])
	})
	stopNarrating()
	s.Progress("waiting for the last repacks, and verifying the remaining files")
	err := group.Wait()
	used, report := stopMonitor(), s.report

	writes, headers, read := r.appends.publish(report, "append"), r.overwrites.total(), reads.publishReads(report)
	report.figure("header_p99_ms", headers.P99)
	report.figure("verified_mb", megabytes(finished.verifiedBytes.Load()))
	report.publishMemoryTrend(used.samples, r.Duration)
	r.publishCost(used, r.appends.took(r.Duration))
	writes.Requests, writes.Failed = writes.Requests+headers.Requests, writes.Failed+headers.Failed
	report.requireResponsive(writes, read)
	report.require("header p99 is at most 50 ms", headers.P99 <= milliseconds(appendP99Bound), "%.1f ms", headers.P99)
	report.requireSteadyBacklog(used.samples, r.Duration)
	for _, err := range finished.fragmented.examples {
		report.note("%v", err)
	}
	report.require(piecesCondition, err == nil && finished.fragmented.count == 0, "%d had more, of %d", finished.fragmented.count, finished.counted.Load())
	return err
}

func (b Media) meanPiece() float64 {
	if b.MinPiece == b.MaxPiece {
		return float64(b.MinPiece)
	}
	return float64(b.MaxPiece-b.MinPiece) / math.Log(float64(b.MaxPiece)/float64(b.MinPiece))
}

// record keeps a camera going until the load ends. A piece falls due when the camera has
// made its bytes, whatever became of those before.
func (r *recorders) record(ctx context.Context, c *camera, finish func(*recording)) error {
	timeFor := func(bytes float64) time.Duration {
		return time.Duration(bytes * float64(r.Writers) / float64(r.Rate) * float64(time.Second))
	}
	// The cameras are out of step from the start, in their pieces and in their files.
	due, full := r.appends.start.Add(timeFor(rand.Float64()*r.meanPiece())), 1+int64(rand.Float64()*float64(r.Bytes))
	end, buffer := r.appends.start.Add(r.Duration), make([]byte, r.MaxPiece)
	for ; due.Before(end); full = r.Bytes {
		file := r.newRecording()
		c.Store(file)
		for due.Before(end) && file.Size() < full {
			piece := buffer[:r.drawPiece()]
			if time.Since(due) > maxQueueing {
				r.appends.record(due, time.Time{}, 0, errUnsent)
			} else if err := r.extend(ctx, file, piece, due); err != nil {
				return err
			}
			due = due.Add(timeFor(float64(len(piece))))
		}
		if c.Store(nil); file.Size() > 0 {
			finish(file)
		}
	}
	return nil
}

// readRange is the operation that reads a part of a growing file: its header and
// beginning, its newest bytes, or any.
func (r *recorders) readRange(c *camera) (time.Time, error) {
	file := c.Load()
	if file == nil || file.Size() <= ledger.HeaderBytes || !file.reading.TryRLock() {
		return time.Time{}, nil
	}
	defer file.reading.RUnlock()
	size := file.Size()
	length := min(r.drawPiece(), size-ledger.HeaderBytes)
	from := [...]int64{0, size - length, ledger.HeaderBytes + rand.Int64N(size-length-ledger.HeaderBytes+1)}[rand.IntN(3)]
	to := max(from, ledger.HeaderBytes) + length
	request := wire.Request{Method: http.MethodGet, Path: file.path, Headers: []string{fmt.Sprintf("Range: bytes=%d-%d", from, to-1)}}
	check := file.Expect(from, to)
	var timed firstByteTimer
	_, err := r.session.do(&request, func(body io.Reader) error {
		timed.body = body
		return check(&timed)
	})
	return timed.first, err
}

func (f *shelf) dispose(ctx context.Context, file *recording) error {
	s, lastWrite := f.session, time.Now()
	for pause := min(recentTail, f.Settle); ; pause = time.Second {
		if err := sleep(ctx, pause); err != nil {
			return err
		}
		pieces, err := s.pieces(ctx, file.path)
		if err != nil {
			return err
		}
		if pieces <= pieceBound(file.Size()) {
			break
		}
		if time.Since(lastWrite)+time.Second > f.Settle {
			f.fragmented.add(fmt.Errorf("%s has %d pieces for %d bytes", file.path, pieces, file.Size()))
			break
		}
	}
	f.counted.Add(1)
	f.verifying <- struct{}{}
	defer func() { <-f.verifying }()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := file.verify(ctx, s); err != nil {
		return err
	}
	if f.verifiedBytes.Add(file.Size()); s.Keep {
		return nil
	}
	file.reading.Lock() // for good
	return s.remove(ctx, file.path)
}
