package repack

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

// Only so many rounds and writes may be under way, to spare the cores and the disks. But work that waits for the network
// uses neither. So it counts only by the share of its usual time that round trips do not explain, and more of it runs
// at once where nodes are far apart. Once cores or disks fall behind, the usual time grows, and each counts nearly whole again.
const (
	wholeTurn = 64
	// mostOverlap bounds how many may share one turn.
	mostOverlap = 16
	// rememberedTurns is about how many the usual time is averaged over.
	rememberedTurns = 16
)

// distance measures a bare round trip to other nodes. It is zero until it has some samples.
type distance struct {
	mu      sync.Mutex
	samples [16]time.Duration
	next    int
}

func (d *distance) note(roundTrip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples[d.next], d.next = roundTrip, (d.next+1)%len(d.samples)
}

// roundTrip is the lower quartile, so that a busy node does not pass for a distant one.
func (d *distance) roundTrip() time.Duration {
	d.mu.Lock()
	samples := d.samples
	d.mu.Unlock()
	slices.Sort(samples[:])
	return samples[len(samples)/4]
}

// turns bounds the work of one kind that is under way.
type turns struct {
	rt       task.Runtime
	limit    *flow.Limit
	distance *distance
	// roundTrips is how many each piece of work waits for, one after another.
	roundTrips int

	mu    sync.Mutex
	usual time.Duration
}

func newTurns(rt task.Runtime, count, roundTrips int, d *distance) *turns {
	// The half turn rounds the number that run at once to the nearest.
	return &turns{rt: rt, limit: flow.NewSemaphore(rt, int64(count)*wholeTurn+wholeTurn/2), distance: d, roundTrips: roundTrips}
}

// take waits for a turn.
func (t *turns) take(ctx context.Context) (end func(), _ error) {
	turn, err := t.limit.Acquire(ctx, flow.NoKey, t.weight())
	if err != nil {
		return nil, err
	}
	began := t.rt.Elapsed()
	return func() {
		t.note(t.rt.Elapsed() - began)
		turn.Release()
	}, nil
}

func (t *turns) note(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.usual == 0 {
		t.usual = took
	}
	t.usual += (took - t.usual) / rememberedTurns
}

func (t *turns) weight() int64 {
	inNetwork := time.Duration(t.roundTrips) * t.distance.roundTrip()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.usual == 0 {
		return wholeTurn
	}
	return max(wholeTurn-int64(wholeTurn*inNetwork/t.usual), wholeTurn/mostOverlap)
}
