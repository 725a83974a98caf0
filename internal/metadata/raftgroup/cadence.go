package raftgroup

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// cadenceLasts is how long a cadence is kept unless it is asked for again.
const cadenceLasts = 100 * time.Millisecond

// cadence is group commit for a whole host. Usually a host writes and sends as soon as it has
// something. Then each round of each leader costs every node an fsync and packets of its own, and
// five busy leaders keep five small machines busy with nothing else. On a cadence, a host writes once
// in each interval, and then sends each peer one envelope: its entries, its acknowledgements and its heartbeats.
type cadence struct {
	host *Host
	wake task.Signal
	// interval holds until lapsesAt. Both are durations.
	interval, lapsesAt atomic.Int64
	// gather is called before the next write, unless it is nil.
	gather atomic.Pointer[func()]
}

// BeforeNextWrite has a host that keeps a cadence call propose, once, as late as it can without delaying the proposals.
// That must not block. It replaces one that is still to be called.
func (h *Host) BeforeNextWrite(propose func()) {
	h.cadence.gather.Store(&propose)
	h.cadence.wake.Notify()
}

// KeepCadence has the host write and send only once in each interval, for the next cadenceLasts.
// A commit then takes about one interval longer.
func (h *Host) KeepCadence(interval time.Duration) {
	h.cadence.interval.Store(int64(interval))
	h.cadence.lapsesAt.Store(int64(h.rt.Elapsed() + cadenceLasts))
}

// current returns the interval that the host keeps, or zero.
func (c *cadence) current() time.Duration {
	if c.host.rt.Elapsed() >= time.Duration(c.lapsesAt.Load()) {
		return 0
	}
	return time.Duration(c.interval.Load())
}

func (c *cadence) run(ctx context.Context) {
	h := c.host
	for h.rt.Wait(ctx, c.wake, task.Forever) && ctx.Err() == nil {
		if propose := c.gather.Swap(nil); propose != nil {
			(*propose)()
		}
		h.config.Flushed()
		// Messages leave after the group commit. If that takes the whole interval, they leave without waiting for it.
		if !h.wal.Flush() {
			h.outbox.sendPosted()
		}
		if task.Sleep(ctx, h.rt, c.current()); h.wal.Writing() {
			h.outbox.sendPosted()
		}
	}
}
