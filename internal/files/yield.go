package files

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/task"
)

const (
	// A staging batch of busyBatch writes marks the gateway as busy for busyFor.
	busyBatch = 32
	busyFor   = time.Second
	// While it is busy, so many windows of long reads are fetched at once. None waits
	// longer than yieldPatience, so one that is stuck on a store holds up no other.
	yieldingWindows = 2
	yieldPatience   = 100 * time.Millisecond
)

// rightOfWay makes long reads yield to a heavy stream of small writes. A few scans
// at full speed would otherwise take all of a gateway's cores.
type rightOfWay struct {
	rt        task.Runtime
	busyUntil atomic.Int64
	windows   task.Slots
}

func (r *rightOfWay) noteBatch(writes int) {
	if writes >= busyBatch {
		r.busyUntil.Store(int64(r.rt.Elapsed() + busyFor))
	}
}

// yield waits for a window's turn, if there is anything to yield to.
func (r *rightOfWay) yield(ctx context.Context) (done func()) {
	if int64(r.rt.Elapsed()) < r.busyUntil.Load() && r.windows.Acquire(ctx, yieldPatience) {
		return r.windows.Release
	}
	return func() {}
}
