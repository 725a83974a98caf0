package sender

import "time"

const (
	// LongestStep is more than any step of a request takes without a fault.
	LongestStep = time.Second
	// LongestStall is how long a request may have stood still while its open connection vouches for its sender.
	// A proxy keeps the connection of a client that has given up, but no client gives up so soon.
	LongestStall = 250 * time.Millisecond
	// StallsKept is how long a stall counts. A request that has kept moving for so long since is being sent by a live client.
	StallsKept = time.Minute
)

// Stalls adds up the time for which a request has stood still. Its methods take the time of any one clock.
type Stalls struct {
	resumedAt, movedAt, stalledAt, total time.Duration
	reads                                bool
}

// NoteReading is for a request that reads stored bytes, as a copy does. It can keep moving for minutes
// without a byte from its client, so each of its steps counts as a stall from now on.
func (s *Stalls) NoteReading() { s.reads = true }

// Resume leaves out the time since the last step, as that was the client's.
func (s *Stalls) Resume(now time.Duration) { s.resumedAt, s.movedAt = now, now }

// Held is that of Ages. No step changes it.
func (s *Stalls) Held(now time.Duration) time.Duration { return now - s.resumedAt }

// Add counts a stall that has just ended.
func (s *Stalls) Add(now, length time.Duration) { s.stalledAt, s.total = now, s.total+length }

// Progress is that of a Sender.
func (s *Stalls) Progress(now time.Duration) (stalled time.Duration) {
	if step := now - s.movedAt; step > LongestStep || s.reads {
		s.Add(now, step)
	} else if now-s.stalledAt > StallsKept {
		s.total = 0
	}
	s.movedAt = now
	return s.total
}
