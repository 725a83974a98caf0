package store

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/task"
)

var errBusy = errors.New("the store has too much work of this kind; try again later")

// gate bounds one kind of work, and the queue for it. Each call that waits for
// the disk takes a thread, so a stalled disk must not be handed every request.
type gate struct {
	slots    task.Slots
	patience time.Duration
	capacity int64
	admitted atomic.Int64
}

func newGate(rt task.Runtime, running, waiting int, patience time.Duration) *gate {
	return &gate{slots: task.NewSlots(rt, running), patience: patience, capacity: int64(running + waiting)}
}

func (g *gate) pass(ctx context.Context, work func() error) error {
	defer g.admitted.Add(-1)
	if g.admitted.Add(1) > g.capacity || !g.slots.Acquire(ctx, g.patience) {
		return cmp.Or(ctx.Err(), errBusy)
	}
	defer g.slots.Release()
	return work()
}
