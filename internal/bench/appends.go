package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/internal/bench/ledger"
)

// Appends is the main job, a live archive: skewed appends to many logs at one
// offered rate, with tails and scans alongside. The rate is settled if the
// report's conditions are met.
type Appends struct {
	Rate     float64 // appends a second
	Duration time.Duration
	Files    int     // being written at once
	Skew     float64 // the exponent of Zipf's law
	Size     ledger.Size
	// Batch, if set, is how many appends fall due together and share a request.
	Batch int
	// Burst, if set, replaces Zipf's law and rotation: all files are made first, and
	// then take turns to get this many appends between two repacks.
	Burst int
	// Pulse, if set, offers twice the rate for that long and then nothing for as long, again and again.
	Pulse time.Duration
	// Surge, if set, offers SurgeFactor times the rate, or twice, for that long in the middle of the load.
	// The report then judges how the cluster bore that, and not whether it was settled.
	Surge       time.Duration
	SurgeFactor float64
	// Connections bounds the appends in flight, if not to the usual number.
	Connections int
	// ReadShare is the number of reads for each append.
	ReadShare float64
	// OverwriteShare is the number of overwrites for each append.
	OverwriteShare float64
	// ExpiringShare of the files have an expiry time.
	ExpiringShare float64
	// Rotation is how long a file is written. A disk must hold the traffic of
	// half that time plus Settle.
	Rotation time.Duration
	// Settle is SettleTime, or zero for a quick run that does not wait for
	// repacking, and so can neither count its CPU nor be settled.
	Settle time.Duration
}

func (a Appends) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%.0f appends a second of %s for %v, to %d files", a.Rate, describe(a.Size), a.Duration, a.Files)
	files := newArchive(s, a)
	if a.Burst == 0 {
		s.report.Title += fmt.Sprintf(" by Zipf %g", a.Skew)
	} else {
		s.report.Title += fmt.Sprintf(" in bursts of %d", a.Burst)
		if err := files.openAll(ctx); err != nil {
			return err
		}
	}
	perRequest, send := 1, files.append
	if a.Batch > 0 {
		s.report.Title += fmt.Sprintf(", in batches of %d", a.Batch)
		perRequest, send = a.Batch, func(ctx context.Context) (time.Time, error) {
			return s.appendBatch(ctx, a.Batch, inDoubt, files.beginWrite)
		}
	}
	return a.drive(ctx, files, "append", perRequest, send)
}

// drive offers the load in requests that each have so many of the units that the rate counts.
func (a Appends) drive(ctx context.Context, files *archive, unit string, perRequest int, send func(context.Context) (time.Time, error)) error {
	s := files.session
	requestRate, connections := a.Rate/float64(perRequest), cmp.Or(a.Connections, Connections)
	s.allowConnections(connections)
	s.report.Title += a.describePace()
	s.prepareFor(a.highestPace() * requestRate)
	keeper := &logVerifier{archive: files, settle: a.Settle}
	stopMonitor := s.monitor(ctx)
	defer stopMonitor()
	appends, reads, overwrites := newMeter(s.observe), newMeter(s.observeRead), newMeter(s.observe)
	appends.weight, appends.connections, appends.pace, appends.highestPace = int64(perRequest), connections, a.pace, a.highestPace()
	reads.connections, overwrites.connections = connections/8+1, connections/8+1

	group, running := errgroup.WithContext(ctx)
	drained := make(chan struct{})
	var scrapes []scrape
	group.Go(func() error { return keeper.tend(running, drained) })
	group.Go(func() error { return files.watchBursts(running, drained) })
	group.Go(func() error {
		reads.offer(running, a.Rate*a.ReadShare, a.Duration, files.read)
		return nil
	})
	group.Go(func() error {
		overwrites.offer(running, a.Rate*a.OverwriteShare, a.Duration, func() (time.Time, error) { return files.overwrite(running) })
		return nil
	})
	group.Go(func() error {
		defer close(drained)
		stopNarrating, stopWatching := s.narrate(running, appends), s.watch(running, appends)
		appends.offer(running, requestRate, a.Duration, func() (time.Time, error) { return send(running) })
		stopNarrating()
		scrapes = stopWatching()
		if a.Settle == 0 {
			return nil
		}
		// The repacking that the load has left behind is part of its cost.
		emptied, err := s.awaitBacklog(running, a.Settle)
		if err == nil && !emptied {
			s.report.note("the backlog was not seen empty within %v of the load's end: the CPU figures may lack some repacking", a.Settle)
		}
		return err
	})
	err := group.Wait()
	used := stopMonitor()
	if err == nil {
		s.Progress("verifying the remaining files")
		err = keeper.finish(ctx)
	}
	a.publish(s.report, unit, appends, reads, used)
	if total := overwrites.total(); a.OverwriteShare > 0 {
		s.report.figure(overwritesFigure, float64(total.Requests))
		s.report.figure(failedOverwritesFigure, float64(total.Failed))
		s.report.figure("overwrite_p99_ms", total.P99)
	}
	if perRequest == 1 {
		s.report.breakDown(scrapes)
		s.report.figure("longest_pause_ms", milliseconds(time.Duration(files.longestPause.Load())))
	}
	keeper.publish(s.report)
	if a.Burst > 0 {
		s.report.figure(openFilesFigure, float64(a.Files))
		s.report.figure(gatheredFigure, float64(keeper.gathered.Load())/a.Duration.Minutes())
	}
	return err
}

func (a Appends) publish(r *Report, unit string, appends, reads *meter, used *usage) {
	total, read := appends.publish(r, unit), reads.publishReads(r)
	r.publishMemoryTrend(used.samples, a.Duration)
	used.publish(r, unit, total.Requests-total.Failed)
	r.figure("bytes_repacked_per_byte_written", used.amplification())
	r.figure(unit+"s_per_second", float64(total.Requests-total.Failed)/appends.took(a.Duration).Seconds())
	r.figure("write_mb_per_second", r.Figures[unit+"s_per_second"]*megabytes(a.Size.Mean()))
	if a.Surge > 0 {
		a.judgeSurge(r, appends)
		return
	}
	r.requireResponsive(total, read)
	r.requireSteadyBacklog(used.samples, a.Duration)
}

// narrate tells of every ten seconds of load, a second after they end so that
// the answers are in, until the function that it returns is called.
func (s *session) narrate(ctx context.Context, m *meter) (stop func()) {
	return inBackground(ctx, func(ctx context.Context) {
		for from := 0; sleep(ctx, time.Until(m.start.Add(time.Duration(from+11)*time.Second))) == nil; from += 10 {
			last := m.interval(from, 10)
			s.Progress("%4d s: %d requests a second, p50 %.1f ms, p99 %.1f ms, %d failed", from+10, last.Requests/10, last.P50, last.P99, last.Failed)
		}
	})
}

func describe(size ledger.Size) string {
	switch size {
	case ledger.Mixed:
		return "200 B to 8 KiB"
	case ledger.Long:
		return "4 KiB to 16 KiB"
	}
	return fmt.Sprintf("%d B", size)
}
