package raftgroup

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/kv"
)

// A leader under a steady load writes the same records back for every reader, though the log makes them durable. So its
// batches go into a buffer in memory, which views read too. That is drained into the store at each checkpoint, when it has used
// up its share of the host's memory, and when the load ends. A follower's long runs gain nothing by it, and go straight to the store.
const (
	// A load is steady if it has lasted for loadWindow, and would fill a segment of the log within segmentTime.
	loadWindow, segmentTime = time.Second, time.Hour
	// bufferingLasts bridges the pauses of a load.
	bufferingLasts = 3 * time.Second
	// A store that takes longer than slowCostPerKiB must slow its proposers down, and a buffer would hide it from them.
	slowCostPerKiB = time.Millisecond
	// If a host leads all its groups, their buffers hold about this many times the bytes of a segment.
	bufferedSegments = 2
)

// replicaBuffer is what a replica has applied, and its store lacks.
type replicaBuffer struct {
	*kv.Buffer
	host *Host
	// draining admits one drain at a time.
	draining *flow.Limit
	// until is the moment at which the buffering ends, unless the load goes on.
	until atomic.Int64

	// The applier counts the bytes of commands that it has applied for proposers since windowBegan.
	windowBegan time.Duration
	windowBytes int64
}

func newReplicaBuffer(h *Host) *replicaBuffer {
	return &replicaBuffer{Buffer: kv.NewBuffer(h.config.Store, slotPrefixBytes), host: h, draining: flow.NewSemaphore(h.rt, 1)}
}

// noteWriteBack takes what a write-back has cost.
func (b *replicaBuffer) noteWriteBack(costPerKiB time.Duration) {
	now := b.host.rt.Elapsed()
	if lasted := now - b.windowBegan; lasted >= loadWindow {
		if b.windowBytes*int64(segmentTime/lasted) >= b.host.config.SegmentBytes && costPerKiB < slowCostPerKiB {
			b.until.Store(int64(now + bufferingLasts))
		}
		b.windowBegan, b.windowBytes = now, 0
	}
}

func (b *replicaBuffer) buffering() bool { return b.host.rt.Elapsed() < time.Duration(b.until.Load()) }

// newBatch goes past the buffer only if that is empty, so that the store gets all batches in order.
func (b *replicaBuffer) newBatch() kv.Batch {
	if b.buffering() || !b.Empty() {
		return b.NewBatch()
	}
	return b.host.config.Store.NewBatch()
}

// share is how much the buffer may hold before it is due.
func (b *replicaBuffer) share() int {
	return int(bufferedSegments*b.host.config.SegmentBytes) / max(len(b.host.allGroups()), 1)
}

func (b *replicaBuffer) due() bool {
	return !b.Empty() && (!b.buffering() || b.Frozen() || b.Bytes() >= b.share())
}

// overfull is true if the store has fallen so far behind that the applier must wait for it.
func (b *replicaBuffer) overfull() bool { return b.Bytes() > 2*b.share() }

// drain gives the store all batches that have been committed. If one is open, they wait for that, and
// for the next drain. Unless closeBatch is nil, it is called to have that batch committed first.
func (b *replicaBuffer) drain(closeBatch func()) {
	turn, _ := b.draining.Acquire(context.Background(), flow.NoKey, 1) // A semaphore refuses nobody.
	defer turn.Release()
	b.Drain()
	if !b.Freeze() && closeBatch != nil {
		closeBatch()
	}
	b.Drain()
}

// startDrainIfFull spares a hot group the wait for its turn among the followers' runs, during which it could become overfull.
func (b *replicaBuffer) startDrainIfFull() {
	if b.Bytes() > b.share() && !b.Frozen() {
		b.Freeze()
		b.host.spawn(func(context.Context) { b.drainIfDue() })
	}
}

// drainIfDue leaves alone what has come since a freeze that had to wait.
func (b *replicaBuffer) drainIfDue() {
	if !b.due() {
		return
	}
	turn, free := b.draining.TryAcquire(flow.NoKey, 1)
	if !free {
		return
	}
	defer turn.Release()
	if !b.Frozen() {
		b.Freeze()
	}
	b.Drain()
}
