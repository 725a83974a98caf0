package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// errNotKeptUp ends a step in which the system was too slow or failed an append. The cluster
// can still be used afterwards.
var errNotKeptUp = errors.New("the system did not keep up")

// A step is one run of a load: a warm-up, the measured time, and the wait for the last answers.
type step struct {
	*Driver
	// Appends that were due between these moments are measured.
	from, to time.Time
	// The step ends early once more than mostSlow measured appends have taken bound or longer.
	bound    time.Duration
	mostSlow int
	abort    context.CancelCauseFunc

	unanswered atomic.Int64
	mu         sync.Mutex
	latencies  []time.Duration
	records    int
	slow       int
}

func (d *Driver) newStep() *step { return &step{Driver: d, bound: Timeout} }

// run measures while offer sends appends. Offer must return at the end of the measured
// time, or sooner if its context ends.
func (s *step) run(ctx context.Context, offer func(context.Context)) (Result, error) {
	s.from = time.Now().Add(warmUp)
	s.to = s.from.Add(s.measured)
	running, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	s.abort = abort
	var offered sync.WaitGroup
	offered.Go(func() { offer(running) })

	result, err := s.watch(running)
	offered.Wait()
	if err := s.awaitAnswers(ctx); err != nil {
		return Result{}, err
	}
	if err == nil {
		err = context.Cause(running) // The last answers count too.
	}
	if err != nil {
		return Result{}, err
	}
	if slices.Sort(s.latencies); len(s.latencies) > 0 {
		result.Median, result.P99 = s.latencies[len(s.latencies)/2], s.latencies[len(s.latencies)*99/100]
	}
	result.RecordsPerSecond = float64(s.records) / s.measured.Seconds()
	return result, nil
}

// watch waits for the end of the measured time, and returns the cores that were busy in it.
func (s *step) watch(ctx context.Context) (Result, error) {
	if err := sleep(ctx, time.Until(s.from)); err != nil {
		return Result{}, err
	}
	before, err := s.meter.Usage()
	if err != nil {
		return Result{}, err
	}
	if err := sleep(ctx, time.Until(s.to)); err != nil {
		return Result{}, err
	}
	after, err := s.meter.Usage()
	seconds := after.At.Sub(before.At).Seconds()
	return Result{
		ServerCores: (after.ServerCPU - before.ServerCPU).Seconds() / seconds,
		DriverCores: (after.DriverCPU - before.DriverCPU).Seconds() / seconds,
	}, err
}

func (s *step) awaitAnswers(ctx context.Context) error {
	for end := time.Now().Add(Timeout); s.unanswered.Load() > 0; {
		if time.Now().After(end) {
			return fmt.Errorf("%d appends have no answer after %v", s.unanswered.Load(), Timeout)
		}
		if err := sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// send times an append from when it was due, so that a stall counts against all that it held up.
func (s *step) send(start AppendFunc, w write, due time.Time, then func()) {
	s.unanswered.Add(1)
	start(w.data, func(err error) {
		latency := time.Since(due)
		if err != nil {
			s.abort(fmt.Errorf("%w: %w", errNotKeptUp, err))
		} else {
			s.ledger.acknowledge(w)
			s.count(due, latency, w.records())
		}
		then()
		s.unanswered.Add(-1)
	})
}

func (s *step) count(due time.Time, latency time.Duration, records int) {
	if due.Before(s.from) || due.After(s.to) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latencies = append(s.latencies, latency)
	s.records += records
	if latency >= s.bound {
		if s.slow++; s.slow == s.mostSlow+1 {
			s.abort(fmt.Errorf("%w: too many appends took %v", errNotKeptUp, s.bound))
		}
	}
}
