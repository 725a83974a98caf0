package tcp

import "time"

// ArrivalError is how much earlier than Arrival.At the bytes may have come. It covers the kernel's coarse clock.
const ArrivalError = 20 * time.Millisecond

// Arrival describes the bytes of one read.
type Arrival struct {
	// At is when they had reached this machine, and Waited how long they then lay unread.
	At     time.Time
	Waited time.Duration
	Bytes  int
	// After is when the socket was last found empty, or zero.
	After time.Time
	// PeerLeft says that the peer had closed its side while they waited.
	PeerLeft bool
}

// NoteArrivals has each read that returns bytes call note first. It must precede all reads.
func (c *Conn) NoteArrivals(note func(Arrival)) {
	var last Arrival
	var triedAt time.Time
	c.read.step = func(descriptor uintptr) bool {
		now := time.Now()
		next := Arrival{At: now, After: last.After}
		// The kernel is asked before the read, which may make room for newer bytes.
		if last.Waited > ArrivalError || now.Sub(triedAt) > ArrivalError/2 {
			if waited, left := unread(descriptor); waited > ArrivalError/2 {
				next.At, next.PeerLeft = now.Add(ArrivalError/2-waited), left
			}
		}
		triedAt = now
		if !c.read.readSome(descriptor) {
			last = Arrival{After: now}
			return false
		}
		if c.read.count > 0 {
			next.Waited, next.Bytes = time.Since(next.At), c.read.count
			last = next
			note(next)
		}
		return true
	}
}

// Connected returns when an accepted connection was made, at the earliest. It must precede all writes.
func (c *Conn) Connected() time.Time {
	now := time.Now()
	var waited time.Duration
	_ = c.raw.Control(func(descriptor uintptr) { waited = sinceSent(descriptor) }) // Nothing is read of a closed one.
	return now.Add(-waited - ArrivalError)
}

// PeerLeft reports whether the peer has closed its side, or the connection is broken.
func (c *Conn) PeerLeft() (left bool) {
	err := c.raw.Control(func(descriptor uintptr) { left = peerLeft(descriptor) })
	return left || err != nil
}
