package mount

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

const (
	// atEnd is the offset of an append. The kernel's own is stale as soon as another host appends.
	atEnd = math.MaxInt64

	// A writer waits once a file has this much that is not yet on its way.
	queuedBytes, queuedRuns = 32 << 20, 128
	// pieceWait is how long a run waits for the rest of a call that the kernel may have cut.
	pieceWait = 200 * time.Millisecond
	// awaitedWait takes its place once somebody waits for the run.
	awaitedWait = 10 * time.Millisecond
	// The kernel also cuts a writev after this many pages, and each buffer counts as at least one. So a piece of as many bytes may be part of a call.
	piecePages = 256
)

// appendMarker goes by each write's flags, as fcntl can set O_APPEND at any time.
type appendMarker struct{ fuse.RawFileSystem }

func markAppend(in *fuse.WriteIn) *fuse.WriteIn {
	if in.Flags&syscall.O_APPEND != 0 {
		in.Offset = atEnd
	}
	return in
}

func (a appendMarker) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return a.RawFileSystem.Write(cancel, markAppend(in), data)
}

func (a appendMarker) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	return a.RawFileSystem.Writev(cancel, markAppend(in), data)
}

// run is adjacent writes, which take one request.
type run struct {
	offset int64
	data   []byte
}

func (r *run) continuesAt(offset int64) bool {
	if r.offset == atEnd {
		return offset == atEnd
	}
	return offset == r.offset+int64(len(r.data))
}

// writeQueue sends a file's writes in order, one request at a time. What arrives during one makes up the next.
type writeQueue struct {
	file *openFile
	// failure is the last, after which the writes that were queued were dropped.
	failure atomic.Pointer[error]
	// size is a guess at the file's.
	size atomic.Int64

	mu      sync.Mutex
	changed sync.Cond
	runs    []run
	spare   []byte
	sending bool
	// These count bytes from the start: all that were taken, have left the queue, are done with, and that someone waits for.
	taken, sent, done, awaited int64
	// holdUntil keeps the last run back while its call may go on.
	holdUntil time.Time
	// midLine says that the last append may have been cut, and within a line.
	midLine bool
}

func newWriteQueue(file *openFile, size int64) *writeQueue {
	q := &writeQueue{file: file}
	q.changed.L = &q.mu
	q.size.Store(size)
	return q
}

func (q *writeQueue) add(offset int64, data []byte) error {
	m := q.file.m
	if err := m.unsent.Acquire(m.ctx, int64(len(data))); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.full() {
		q.changed.Wait()
	}
	if m.open.finishing.Load() {
		m.unsent.Release(int64(len(data)))
		return errors.New("a write came while the folder was being unmounted")
	}
	if len(q.runs) == 0 || !q.runs[len(q.runs)-1].continuesAt(offset) {
		q.runs, q.spare = append(q.runs, run{offset, q.spare[:0]}), nil
	}
	last := &q.runs[len(q.runs)-1]
	if len(data) > cap(last.data)-len(last.data) {
		last.data = slices.Grow(last.data, len(last.data)+len(data)) // append would grow it by only a quarter.
	}
	last.data = append(last.data, data...)
	q.taken += int64(len(data))
	if q.holdUntil = (time.Time{}); len(data) >= longPieceBytes {
		q.holdUntil = time.Now().Add(pieceWait)
	}
	q.midLine = offset == atEnd && len(data) >= piecePages && data[len(data)-1] != '\n'
	if !q.sending {
		q.sending = true
		go q.sendAll()
	}
	q.changed.Broadcast()
	return nil
}

func (q *writeQueue) full() bool { return q.taken-q.sent >= queuedBytes || len(q.runs) >= queuedRuns }

// settle waits until the writes taken so far are durable or have failed, and returns how many bytes those are.
func (q *writeQueue) settle() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	taken := q.taken
	q.awaited = taken
	q.changed.Broadcast()
	for q.done < taken {
		q.changed.Wait()
	}
	return taken
}

// flush is settle for a writer, whose last call is over.
func (q *writeQueue) flush() {
	q.mu.Lock()
	q.midLine = false
	q.mu.Unlock()
	q.settle()
}

func (q *writeQueue) awaitWholeCall() {
	lineDue := time.Now().Add(pieceWait) // It does not move, as a file may have no lines.
	for len(q.runs) == 1 && !q.full() {
		wait := time.Until(q.holdUntil)
		if now := time.Now(); q.awaited > q.sent {
			wait, lineDue = 0, now.Add(min(lineDue.Sub(now), awaitedWait))
		}
		if q.midLine {
			wait = max(wait, time.Until(lineDue))
		}
		if wait <= 0 {
			return
		}
		timer := time.AfterFunc(wait, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.changed.Broadcast()
		})
		q.changed.Wait()
		timer.Stop()
	}
}

func (q *writeQueue) sendAll() {
	m := q.file.m
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.runs) > 0 {
		q.awaitWholeCall()
		next := q.runs[0]
		q.runs = slices.Delete(q.runs, 0, 1)
		q.sent += int64(len(next.data))
		q.changed.Broadcast()

		q.mu.Unlock()
		name := "a deleted file"
		err := q.file.request(func(file client.File) error {
			name = file.String()
			return q.send(file, next)
		})
		m.changed.note(q.file.id)
		q.mu.Lock()

		if err != nil {
			err = fmt.Errorf("a write of %d bytes to %q failed: %w", q.taken-q.done, name, err)
			m.options.Warn(err)
			q.failure.Store(&err)
			q.runs, q.sent = nil, q.taken
		}
		m.unsent.Release(q.sent - q.done)
		q.done, q.spare = q.sent, next.data
		q.changed.Broadcast()
	}
	q.sending, q.spare = false, nil
}

// send makes an append even of a plain write at the file's end, so that the file can be followed and read by time.
func (q *writeQueue) send(file client.File, r run) error {
	ctx, same := q.file.m.ctx, client.IfFileID(q.file.id)
	var result client.Appended
	var err error
	switch r.offset {
	case atEnd:
		result, err = file.Append(ctx, r.data, same)
	case q.size.Load():
		if result, err = file.Append(ctx, r.data, same, client.IfSize(r.offset)); !errors.Is(err, client.ErrPreconditionFailed) {
			break
		}
		fallthrough
	default:
		result.Info, err = file.Overwrite(ctx, r.offset, r.data, same)
	}
	if err == nil {
		q.size.Store(result.Size)
	}
	return err
}
