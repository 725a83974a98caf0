package load

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// sharedFiles are the files over which the loads at a set rate are spread.
	sharedFiles = 100_000
	// sources of arrivals run side by side, so that no single thread limits the rate.
	sources = 4

	// The search for the highest rate begins at firstRate, tries no rate outside lowestRate
	// and highestRate, and ends when a rate that failed is within resolution of one that held.
	firstRate   = 5000
	lowestRate  = 500
	highestRate = 1_000_000
	resolution  = 1.1
)

// popularity holds the running sums of a Zipf distribution with s = 1, which rand.Zipf cannot draw.
var popularity = func() []float64 {
	sums, sum := make([]float64, sharedFiles), 0.0
	for i := range sums {
		sum += 1 / float64(i+1)
		sums[i] = sum
	}
	return sums
}()

func drawFile() int {
	file, _ := slices.BinarySearch(popularity, rand.Float64()*popularity[sharedFiles-1])
	return file
}

// AtRate appends single records to the shared files, at random moments that do not depend
// on the answers.
func (d *Driver) AtRate(ctx context.Context, rate float64) (Result, error) {
	return d.openLoop(ctx, rate, Timeout)
}

// HighestRate returns the result of the highest rate whose p99 is under bound. A rate that fails
// gets a second try, so that one slow fsync does not decide the figure.
func (d *Driver) HighestRate(ctx context.Context, bound time.Duration) (Result, error) {
	return search(func(rate float64) (result Result, err error) {
		if connector, ok := d.client.(Connector); ok {
			connector.Connect(int(rate * bound.Seconds()))
		}
		for range 2 {
			if result, err = d.openLoop(ctx, rate, bound); err == nil {
				log.Printf("%.0f a second: p99 %v", rate, result.P99.Round(100*time.Microsecond))
			}
			if !errors.Is(err, errNotKeptUp) {
				break
			}
			log.Printf("%.0f a second: %v", rate, err)
		}
		return result, err
	})
}

// search doubles or halves the rate until one has held and one has failed, and then bisects.
// If no rate holds, its result is zero.
func search(try func(rate float64) (Result, error)) (best Result, err error) {
	held, failed := 0.0, math.Inf(1)
	for rate := float64(firstRate); failed > held*resolution && rate >= lowestRate && rate <= highestRate; {
		switch result, err := try(rate); {
		case err == nil:
			held, best = rate, result
		case errors.Is(err, errNotKeptUp):
			failed = rate
		default:
			return Result{}, err
		}
		switch {
		case held == 0:
			rate /= 2
		case math.IsInf(failed, 1):
			rate *= 2
		default:
			rate = math.Sqrt(held * failed)
		}
	}
	return best, nil
}

// openLoop fails with errNotKeptUp as soon as the p99 can no longer be under bound.
func (d *Driver) openLoop(ctx context.Context, rate float64, bound time.Duration) (Result, error) {
	s := d.newStep()
	s.bound, s.mostSlow = bound, int(rate*d.measured.Seconds()/100)
	return s.run(ctx, func(ctx context.Context) {
		var all sync.WaitGroup
		for range sources {
			all.Go(func() { s.arrive(ctx, rate/sources) })
		}
		all.Wait()
	})
}

// arrive is a Poisson process. It gives up when the system, or the driver itself, has fallen
// hopelessly behind, which keeps the backlog short for the next step.
func (s *step) arrive(ctx context.Context, rate float64) {
	mostBehind := 10 * s.bound
	mostUnanswered := int64(sources * rate * mostBehind.Seconds())
	// Appends that are due within the measured time are sent even if they are late, or a
	// driver that lags would leave the slowest ones out.
	for due := time.Now(); due.Before(s.to) && ctx.Err() == nil; due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9)) {
		file := drawFile()
		next := s.ledger.write(file, 1)
		sleepUntil(due)
		if s.unanswered.Load() > mostUnanswered || time.Since(due) > mostBehind {
			s.abort(fmt.Errorf("%w: it fell %v behind", errNotKeptUp, mostBehind))
		}
		s.send(s.appendTo(file), next, due, func() {})
	}
}

// sleepUntil asks the kernel, because Go's timers can be a millisecond late.
func sleepUntil(moment time.Time) {
	for left := time.Until(moment); left > 0; left = time.Until(moment) {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(left))), nil) // A signal only cuts it short.
	}
}
