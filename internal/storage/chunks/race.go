package chunks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/internal/base/task"
)

const (
	usualFlights = 3
	// After this many stores have had no room for a batch, none will. A store does
	// not call itself full while smaller batches still fit.
	mostFullRefusals = 16
)

// race is one write of a lane. It starts with a flight to the current slab, and
// adds one to a new slab whenever a flight fails or a store is slow.
type race struct {
	*Lane
	payloads [][]byte
	pace     Pace

	flights []*flight
	// failure is the last, of a flight or of opening a slab for one.
	failure                         error
	backoff                         task.Backoff
	fullRefusals, timeouts, detours int
}

// run returns the first flight to land, and gives up the others' new slabs.
func (r *race) run(ctx context.Context) (*flight, error) {
	c, failed := r.client, task.NewSignal()
	// A landing ends the context, and so the wait for a slab that is no longer needed.
	ctx, end := c.rt.WithTimeout(ctx, patience)
	defer func() {
		end()
		for _, f := range r.flights {
			r.discard(f)
		}
	}()
	over := func(err error) {
		if err == nil {
			end()
		} else {
			failed.Notify()
		}
	}
	if r.current != nil {
		r.flights = append(r.flights, c.launch(ctx, r.current, r.payloads, r.pace, over))
	}
	r.backoff = task.Backoff{First: time.Millisecond, Longest: time.Second}
	for slow := slowAfter(storedLength(r.payloads)); ; {
		if len(r.flights) > 0 && !c.rt.Wait(ctx, failed, slow) && ctx.Err() == nil {
			r.blame(r.flights[len(r.flights)-1])
			slow, r.timeouts = 2*slow, r.timeouts+1
		}
		ended := ctx.Err() // This comes first, or a landing in between would pass for the end of patience.
		if landed := r.takeLanded(); landed != nil {
			return landed, nil
		}
		if ended != nil && errors.Is(r.failure, store.ErrFull) {
			return nil, ErrNoSpace
		} else if ended != nil {
			return nil, fmt.Errorf("%w to a write: %w", ErrUnavailable, errors.Join(r.failure, ended))
		}
		r.dropFailed()
		stores, err := r.pickStores(ctx)
		if err != nil {
			return nil, err
		}
		if stores == nil || !r.mayAdd(stores) {
			continue
		}
		if to, err := r.open(ctx, stores); err == nil {
			to.expectedBytes = r.lastBytes
			r.flights = append(r.flights, c.launch(ctx, to, r.payloads, r.pace, over))
		} else {
			r.failure = err
			r.backoff.Sleep(ctx, c.rt)
		}
	}
}

func (r *race) takeLanded() *flight {
	for i, f := range r.flights {
		if waiting, failure := f.state(); failure == nil && len(waiting) == 0 {
			r.flights = slices.Delete(r.flights, i, i+1)
			return f
		}
	}
	return nil
}

func (r *race) dropFailed() {
	r.flights = slices.DeleteFunc(r.flights, func(f *flight) bool {
		_, failure := f.state()
		if failure != nil {
			r.discard(f)
			r.failure = failure
		}
		if errors.Is(failure, store.ErrFull) {
			r.fullRefusals++
		}
		return failure != nil
	})
}

func (r *race) discard(f *flight) {
	if f.slab != r.current {
		f.slab.release()
	}
}

// pickStores returns where the next flight could go, or nil if those under way are the only hope.
func (r *race) pickStores(ctx context.Context) ([]string, error) {
	c := r.client
	if r.fullRefusals >= mostFullRefusals && len(r.flights) == 0 {
		return nil, ErrNoSpace
	}
	stores := c.picker.Pick(r.code, r.code.Width())
	if silent := r.laggards(); r.timeouts > 1 && silent != nil {
		// A detour may lead to a store that refuses at once, so only waiting earns another.
		if stores = nil; r.detours < r.timeouts {
			stores, r.detours = c.picker.PickAround(r.code, silent), r.detours+1
		}
	}
	if stores == nil && r.code.Striped() && r.code > placement.ColdCode(c.meta.Roster()) {
		return nil, fmt.Errorf("%w for %s", ErrUnavailable, r.code.Label()) // A narrower code need not wait.
	}
	if stores != nil || len(r.flights) > 0 {
		return stores, nil
	}
	if stores = c.picker.PickAny(r.code); stores == nil && r.pace == Freeing {
		stores = c.picker.PickReserves(r.code)
	}
	if stores == nil {
		return nil, ErrNoSpace
	}
	if r.failure != nil {
		r.backoff.Sleep(ctx, c.rt)
	}
	return stores, nil
}

// mayAdd bounds a write's flights. Where all stores are busy, more than a few would only
// add to that. But a few may each have met a silent store: then every timeout, twice as
// long as the last, earns one more, to stores that have given no trouble.
func (r *race) mayAdd(stores []string) bool {
	troubled := func(name string) bool { return !r.client.picker.Responsive(name) }
	return len(r.flights) < usualFlights || len(r.flights) <= r.timeouts && !slices.ContainsFunc(stores, troubled)
}

// laggards returns the stores that a flight waits for although another has answered it.
func (r *race) laggards() (silent []string) {
	for _, f := range r.flights {
		if waiting, _ := f.state(); len(waiting) < len(f.slab.record.Copies) {
			silent = append(silent, waiting...)
		}
	}
	return silent
}

// blame has the stores avoided that a flight is still waiting for.
func (r *race) blame(f *flight) {
	waiting, _ := f.state()
	for _, name := range waiting {
		r.client.picker.Avoid(name)
	}
}

func storedLength(payloads [][]byte) (length int) {
	for _, payload := range payloads {
		length += int(slab.StoredLength(int64(len(payload))))
	}
	return length
}
