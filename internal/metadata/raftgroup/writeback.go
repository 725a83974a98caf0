package raftgroup

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/kv"
)

// A busy leader applies a few commands at a time, hundreds of times a second, and each such run
// would store the same few records again. So it leaves its batch open for further runs. That risks
// nothing, as it is the log that makes a command durable. The batch is written back when somebody
// wants a view of the group, when it is large, and otherwise after followerApplyDelay.
const (
	// A group is busy after busyRuns runs in a row, each within busyGap of the one before.
	busyRuns = 8
	busyGap  = 50 * time.Millisecond

	// These keep a write-back short, since readers and later commands wait for it.
	mostOpenBytes = 128 << 10
	mostOpenWork  = 5 * time.Millisecond
)

// openBatch is what has been applied, and is not yet in the buffer (buffer.go).
type openBatch struct {
	batch kv.Batch
	keys  kv.Writer
	// hasCommands is set if the machine may have something to flush.
	hasCommands bool
	// bytes of commands went into it, and applying them took work.
	bytes int
	work  time.Duration
}

// writeBack is an applier's state for write-back caching.
type writeBack struct {
	open *openBatch
	// streak counts the runs that came quickly, the last of them at lastRun.
	streak  int
	lastRun time.Duration
	// costPerKiB is what the last write-back took for each KiB of commands. A slow store must slow the
	// proposers down at once, or they would run up a debt that everybody else has to wait for.
	costPerKiB time.Duration

	// A new view lacks something as long as storedIndex is below appliedIndex.
	appliedIndex, storedIndex atomic.Uint64

	// The rest is guarded by the mutex of the host's appliers.
	// leftOpen is set if the applier was released with an open batch, or with something in its buffer.
	leftOpen bool
	// wanted is closed after the next write-back. It is nil if nobody waits for that.
	wanted chan struct{}
}

// beginRun returns the batch for a run of so many bytes.
func (a *applier) beginRun(bytes int) *openBatch {
	if a.open != nil && a.open.bytes+bytes >= mostOpenBytes {
		a.writeBackNow() // Readers then need not wait for a long run.
	}
	now := a.group.host.rt.Elapsed()
	if a.streak++; now-a.lastRun > busyGap {
		a.streak = 0
	}
	if a.lastRun = now; a.open == nil {
		batch := a.buffer.NewBatch()
		a.open = &openBatch{batch: batch, keys: kv.WriterWithin(batch, slotPrefix(a.group.id, a.state.Slot))}
	}
	a.open.bytes += bytes
	return a.open
}

// endRun writes the batch back, unless more runs are likely to share it.
func (a *applier) endRun() {
	a.open.work += a.group.host.rt.Elapsed() - a.lastRun
	owed := a.costPerKiB * time.Duration(a.open.bytes) >> 10
	if a.streak < busyRuns || a.open.bytes >= mostOpenBytes || a.open.work+owed >= mostOpenWork {
		a.writeBackNow()
	}
	a.appliedIndex.Store(a.state.Index)
}

// writeBackNow commits the open batch, if there is one, and lets go of those who wait for that.
func (a *applier) writeBackNow() {
	if open := a.open; open != nil {
		rt := a.group.host.rt
		began := rt.Elapsed()
		if open.hasCommands {
			a.machine.Flush(open.keys)
		}
		writeState(open.batch, a.group.id, a.state)
		open.batch.Commit()
		a.storedIndex.Store(a.state.Index)
		a.buffer.noteWriteBack(open.bytes)
		a.open, a.costPerKiB = nil, (rt.Elapsed()-began)<<10/time.Duration(max(open.bytes, 1))
	}
	p := a.group.host.appliers
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.wanted != nil {
		close(a.wanted)
		a.wanted = nil
	}
}

// storeAll goes before the applier writes to the store itself. It reports false if the host halts instead.
func (a *applier) storeAll() bool {
	a.writeBackNow()
	return a.buffer.drain(nil)
}

// wantWriteBack has the open batch written back before the applier is next released. The caller holds the mutex.
func (a *applier) wantWriteBack() <-chan struct{} {
	if a.wanted == nil {
		a.wanted = make(chan struct{})
	}
	return a.wanted
}

// awaitWriteBack returns once a new view has all that a group had applied before the call.
// It reports false if the host has no such group, or if it stops or the timeout passes first.
func (h *Host) awaitWriteBack(g *group, timeout time.Duration) bool {
	h.mu.RLock()
	ctx := h.running
	if h.mu.RUnlock(); ctx == nil || g == nil {
		return false
	}
	p, a := h.appliers, g.applier
	applied := a.appliedIndex.Load()
	p.mu.Lock()
	if a.storedIndex.Load() >= applied {
		p.mu.Unlock()
		return true
	}
	if wanted := a.wantWriteBack(); a.taken {
		p.mu.Unlock()
		return h.rt.Wait(ctx, wanted, timeout)
	}
	a.taken = true // To do it here is cheaper than to wake a worker.
	p.release(a)
	p.mu.Unlock()
	p.serveAdded()
	return true
}

// hurry has an applier write back all that it has been given. It waits for that, but not for an applier that is slow.
func (p *appliers) hurry(ctx context.Context, a *applier) {
	const timeout = 50 * time.Millisecond
	p.mu.Lock()
	if len(a.queue) == 0 && !a.leftOpen {
		p.mu.Unlock()
		return
	}
	wanted := a.wantWriteBack()
	a.awaited = true
	p.place(a)
	p.mu.Unlock()
	p.serveAdded()
	p.host.rt.Wait(ctx, wanted, timeout)
}

// release gives up an applier that the caller has taken, once no reader waits
// for it. The caller holds the mutex, which may be released meanwhile.
func (p *appliers) release(a *applier) {
	if a.wanted != nil {
		p.mu.Unlock()
		a.writeBackNow()
		p.mu.Lock()
	}
	a.taken, a.leftOpen = false, a.open != nil || !a.buffer.Empty()
	p.place(a)
}
