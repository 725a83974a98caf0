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
	// After is when the socket was last found without them, or zero.
	After time.Time
	// PeerLeft says that the peer had closed its side while they waited.
	PeerLeft bool
	// Seen is set if a Watcher has found them. At and PeerLeft go by the last of all that lay unread.
	Seen Sighting
}

// Sighting is an Arrival as it was known before more bytes came behind it.
type Sighting struct {
	At       time.Time
	PeerLeft bool
	// From is set if the bytes of several sightings share this one. It is the date of the first.
	From time.Time
}

// Exact returns the arrival of just these bytes, as far as it is known.
func (a Arrival) Exact() Arrival {
	if !a.Seen.At.IsZero() {
		a.At, a.Waited, a.PeerLeft = a.Seen.At, a.Waited+a.At.Sub(a.Seen.At), a.Seen.PeerLeft
	}
	return a
}

// queue is what the kernel knows of a socket's unread bytes.
type queue struct {
	bytes int
	// waited is how long ago the last of them came.
	waited   time.Duration
	peerLeft bool
}

// at returns when the last byte came, if the kernel was asked at now.
func (q queue) at(now time.Time) time.Time { return now.Add(min(ArrivalError/2-q.waited, 0)) }

// NoteArrivals has each read that returns bytes call note first. It must precede all reads.
func (c *Conn) NoteArrivals(watcher *Watcher, note func(Arrival)) {
	var waited time.Duration
	var triedAt time.Time
	seen := &sightings{watcher: watcher}
	c.sightings = seen
	c.read.step = func(descriptor uintptr) bool {
		now := time.Now()
		next := Arrival{At: now, After: seen.lookedAt}
		// The kernel is asked before the read, which may make room for newer bytes.
		if waited > ArrivalError || now.Sub(triedAt) > ArrivalError/2 {
			if found, _ := unread(descriptor); found.waited > ArrivalError/2 {
				next.At, next.PeerLeft = found.at(now), found.peerLeft
			}
		}
		if triedAt = now; len(seen.batches) > 0 {
			first := seen.batches[0]
			next.Seen, next.After, c.read.data = first.Sighting, first.after, c.read.data[:min(len(c.read.data), first.bytes)]
		}
		done := c.read.readSome(descriptor)
		if seen.take(c.read.count); !done {
			waited, seen.lookedAt = 0, now
		} else if c.read.count > 0 {
			waited = time.Since(next.At)
			next.Waited, next.Bytes = waited, c.read.count
			note(next)
		}
		return done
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
