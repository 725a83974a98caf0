package mount

import (
	"bytes"
	"time"
)

// A writeQueue holds the pieces of an append back until their call has ended, so that no other host's bytes come between them.

const (
	// A call that appends more than wholeBytes is sent in parts, which end with lines.
	wholeBytes = 16 << 20
	// watchInterval is the time between two looks at a call that may go on.
	watchInterval = time.Millisecond
)

func (q *writeQueue) endCall() { q.ready, q.waited = q.taken, 0 }

// boundCall takes the bytes that are not ready. If their call is not known, they may be of many, and none of those may be cut.
func (q *writeQueue) boundCall(held []byte) {
	if len(held) <= wholeBytes {
		return
	}
	if lines := bytes.LastIndexByte(held, '\n') + 1; lines > 0 && q.call != (call{}) {
		q.ready, q.waited = q.ready+int64(lines), 0
	} else {
		q.endCall()
	}
}

// mayBeInCall reports whether it matters if the next piece belongs to the last one's call.
func (q *writeQueue) mayBeInCall() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.ready < q.taken || q.endsWithinLine && q.call.thread != 0
}

// resumesLine reports whether a piece goes on with a line whose start, from the same call, has had to be sent.
func (q *writeQueue) resumesLine(from call) bool {
	return q.endsWithinLine && q.sent == q.taken && from == q.call && from.thread != 0 && !from.uncounted
}

// inCall reports whether bytes are held back for the rest of their call.
func (q *writeQueue) inCall() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.ready < q.taken
}

// noteNoCall lets all bytes be sent. Its caller must know that no write or writev is under way.
func (q *writeQueue) noteNoCall() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.endCall()
}

// patience is how long the rest of the call is waited for.
func (q *writeQueue) patience() time.Duration {
	switch {
	case q.call != call{}:
		return stallWait
	case q.awaited > q.sent:
		return awaitedWait
	}
	return lineWait
}

// watch looks once whether a call has returned.
func (q *writeQueue) watch(c call) {
	present := q.file.m.threads.presentCall(c.thread)
	present.endsInFsync, present.uncounted = c.endsInFsync, c.uncounted
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.watching = false; present != c && q.call == c {
		q.endCall()
		q.changed.Broadcast()
	}
}
