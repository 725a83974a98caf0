package tcp

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookPause lies between two looks at a connection that is not being read.
	lookPause = 2 * ArrivalError
	// lookShare is the part of that pause for one connection. So very many lengthen it, and take no more CPU.
	lookShare = 10 * time.Microsecond
	// mostBatches bounds the memory for one connection's unread bytes. While few are watched, each may have its part of sharedBatches instead.
	mostBatches, sharedBatches = 128, 16 << 10
)

// Watcher dates the bytes that come while their connection is not being read. The kernel knows only when
// the last of them came, so it is asked again and again. The zero value is ready, and rests while all connections are being read.
type Watcher struct {
	mu sync.Mutex
	// due has the connections for the next round, which is pending if there are any.
	due []*Conn
}

// add has a connection looked at until it is being read.
func (w *Watcher) add(c *Conn) {
	if c.sightings.watched.Swap(true) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.due = append(w.due, c); len(w.due) == 1 {
		time.AfterFunc(lookPause, w.round)
	}
}

func (w *Watcher) round() {
	w.mu.Lock()
	count := len(w.due)
	w.mu.Unlock()
	time.Sleep(time.Duration(count)*lookShare - lookPause)

	w.mu.Lock()
	due := w.due
	w.due = nil
	w.mu.Unlock()
	for _, c := range due {
		// This comes first, so that a read which is in progress adds the connection again at its end.
		if c.sightings.watched.Store(false); !c.read.mu.TryLock() {
			continue
		}
		again := false
		c.sightings.share = sharedBatches / len(due)
		_ = c.raw.Control(func(descriptor uintptr) { again = c.sightings.look(descriptor) }) // A closed one is left out.
		if c.read.mu.Unlock(); again {
			w.add(c)
		}
	}
}

// sightings is what a Watcher has found on one connection. The mutex of its reads guards it.
type sightings struct {
	watcher *Watcher
	// watched is set while the watcher has the connection on its list. It needs no mutex.
	watched atomic.Bool
	// batches are the first of the unread bytes, and bytes is their sum.
	batches []batch
	bytes   int
	// share is its part of sharedBatches.
	share int
	// lookedAt is when the socket was last found to have no others.
	lookedAt time.Time
}

// batch is the bytes that came between two looks.
type batch struct {
	Sighting
	after time.Time
	bytes int
}

// look dates the unread bytes that have no date yet. It reports whether the kernel can tell.
func (s *sightings) look(descriptor uintptr) bool {
	now := time.Now()
	found, ok := unread(descriptor)
	if ok && time.Since(now) <= ArrivalError/2 { // If the process has stood still in between, the date would be too early.
		s.add(found, now)
	}
	return ok
}

func (s *sightings) add(found queue, now time.Time) {
	if found.bytes > s.bytes {
		s.batches = append(s.batches, batch{Sighting{At: found.at(now), PeerLeft: found.peerLeft}, s.lookedAt, found.bytes - s.bytes})
		s.bytes = found.bytes
		if len(s.batches) > max(mostBatches, s.share) {
			s.mergeClosest()
		}
	}
	s.lookedAt = now
}

// mergeClosest makes one batch of the two that came within the shortest time. So long gaps stay known.
func (s *sightings) mergeClosest() {
	span := func(i int) time.Duration { return s.batches[i+1].At.Sub(s.batches[i].after) }
	closest := 0
	for i := range len(s.batches) - 1 {
		if span(i) < span(closest) {
			closest = i
		}
	}
	first, second := s.batches[closest], &s.batches[closest+1]
	second.after, second.bytes = first.after, first.bytes+second.bytes
	second.From = cmp.Or(first.From, first.At)
	s.batches = slices.Delete(s.batches, closest, closest+1)
}

// take follows a read, which has not gone beyond the first batch.
func (s *sightings) take(count int) {
	switch {
	case s.bytes == 0:
	case count == 0 || count == s.bytes: // A reset or urgent data can take bytes away.
		s.batches, s.bytes = nil, 0
	case count == s.batches[0].bytes:
		s.batches, s.bytes = s.batches[1:], s.bytes-count
	default:
		s.batches[0].bytes, s.bytes = s.batches[0].bytes-count, s.bytes-count
	}
}
