package raftgroup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
)

// On a host under a steady load, a replica writes the same records again and again, though the log makes them durable. And its store must never be ahead of
// its side files. So all its batches go into a buffer in memory, which views read too. Under such a load, that is drained into the store at each
// checkpoint, and when it has used up its share of the host's memory. Otherwise it is drained with each batch, unless that would cost an fsync.
const (
	// A load is steady if it would fill a segment of the log within segmentTime, going by one loadWindow.
	loadWindow, segmentTime = time.Second, time.Hour
	// bufferingLasts bridges the pauses of a load.
	bufferingLasts = 3 * time.Second
	// Without such a load, side files are saved savePause apart, and a second more for each rewrittenPerSecond.
	savePause, rewrittenPerSecond = 2 * time.Second, 32 << 10

	// If the store takes longer than longestDrain, the applier waits for it, so that a disk which hangs is noticed.
	longestDrain = 2 * time.Second
	// The buffers of all groups may be due at once, as when a period of receipts ends. Large drains would then take all threads
	// and the disk, so few run at a time. That does not bind a checkpoint, nor an applier that must wait for its drain.
	largeDrainBytes, largeDrainsAtOnce = 1 << 20, 2

	// The buffers of a host hold about this many times the bytes of a segment.
	bufferedSegments = 2
	// For each byte that a checkpoint writes anew, the log grows by logPerRewritten until the next. But it is kept
	// in memory and applied again after a restart, so it grows to no more than mostStretch segments.
	logPerRewritten, mostStretch = 2, 3
	// To step over a deleted key costs a scan about as much as to drain this many bytes.
	skippedKeyBytes = 8
)

// replicaBuffer is what a replica has applied, and its store lacks.
type replicaBuffer struct {
	*kv.Buffer
	host *Host
	// draining admits one drain at a time. drainStarted is set while a goroutine is on its way to one.
	draining     *flow.Limit
	drainStarted atomic.Bool
	// sides is nil until the replica has a machine.
	sides atomic.Pointer[sideFiles]

	// These are moments. The last drain ended at the first. One has been going on since the second, unless that is zero.
	drainedAt, drainingSince atomic.Int64
}

// hostLoad counts the bytes of commands that all replicas have applied since windowBegan. They share the log, and so its checkpoints.
// If each went by its own load, many shards would all keep saving their side files, though together they are busy.
type hostLoad struct {
	mu          sync.Mutex
	windowBegan time.Duration
	windowBytes int64
	// steadyUntil is the moment until which the load counts as steady.
	steadyUntil atomic.Int64
}

func newReplicaBuffer(h *Host) *replicaBuffer {
	return &replicaBuffer{Buffer: kv.NewBuffer(h.config.Store, slotPrefixBytes), host: h, draining: flow.NewSemaphore(h.rt, 1)}
}

func (b *replicaBuffer) backlog() sidefile.Backlog { return b.sides.Load().backlog() }

func (b *replicaBuffer) steady() bool {
	return b.host.rt.Elapsed() < time.Duration(b.host.load.steadyUntil.Load())
}

// share is how much the buffer may hold before it is due. Its applier waits at twice that.
func (b *replicaBuffer) share() int {
	config, groups := &b.host.config, max(len(b.host.allGroups()), 1)
	wanted := max(int(bufferedSegments*config.SegmentBytes)/groups, (logPerRewritten+1)*b.backlog().Rewritten)
	return min(wanted, int(config.Memory.Of(budget.WriteBack))/2/groups)
}

// stretchedSegmentBytes is how far the log should grow until the next checkpoint, for what each of those writes anew.
func (h *Host) stretchedSegmentBytes() int64 {
	return min(logPerRewritten*h.RewrittenBytes(), mostStretch*h.config.SegmentBytes)
}

// RewrittenBytes is about what the next checkpoint writes anew.
func (h *Host) RewrittenBytes() (bytes int64) {
	for _, g := range h.allGroups() {
		bytes += int64(g.applier.buffer.backlog().Rewritten)
	}
	return bytes
}

func (b *replicaBuffer) bytes() int { return b.Bytes() + b.backlog().Bytes }

func (b *replicaBuffer) large() bool { return b.bytes()+b.backlog().Rewritten >= largeDrainBytes }

func (b *replicaBuffer) full() bool { return b.bytes()+skippedKeyBytes*b.Skipped() > b.share() }

// noteWriteBack follows each commit, of so many bytes of commands.
func (b *replicaBuffer) noteWriteBack(commandBytes int) {
	now := b.host.rt.Elapsed()
	b.host.load.note(commandBytes, now, b.host.config.SegmentBytes)
	since := time.Duration(b.drainingSince.Load())
	switch {
	case since != 0 && now-since > longestDrain, b.bytes() > 2*b.share(), !b.steady() && b.backlog() == sidefile.Backlog{} && !b.Frozen():
		b.drain(nil)
	case b.full():
		b.startDrain()
	}
}

func (l *hostLoad) note(commandBytes int, now time.Duration, segmentBytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.windowBytes += int64(commandBytes)
	if lasted := now - l.windowBegan; lasted >= loadWindow {
		if l.windowBytes*int64(segmentTime/lasted) >= segmentBytes {
			l.steadyUntil.Store(int64(now + bufferingLasts))
		}
		l.windowBegan, l.windowBytes = now, 0
	}
}

// drainIfDue starts a drain if there is nothing to gain by waiting.
func (b *replicaBuffer) drainIfDue() {
	backlog, pause := b.backlog(), time.Duration(0)
	if backlog != (sidefile.Backlog{}) {
		pause = savePause + time.Duration(backlog.Rewritten/rewrittenPerSecond)*time.Second
	}
	rested := b.host.rt.Elapsed() >= time.Duration(b.drainedAt.Load())+pause
	if !b.Empty() && (b.Frozen() || backlog.Due || b.full() || rested && !b.steady()) {
		b.startDrain()
	}
}

// startDrain leaves alone what has come since a freeze that had to wait.
func (b *replicaBuffer) startDrain() {
	if !b.drainStarted.CompareAndSwap(false, true) {
		return
	}
	large := b.large()
	if !b.Frozen() {
		b.Freeze()
	}
	b.host.spawn(func(ctx context.Context) {
		defer b.drainStarted.Store(false)
		if large {
			turn, _ := b.host.largeDrains.Acquire(ctx, flow.NoKey, 1) // A host that stops does without.
			defer turn.Release()
		}
		b.inTurn(func() { b.drainFrozen() })
	})
}

// drain gives the store all batches that have been committed. If one is open, they wait for that, and
// for the next drain. Unless closeBatch is nil, it is called to have that batch committed first.
// It reports false if the host halts instead.
func (b *replicaBuffer) drain(closeBatch func()) (drained bool) {
	b.inTurn(func() {
		b.drainFrozen()
		if !b.Freeze() && closeBatch != nil {
			closeBatch()
		}
		drained = b.drainFrozen()
	})
	return drained
}

func (b *replicaBuffer) inTurn(work func()) {
	turn, _ := b.draining.Acquire(context.Background(), flow.NoKey, 1) // A semaphore refuses nobody.
	defer turn.Release()
	work()
}

func (b *replicaBuffer) drainFrozen() bool {
	if !b.Frozen() {
		return true
	}
	b.drainingSince.Store(max(int64(b.host.rt.Elapsed()), 1))
	if err := b.Drain(); err != nil {
		b.host.halt(err)
		return false
	}
	b.drainingSince.Store(0)
	b.drainedAt.Store(int64(b.host.rt.Elapsed()))
	return true
}
