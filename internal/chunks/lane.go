package chunks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/placement"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const (
	// LongestSlabAge bounds how long a lane keeps writing one slab. Until the
	// slab is fenced it can be neither repaired nor rid of aborted repacks.
	LongestSlabAge = 30 * time.Second
	stagingSlabAge = 10 * time.Second

	fullSlabBytes = 128 << 20
	// fullSlabChunks bounds the work of closing or releasing a slab whose chunks are indexed.
	fullSlabChunks = 4096
	usualFlights   = 3
	// After this many stores have had no room for a batch, none will. A store does
	// not call itself full while smaller batches still fit.
	mostFullRefusals = 16
)

// Lane writes one slab after another, one batch of chunks at a time. So the
// copies of a slab are equal up to its last acknowledged chunk, and a lane that
// meets trouble just leaves the slab: nobody has to agree on what follows there.
type Lane struct {
	client *Client
	kind   catalog.SlabKind
	code   entry.Code
	home   uint32

	turn    task.Slots
	current *openSlab
	// left is closed when the lane leaves the current slab.
	left chan struct{}
}

// NewLane returns a lane for slabs of one kind, recorded in the given shard, or
// with zero in any.
func (c *Client) NewLane(kind catalog.SlabKind, home uint32) *Lane {
	return &Lane{client: c, kind: kind, home: home, turn: task.NewSlots(c.rt, 1)}
}

// NewPackLane returns a lane for a repacker's output in a shard.
func (c *Client) NewPackLane(code entry.Code, home uint32) *Lane {
	lane := c.NewLane(catalog.SlabKind_SLAB_KIND_PACK, home)
	lane.code = code
	return lane
}

// Written is a chunk that is durable on all of its slab's stores.
type Written struct {
	*catalog.NewChunk
	slab *openSlab
}

// Release says that no further commit will name the chunk. It must be called
// once, whatever became of the commit. It deletes nothing: the slab is fenced,
// and then the shards' holds tell what is garbage.
func (w Written) Release() { w.slab.release() }

// Write makes each payload a chunk. It is done with the payloads when it returns.
func (l *Lane) Write(ctx context.Context, payloads [][]byte) ([]Written, error) {
	return l.WriteAtPace(ctx, payloads, Full)
}

// WriteAtPace is Write for background work.
func (l *Lane) WriteAtPace(ctx context.Context, payloads [][]byte, pace Pace) ([]Written, error) {
	c := l.client
	ctx, cancel := c.rt.WithTimeout(ctx, patience)
	defer cancel()
	if !l.turn.Acquire(ctx, task.Forever) {
		return nil, ErrUnavailable
	}
	defer l.turn.Release()
	if l.current != nil && l.worn(l.current) {
		l.leave()
	}
	landed, err := l.race(ctx, payloads, pace)
	if err != nil || landed.slab != l.current {
		l.leave()
	}
	if err != nil {
		return nil, err
	}
	if l.current == nil {
		l.enter(landed.slab)
	}
	written := make([]Written, len(payloads))
	for i, chunk := range landed.chunks {
		written[i] = Written{chunk, l.current}
		l.current.length = chunk.End
	}
	l.current.chunks += len(written)
	l.current.users.Add(int64(len(written)))
	return written, nil
}

// Close leaves the current slab. The lane may be used again.
func (l *Lane) Close() {
	l.turn.Acquire(context.Background(), task.Forever)
	defer l.turn.Release()
	l.leave()
}

func (l *Lane) worn(slab *openSlab) bool {
	picker := l.client.picker
	troubled := func(c *catalog.Copy) bool { return !picker.Responsive(c.Store) }
	return slab.length*int64(l.code.Needed()) >= fullSlabBytes || l.client.session.Outdated(slab.record.Serial) ||
		l.kind != catalog.SlabKind_SLAB_KIND_STAGING && slab.chunks >= fullSlabChunks ||
		slices.ContainsFunc(slab.record.Copies, troubled) && picker.Pick(l.code, l.code.Width()) != nil
}

func (l *Lane) enter(slab *openSlab) {
	left, age := make(chan struct{}), LongestSlabAge
	if l.kind == catalog.SlabKind_SLAB_KIND_STAGING {
		age = stagingSlabAge
	}
	l.current, l.left = slab, left
	l.client.rt.Go(func() {
		if !l.client.rt.Wait(context.Background(), left, age) {
			l.Close()
		}
	})
}

func (l *Lane) leave() {
	if l.current != nil {
		l.current.release()
		l.current = nil
		close(l.left)
	}
}

// race returns the first flight to land. It starts with the current slab, and
// adds a flight to a new slab whenever one fails or a store is slow.
func (l *Lane) race(ctx context.Context, payloads [][]byte, pace Pace) (landed *flight, err error) {
	c, changed := l.client, task.NewSignal()
	var flights []*flight
	discard := func(f *flight) {
		if f != landed && f.slab != l.current {
			f.slab.release()
		}
	}
	defer func() {
		for _, f := range flights {
			discard(f)
		}
	}()
	if l.current != nil {
		flights = append(flights, c.launch(ctx, l.current, payloads, pace, changed))
	}
	backoff := task.Backoff{First: time.Millisecond, Longest: time.Second}
	fullRefusals, timeouts, detours := 0, 0, 0
	for slow := slowAfter(int(storedLength(payloads))); ctx.Err() == nil; {
		if len(flights) > 0 && !c.rt.Wait(ctx, changed, slow) {
			l.blame(flights[len(flights)-1])
			slow, timeouts = 2*slow, timeouts+1
		}
		for i := 0; i < len(flights); i++ {
			switch waiting, failure := flights[i].state(); {
			case failure != nil:
				discard(flights[i])
				flights, err = slices.Delete(flights, i, i+1), failure
				i--
				if errors.Is(failure, store.ErrFull) {
					fullRefusals++
				}
			case len(waiting) == 0:
				return flights[i], nil
			}
		}
		if fullRefusals >= mostFullRefusals && len(flights) == 0 {
			return nil, ErrNoSpace
		}
		stores := c.picker.Pick(l.code, l.code.Width())
		if silent := laggards(flights); timeouts > 1 && silent != nil {
			// A detour may lead to a store that refuses at once, so only waiting earns another.
			if stores = nil; detours < timeouts {
				stores, detours = c.picker.PickAround(l.code, silent), detours+1
			}
		}
		if stores == nil && l.code.Striped() && l.code > placement.ColdCode(c.meta.Roster()) {
			return nil, fmt.Errorf("%w for %s", ErrUnavailable, l.code.Label()) // A narrower code need not wait.
		}
		if stores == nil && len(flights) == 0 {
			if stores = c.picker.PickAny(l.code); stores == nil && pace == Freeing {
				stores = c.picker.PickReserves(l.code)
			}
			if stores == nil {
				return nil, ErrNoSpace
			}
			if err != nil {
				backoff.Sleep(ctx, c.rt)
			}
		}
		if stores != nil && l.mayAdd(len(flights), timeouts, stores) {
			slab, failure := c.open(ctx, l.kind, l.code, l.home, stores)
			if failure != nil {
				err = failure
				backoff.Sleep(ctx, c.rt)
				continue
			}
			flights = append(flights, c.launch(ctx, slab, payloads, pace, changed))
		}
	}
	if errors.Is(err, store.ErrFull) {
		return nil, ErrNoSpace
	}
	return nil, fmt.Errorf("%w to a write: %w", ErrUnavailable, errors.Join(err, ctx.Err()))
}

// mayAdd bounds a write's flights. Where all stores are busy, more than a few would only
// add to that. But a few may each have met a silent store: then every timeout, twice as
// long as the last, earns one more, to stores that have given no trouble.
func (l *Lane) mayAdd(flights, timeouts int, stores []string) bool {
	troubled := func(name string) bool { return !l.client.picker.Responsive(name) }
	return flights < usualFlights || flights <= timeouts && !slices.ContainsFunc(stores, troubled)
}

// laggards returns the stores that a flight waits for although another has answered it.
func laggards(flights []*flight) (silent []string) {
	for _, f := range flights {
		if waiting, _ := f.state(); len(waiting) < len(f.slab.record.Copies) {
			silent = append(silent, waiting...)
		}
	}
	return silent
}

// blame has the stores avoided that a flight is still waiting for.
func (l *Lane) blame(f *flight) {
	waiting, _ := f.state()
	for _, name := range waiting {
		l.client.picker.Avoid(name)
	}
}
