package search

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Searches have two parts of a gateway's memory. What one needs to go on at all is its own: it waits for that, and is refused
// after five seconds. What only makes it quicker, such as the segments that are scanned ahead, it takes if there is some to spare.
// So a search whose client has paused holds up no other with its work ahead.
const ownBytes, aheadBytes = 1152 << 20, 384 << 20

// A search begins with what plain text needs. It prefers to wait until roomToGrow is free beside that, or many that have begun could all wait for a decoder.
var firstNeeds = [uses]int64{forWalk: walkBytes + 1<<20, forPlan: 256 << 10, forSegment: 6 << 20, forRecord: 256 << 10}

const roomToGrow = 16 << 20

// use is one thing that a search needs memory of its own for.
type use int

const (
	forWalk use = iota
	forPlan
	forSegment
	forLongLine
	forSurroundings
	forRecord
	forBatch
	forShortlist
	uses
)

// ownMemory has, for each use, the most that it has needed so far. Many goroutines share it.
type ownMemory struct {
	// growing guards the claim.
	growing *flow.Limit
	claim   flow.Claim
	// anchor never waits. So a Limit takes no wait for a deadlock, which it would end by letting one key have all.
	anchor flow.Claim
	held   [uses]atomic.Int64
	// turns gives the memory of a use to one borrower at a time.
	turns [uses]*flow.Limit
}

func (m *ownMemory) begin(rt task.Runtime, claim flow.Claim) {
	m.growing, m.claim = flow.NewSemaphore(rt, 1), claim
	for _, u := range []use{forPlan, forSegment, forLongLine} {
		m.turns[u] = flow.NewSemaphore(rt, 1)
	}
}

// admit claims the first needs.
func (m *ownMemory) admit(ctx context.Context) error {
	var sum int64
	for u, bytes := range firstNeeds {
		sum += bytes
		m.held[u].Store(bytes)
	}
	const lastWait = time.Second
	if m.claim.GrowWithin(ctx, sum+roomToGrow, longestWait-lastWait) == nil {
		m.claim.Shrink(roomToGrow)
	} else if err := m.claim.GrowWithin(ctx, sum, lastWait); err != nil {
		return err
	}
	m.anchor = m.claim.Split(1)
	return nil
}

func (m *ownMemory) release() {
	m.claim.Release()
	m.anchor.Release()
}

// need must be called without a core, and before the memory is taken.
func (m *ownMemory) need(ctx context.Context, u use, bytes int64) error {
	return m.grow(ctx, u, bytes, func(more int64) error { return m.claim.Grow(ctx, more) })
}

// tryNeed does not wait for other searches.
func (m *ownMemory) tryNeed(ctx context.Context, u use, bytes int64) bool {
	return m.grow(ctx, u, bytes, func(more int64) error { return m.claim.GrowWithin(ctx, more, 0) }) == nil
}

func (m *ownMemory) grow(ctx context.Context, u use, bytes int64, claim func(more int64) error) error {
	if m.held[u].Load() >= bytes {
		return nil
	}
	lock, err := m.growing.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer lock.Release()
	const step = 256 << 10
	if more := (bytes+step-1)/step*step - m.held[u].Load(); more > 0 {
		if err = claim(more); err == nil {
			m.held[u].Add(more)
		}
	}
	return err
}

// borrow is for work of which a search does several at once. Without memory to spare they take turns with its own.
func (r *search) borrow(u use, bytes int64) (flow.Claim, error) {
	claim, spare := r.aheadMemory.TryAcquire(keyring.From(r.ctx).FlowKey(), bytes)
	if spare {
		return claim, nil
	}
	if err := r.own.need(r.ctx, u, bytes); err != nil {
		return claim, err
	}
	return r.own.turns[u].Acquire(r.ctx, flow.NoKey, 1)
}

// needRecord is for a line that is about to be encoded.
func (r *search) needRecord(lineBytes int64) error {
	return r.own.need(r.ctx, forRecord, min(lineBytes, MaxLineBytes)*encodingGrowth)
}
