package wal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/task"
)

// missedShare bounds what a successor may miss, as a part of a segment. Beyond that the log waits for it.
const missedShare = 8

// successor is the next segment while its checkpoint is being written. That may have seconds' worth of frames, so the
// log goes on meanwhile, and waits only while the successor gets what it has missed (journal/the-leaders-pause.md).
type successor struct {
	// The segment and err belong to the goroutine that writes the checkpoint, until that sets drafted and closes done.
	*segment
	err     error
	drafted atomic.Bool
	done    chan struct{}

	missed      []encoded
	missedBytes int64
}

// encoded is the body of a frame.
type encoded []byte

func (e encoded) SizeVT() int { return len(e) }

func (e encoded) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, e), nil }

// draftNext takes a checkpoint, and has it written.
func (l *Log[W]) draftNext() {
	next := &successor{segment: &segment{number: l.segment.number + 1, salt: l.segment.salt + 1}, done: make(chan struct{})}
	checkpoint := l.owner.Checkpoint()
	l.next = next
	l.config.Runtime.Go(func() {
		defer close(next.done)
		next.err = next.draft(l.config.Dir, checkpoint)
		next.drafted.Store(true)
		l.wake.Notify()
	})
}

func (s *successor) miss(body []byte) {
	s.missed, s.missedBytes = append(s.missed, slices.Clone(body)), s.missedBytes+int64(len(body))
}

func (l *Log[W]) nextIsDue() bool {
	return l.next != nil && (l.next.drafted.Load() || l.next.missedBytes > l.config.SegmentBytes/missedShare)
}

// awaitNext returns the successor once nobody else uses it, and leaves the log without one.
func (l *Log[W]) awaitNext() *successor {
	next := l.next
	if l.next = nil; !next.drafted.Load() {
		l.config.Runtime.Wait(context.Background(), next.done, task.Forever)
	}
	return next
}

// switchToNext makes the successor the whole log. The present segment's file becomes the draft for the one after.
func (l *Log[W]) switchToNext() error {
	old, next, dir := l.segment, l.awaitNext(), l.config.Dir
	if next.err != nil {
		return next.err
	}
	if err := next.publish(dir, next.missed); err != nil {
		return err
	}
	l.segment, l.reportedFull = next.segment, false
	return errors.Join(old.file.Close(), dir.Rename(segmentName(old.number), draftName))
}

// abandonNext leaves a draft behind, which the next start removes.
func (l *Log[W]) abandonNext() error {
	if l.next == nil {
		return nil
	}
	next := l.awaitNext()
	if next.err != nil {
		return next.err
	}
	return next.file.Close()
}
