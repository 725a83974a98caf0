package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	// recentTail is the age up to which a hot file's pieces may be left alone.
	recentTail = repackTurn + 10*time.Second
	// CatchUpTimeout is how long a repacker is usually given for what was preloaded.
	CatchUpTimeout = 15 * time.Minute
	refusalBound   = 0.05
)

// HotFile preloads one long log of small pieces, and goes on appending to it
// while it is repacked, until that has reached its recent tail.
type HotFile struct {
	Bytes int64
	Piece ledger.Size
	// Rate is in appends a second. If it is zero, Writers append as fast as they can.
	Rate     float64
	Writers  int
	Duration time.Duration // at the least
	// Timeout is how much longer the repacker is given for what was preloaded.
	Timeout time.Duration
}

func (h HotFile) run(ctx context.Context, s *session) error {
	pace := fmt.Sprintf("%.0f appends a second", h.Rate)
	if h.Rate == 0 {
		pace = fmt.Sprintf("%d writers", h.Writers)
	}
	s.report.Title = fmt.Sprintf("one log of %.0f MB in pieces of %s, taking %s", megabytes(h.Bytes), describe(h.Piece), pace)
	log := s.newLog(0, h.Piece)
	if err := s.preload(ctx, []*logFile{log}, max(1, int(h.Bytes/h.Piece.Mean())), h.Writers); err != nil {
		return err
	}
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	if err := s.switchRepacking(resumeRepacking); err != nil {
		return err
	}

	appends := newMeter(s.observe)
	loading, stopLoad := context.WithCancel(ctx)
	var caughtUp time.Duration
	var err error
	judged := make(chan struct{})
	go func() {
		defer close(judged)
		defer stopLoad()
		caughtUp, err = h.awaitCatchUp(loading, log)
	}()
	stopNarrating := s.narrate(ctx, appends)
	request := func() (time.Time, error) { return log.append(ctx) }
	longest := 2 * (h.Duration + h.Timeout) // The judge ends the load before that.
	if h.Rate == 0 {
		appends.saturate(loading, h.Writers, longest, request)
	} else {
		appends.offer(loading, h.Rate, longest, request)
	}
	elapsed := time.Since(appends.start)
	stopNarrating()
	<-judged
	if err != nil {
		return err
	}
	used := stopMonitor()
	pieces, err := s.pieces(ctx, log.path)
	if err != nil {
		return err
	}

	r := s.report
	total := appends.publish(r, "append")
	used.publish(r, "append", total.Requests-total.Failed)
	committed, refused := used.swaps()
	_, size := log.Length()
	r.figure("pieces_at_end", float64(pieces))
	r.figure("bytes_repacked_per_byte_written", float64(used.repackedBytes())/float64(size))
	r.figure("appends_per_second", float64(total.Requests-total.Failed)/elapsed.Seconds())
	r.figure("swaps_refused_percent", 100*float64(refused)/float64(committed+refused))
	if caughtUp > 0 {
		r.figure("repacked_after_s", caughtUp.Seconds())
	}
	r.require("repacked up to its recent tail", caughtUp > 0, "all but the last %v, given %v", recentTail, h.Timeout)
	r.require("under 5 % of swaps are refused", float64(refused) < refusalBound*float64(committed+refused), "%d of %d", refused, committed+refused)
	s.Progress("verifying %.0f MB", megabytes(size))
	return log.verify(ctx)
}

// awaitCatchUp returns once Duration has passed and the log is repacked up to its
// recent tail. It tells when that first was so, or gives up and returns zero.
func (h HotFile) awaitCatchUp(ctx context.Context, log *logFile) (time.Duration, error) {
	type length struct{ records, bytes int64 }
	var history []length // a second apart, back to the recent tail's beginning
	var first time.Duration
	for start := time.Now(); time.Since(start) < h.Duration+h.Timeout; {
		records, bytes := log.Length()
		history = append(history, length{records, bytes})
		history = history[max(0, len(history)-int(recentTail/time.Second)):]
		if err := sleep(ctx, time.Second); err != nil {
			return 0, err
		}
		if first > 0 && time.Since(start) < h.Duration {
			continue
		}
		repacked, err := log.repackedUpTo(ctx, history[0].records, history[0].bytes)
		if err != nil {
			return 0, err
		}
		if repacked && first == 0 {
			first = time.Since(start)
		}
		if repacked && time.Since(start) >= h.Duration {
			return first, nil
		}
	}
	return 0, nil
}

// repackedUpTo tells whether the log's first records, which end at the given
// size, lie in as few pieces as a settled file of that size.
func (f *logFile) repackedUpTo(ctx context.Context, records, size int64) (bool, error) {
	// The count alone rules most moments out, and spares a layout of a million extents.
	pieces, err := f.session.pieces(ctx, f.path)
	if all, _ := f.Length(); err != nil || pieces > pieceBound(size)+all-records {
		return false, err
	}
	var layout client.Layout
	if _, err := f.session.retry(ctx, &wire.Request{Method: http.MethodGet, Path: f.path, Query: "?layout"}, decodeInto(&layout)); err != nil {
		return false, err
	}
	bound := pieceBound(size)
	return int64(len(layout.Extents)) <= bound || layout.Extents[bound].Offset >= size, nil
}
