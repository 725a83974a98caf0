package raftgroup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/task"
)

// write is a record to make durable, and what may be said once it is.
type write struct {
	group   *group
	record  *Record // nil if the replies only wait for earlier writes
	install *State  // a snapshot that must be in the store first
	replies []reply
}

// walWriter writes all groups' waiting records with one fsync. Its queue is
// bounded by what each group lets in.
type walWriter struct {
	host    *Host
	segment *segment
	wake    task.Signal
	full    task.Signal // asks for a checkpoint
	asked   bool
	// submitted is set if a write was queued since the writer was last woken.
	submitted atomic.Bool
	// writing is set while the writer is awake.
	writing atomic.Bool

	mu           sync.Mutex
	queue        []write
	checkpointed bool
}

func newWALWriter(h *Host) *walWriter {
	return &walWriter{host: h, wake: task.NewSignal(), full: task.NewSignal()}
}

// submit queues a write. The caller flushes the host afterwards.
func (w *walWriter) submit(job write) {
	w.mu.Lock()
	w.queue = append(w.queue, job)
	w.mu.Unlock()
	w.submitted.Store(true)
}

// serveSubmitted reports whether there was anything to wake the writer for.
func (w *walWriter) serveSubmitted() bool {
	submitted := w.submitted.Swap(false)
	if submitted {
		w.wake.Notify()
	}
	return submitted
}

func (w *walWriter) run(ctx context.Context) error {
	var round []write
	for w.host.rt.Wait(ctx, w.wake, task.Forever) && ctx.Err() == nil {
		w.writing.Store(true)
		clear(round)
		w.mu.Lock()
		round, w.queue = w.queue, round[:0]
		checkpointed := w.checkpointed
		w.checkpointed = false
		w.mu.Unlock()

		if err := w.groupCommit(round); err != nil {
			return err
		}
		if checkpointed {
			next, err := w.segment.succeed(w.host.config.Dir, w.host.checkpoint())
			if err != nil {
				return fmt.Errorf("start a segment of the Raft log: %w", err)
			}
			w.segment, w.asked = next, false
		}
		if !w.asked && w.segment.sizeBytes-w.segment.checkpointBytes >= w.host.config.SegmentBytes {
			w.asked = true
			w.full.Notify()
		}
		w.writing.Store(false)
	}
	return nil
}

func (w *walWriter) groupCommit(round []write) error {
	frame := Frame{Records: make([]*Record, 0, len(round))}
	for _, job := range round {
		// A dropped replica no longer follows its writes, so they might not join on to its image.
		if job.record != nil && !job.group.stopped.Load() {
			frame.Records = append(frame.Records, job.record)
		}
	}
	if len(frame.Records) > 0 {
		if err := w.segment.append(&frame, headroomBytes(w.host.config.SegmentBytes)); err != nil {
			return fmt.Errorf("write the Raft log: %w", err)
		}
	}
	for _, job := range round {
		job.group.doUnsent(func() { job.group.written(job) })
	}
	w.host.flush()
	w.host.outbox.sendPosted() // On a cadence, flush has left that to the writer.
	return nil
}

// checkpoint returns what the flushed store lacks, and forgets the entries before that.
func (h *Host) checkpoint() *Frame {
	checkpoint := &Frame{}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		checkpoint.Records = append(checkpoint.Records, g.log.checkpoint(g.id, g.flushed))
		g.log.compact(g.flushed, g.retainBytes())
		g.mu.Unlock()
	}
	return checkpoint
}

// runCheckpoints flushes the store whenever the segment is full. That can take
// seconds, so the log writer does not wait for it.
func (h *Host) runCheckpoints(ctx context.Context) {
	for h.rt.Wait(ctx, h.writer.full, task.Forever) && ctx.Err() == nil {
		groups := h.allGroups()
		for _, g := range groups {
			h.appliers.hurry(ctx, g.applier) // What the store lacks must be copied into the next segment.
		}
		stored := make([]uint64, len(groups))
		for i, g := range groups {
			g.do(func() { stored[i] = min(g.applied.Index, g.applier.storedIndex.Load()) })
		}
		h.config.Store.Flush()
		for i, g := range groups {
			g.do(func() { g.flushed = stored[i] })
		}
		h.writer.mu.Lock()
		h.writer.checkpointed = true
		h.writer.mu.Unlock()
		h.writer.wake.Notify()
	}
}
