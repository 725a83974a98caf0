// Package wal is a write-ahead log (WAL) with group commit and checkpoints. It does not
// know what the bytes that it keeps mean: its Owner encodes and decodes them.
//
// All writes that are waiting go into one frame, which costs one fsync. Frames are appended
// to a file, the segment. Each segment begins with a checkpoint, which replaces all earlier
// frames, so a restart replays only the newest segment.
//
// A crash can tear the last frame, which was never reported durable, and replay drops it.
// A bad frame that is followed by a good one is damage, and replay refuses the log.
package wal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

// Config is what a Log is made from.
type Config struct {
	Runtime task.Runtime
	// Dir holds the segments.
	Dir disk.Dir
	// SegmentBytes is how far a segment grows beyond its checkpoint before it is full.
	SegmentBytes int64
}

// Payload is the content of one frame. Generated protobuf messages fit it.
type Payload interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Owner gives a log's writes, of type W, their meaning. The log calls one method at a time.
type Owner[W any] interface {
	// Encode returns the one frame for some writes, or nil if they have nothing to store.
	Encode(writes []W) Payload
	// Beside may return work that is to run while that frame is made durable. It gets the frame's
	// body, which it must not keep beyond that work, and the fingerprint of the frames before it.
	Beside(body []byte, follows Fingerprint) func()
	// Durable is called once that frame is durable, and that work is done. It must not keep the slice.
	Durable(writes []W)
	// Checkpoint returns all that is still needed of the frames so far. It is encoded later, and must not change.
	Checkpoint() Payload
}

// Log is a write-ahead log. Open it, Start it, Run it and Close it, in that order.
type Log[W any] struct {
	config      Config
	owner       Owner[W]
	replayed    uint64      // the number of the segment that Open read, or zero
	fingerprint Fingerprint // of that segment
	segment     *segment
	next        *successor // nil unless it is being drafted

	wake, full   task.Signal
	reportedFull bool
	stretchedTo  atomic.Int64
	// submitted is set if a write was queued since the last Flush.
	submitted atomic.Bool
	writing   atomic.Bool

	mu            sync.Mutex
	queue         []W
	checkpointDue bool
}

// Open hands replay the payload of each frame in order, starting with the last checkpoint.
// It changes nothing on the disk. An error from replay ends it: ErrMalformed becomes a
// DamagedError, and any other means that the frame is sound but not understood.
func Open[W any](config Config, replay func(payload []byte) error) (*Log[W], error) {
	var fingerprint Fingerprint
	replayed, err := replayNewest(config.Dir, func(payload []byte) error {
		fingerprint = fingerprint.with(payload)
		return replay(payload)
	})
	if err != nil {
		return nil, err
	}
	return &Log[W]{config: config, replayed: replayed, fingerprint: fingerprint, wake: task.NewSignal(), full: task.NewSignal()}, nil
}

// Replayed returns the fingerprint of what Open has read.
func (l *Log[W]) Replayed() Fingerprint { return l.fingerprint }

// Start begins a new segment with the owner's checkpoint, and so leaves any torn frame behind.
func (l *Log[W]) Start(owner Owner[W]) (err error) {
	l.owner = owner
	if l.segment, err = createSegment(l.config.Dir, l.replayed+1, uint32(l.config.Runtime.Random()), owner.Checkpoint()); err != nil {
		return fmt.Errorf("start a segment of the Raft log: %w", err)
	}
	return nil
}

// Submit queues a write until the next Flush at the latest. It never blocks, so
// the caller must bound how many of its writes are not yet durable.
func (l *Log[W]) Submit(write W) {
	l.mu.Lock()
	l.queue = append(l.queue, write)
	l.mu.Unlock()
	l.submitted.Store(true)
}

// Flush has Run commit the submitted writes, and reports whether there were any. It does not wait.
func (l *Log[W]) Flush() bool {
	submitted := l.submitted.Swap(false)
	if submitted {
		l.wake.Notify()
	}
	return submitted
}

// Writing reports whether a group commit or a switch of segments is under way.
func (l *Log[W]) Writing() bool { return l.writing.Load() }

// Stretch lets segments grow to so many bytes before they are full, if that is more than Config.SegmentBytes.
func (l *Log[W]) Stretch(bytes int64) { l.stretchedTo.Store(bytes) }

// Full is notified once for each segment that fills up. The segment goes on growing until Rotate.
func (l *Log[W]) Full() task.Signal { return l.full }

// Rotate has Run begin the next segment, with a new checkpoint, unless it is at that already. It does not wait.
func (l *Log[W]) Rotate() {
	l.mu.Lock()
	l.checkpointDue = true
	l.mu.Unlock()
	l.wake.Notify()
}

// Run writes until ctx ends or the disk fails. It never tries again after a failure,
// because nobody knows what a file holds after a failed fsync.
func (l *Log[W]) Run(ctx context.Context) error {
	var writes []W
	for l.config.Runtime.Wait(ctx, l.wake, task.Forever) && ctx.Err() == nil {
		l.writing.Store(true)
		clear(writes)
		l.mu.Lock()
		writes, l.queue = l.queue, writes[:0]
		checkpointDue := l.checkpointDue
		l.checkpointDue = false
		l.mu.Unlock()

		if err := l.groupCommit(writes); err != nil {
			return fmt.Errorf("write the Raft log: %w", err)
		}
		if l.nextIsDue() {
			if err := l.switchToNext(); err != nil {
				return fmt.Errorf("start a segment of the Raft log: %w", err)
			}
		}
		if checkpointDue && l.next == nil {
			l.draftNext()
		}
		if !l.reportedFull && l.segment.sizeBytes-l.segment.checkpointBytes >= max(l.config.SegmentBytes, l.stretchedTo.Load()) {
			l.reportedFull = true
			l.full.Notify()
		}
		l.writing.Store(false)
	}
	return nil
}

func (l *Log[W]) groupCommit(writes []W) error {
	if payload := l.owner.Encode(writes); payload != nil {
		if err := l.append(payload); err != nil {
			return err
		}
	}
	l.owner.Durable(writes)
	return nil
}

func (l *Log[W]) append(payload Payload) error {
	s, follows := l.segment, l.segment.fingerprint
	data, body := s.encode(s.buffer[:0], payload)
	if l.next != nil {
		l.next.miss(body)
	}
	if work := l.owner.Beside(body, follows); work != nil {
		done := make(chan struct{})
		l.config.Runtime.Go(func() {
			defer close(done)
			work()
		})
		defer l.config.Runtime.Wait(context.Background(), done, task.Forever)
	}
	return s.write(data, headroomBytes(l.config.SegmentBytes))
}

// Close closes the segment, once Run has returned.
func (l *Log[W]) Close() error { return errors.Join(l.abandonNext(), l.segment.file.Close()) }
