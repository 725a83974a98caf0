package httpserver

import (
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

// A gateway that has stood still finds requests in its sockets, and in its listener's backlog, that
// look new. The kernel knows when they came, and the shards judge them by that (meta/term.go).

const (
	// longWait is how long bytes must lie unread before that is taken for a pause of the gateway.
	longWait = 250 * time.Millisecond
	// staleAge is how long a request may have lain unread before its connection is ended after it.
	staleAge = 10 * time.Minute
	// heldBytes is more than the sockets on a request's way can hold. What comes that far
	// behind a wait had not been sent by then.
	heldBytes = 64 << 20
)

// age dates the current request of a connection. It is that request's sender.Sender.
type age struct {
	socket *tcp.Conn
	// secured is set under TLS.
	secured bool
	// pulse is the server's. It may be nil.
	pulse *pulse
	// connected is when the connection was made, at the earliest.
	connected time.Time
	// stored is set if the request has taken effect, though its answer is no success.
	stored atomic.Bool

	mu sync.Mutex
	// latest is the connection's last read.
	latest  tcp.Arrival
	records records
	// seenAt is the date of the last read before its client left. No later byte came sooner.
	seenAt time.Time
	// began is when the request began to arrive, at the earliest, and placed is its place in the order of writes.
	// floor is the latest such time on the connection, so that no request seems older than one before it.
	began, placed, floor time.Time
	// headSent is when its first bytes were sent. It may have been moved on from ownHead, to follow another request.
	headSent, ownHead time.Time
	// cameBy is when its head had come at the latest.
	cameBy time.Time
	// pausedSince is set if its head lay unread in a pause, and its client has left. It is when that began.
	pausedSince time.Time
	// heldUp is how long the gateway has kept the request's later bytes from being sent, by not reading.
	heldUp time.Duration
	// lapsing is the part of heldUp that is forgotten when count next reaches heldBytes.
	lapsing time.Duration
	count   int
}

func (a *age) note(read tcp.Arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.latest.Waited >= longWait {
		a.heldUp += min(a.latest.Waited, max(read.At.Sub(a.latest.At), 0))
	}
	if a.count += read.Bytes; a.count >= heldBytes {
		a.heldUp -= a.lapsing
		a.lapsing, a.count = a.heldUp, 0
	}
	a.latest = read
	if read = read.Exact(); !read.PeerLeft {
		a.seenAt = read.At.Add(-tcp.ArrivalError)
	}
}

// forRead returns the part of a buffer that the next read may fill.
func (a *age) forRead(buffer []byte) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.records.limit(buffer)
}

// noteBytes is given what the last read has returned.
func (a *age) noteBytes(data []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.secured {
		a.records.note(data, a.latest.Exact().At)
	}
}

// hidden reports whether a read's bytes may be much older than they seem. The kernel
// dates only the last bytes, and a client that gives up a TLS connection sends some as it does.
func (a *age) hidden(read tcp.Arrival) bool { return a.secured && read.PeerLeft }

// begin is called when the first bytes of a request have been read.
func (a *age) begin() {
	a.mu.Lock()
	defer a.mu.Unlock()
	head := a.latest.Exact()
	a.cameBy = head.At
	a.began, a.heldUp, a.lapsing = head.At.Add(-tcp.ArrivalError), 0, 0
	if a.hidden(head) {
		a.began = earlier(a.began, later(head.After, a.seenAt))
	}
	var delayed time.Time
	if from := a.records.resumedFrom; !from.IsZero() && head.After.After(from) { // The gateway had to wait for the record's end.
		delayed, a.began = from, earlier(a.began, from.Add(-tcp.ArrivalError))
	}
	a.placed, a.floor = a.began, later(a.floor, a.began)
	a.headSent = later(earlier(a.sent(head), delayed), a.floor)
	a.ownHead, a.pausedSince = a.headSent, time.Time{}
	if head.PeerLeft && !a.secured {
		if since := later(later(a.connected, head.After), a.pulse.ranBefore(head.At, time.Time{})); head.At.Sub(since) > longWait {
			a.pausedSince = since
		}
	}
	if a.hidden(head) {
		// It may have only just come, from a client that has closed its half and waits. If it
		// were placed as early as it may have come, a write that was given up before it could undo it.
		a.placed = later(a.began, earlier(a.headSent, head.At.Add(-tcp.ArrivalError)))
		// Or it may have come when a pause began, and then it must undo nothing that came in that pause.
		a.ownHead = later(a.began, earlier(a.headSent, a.pulse.ranBefore(head.At, a.began)))
		a.headSent, a.floor = later(a.ownHead, a.floor), later(a.floor, a.placed)
	}
	a.ownHead = earlier(a.ownHead, head.Seen.From)
}

// endRequest is called when all of a request may have been read. If more has come behind it,
// then its date may be that of those bytes, and it may have come when the pause began.
func (a *age) endRequest(followed func() bool) {
	a.mu.Lock()
	since := a.pausedSince
	a.mu.Unlock()
	if !since.IsZero() && followed() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.ownHead = earlier(a.ownHead, since)
	}
}

// keepOrder is for a one-off upload. It returns its place if that may be later than the head of one that must follow it (order.go).
func (a *age) keepOrder() (placed time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.began = earlier(a.began, a.connected).Add(-tcp.ArrivalError)
	if a.placed = a.placed.Add(-tcp.ArrivalError); !a.placed.After(a.connected) {
		return time.Time{}
	}
	return a.placed
}

// follow keeps the request from being superseded by one that this gateway has placed at a time.
func (a *age) follow(placed time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.headSent, a.floor = later(a.headSent, placed), later(a.floor, placed)
}

func (a *age) Ages() (first, last time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.began), time.Since(a.sent(a.latest))
}

func (a *age) HeadAge() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.headSent)
}

func (a *age) LeastAge() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.cameBy)
}

func (a *age) Leeway() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.placed.Sub(a.began)
}

func (a *age) HeadLeeway() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.headSent.Sub(a.ownHead)
}

// sent dates the bytes of a read.
func (a *age) sent(read tcp.Arrival) time.Time {
	sent := read.At.Add(-a.heldUp)
	if a.hidden(read) {
		// They are taken to be older than what its client has sent elsewhere since.
		sent = earlier(sent, later(sent.Add(-longWait), read.After))
	}
	return later(sent, a.floor)
}

func (a *age) NoteStored() { a.stored.Store(true) }

func (a *age) Left() bool { return a.socket.PeerLeft() }

// stale reports whether the request has been waiting for so long that no other may follow it. Those that
// were pipelined behind it are as old, but may only now find room in the socket, and so would pass for new.
func (a *age) stale() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.latest.Waited+a.heldUp > staleAge
}

// earlier ignores an other that is zero.
func earlier(one, other time.Time) time.Time {
	if !other.IsZero() && other.Before(one) {
		return other
	}
	return one
}

func later(one, other time.Time) time.Time {
	if other.After(one) {
		return other
	}
	return one
}
