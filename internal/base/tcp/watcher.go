package tcp

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// tick lies between two rounds of a Watcher. A gap of shortestPause means that the process has stood still.
	tick, shortestPause = 50 * time.Millisecond, 125 * time.Millisecond
	// mostLooks bounds the work of a round, and mostPauses the memory.
	mostLooks, mostPauses = 4096, 1024
)

// Watcher notices when the process stands still, and looks at the sockets that nobody is reading.
// The zero value is ready, and rests while it has no Inbox.
type Watcher struct {
	mu      sync.Mutex
	inboxes int
	// ranAt is when the process was last seen running. It is zero at rest.
	ranAt  time.Time
	pauses []Span
	// backlog is the wait of the first connection of the latest backlog.
	backlog Span
	// running goes from the end of the last pause to ranAt. It spares most reads the mutex, at which a flood would queue.
	running atomic.Pointer[Span]

	dueMu task.BriefMutex
	due   []*Inbox
}

func (w *Watcher) count(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inboxes += change; w.ranAt.IsZero() {
		w.ranAt = time.Now()
		time.AfterFunc(tick, w.round)
	}
}

// queue notes a connection that has just been accepted, and returns when its backlog began.
func (w *Watcher) queue(connected time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	if connected.After(w.backlog.To) || connected.Before(w.backlog.From) {
		w.backlog = Span{connected, time.Now()}
	}
	return w.backlog.From
}

// beat notes that the process runs. It also returns the end of its last pause.
func (w *Watcher) beat() (now, wokeAt time.Time) {
	switch run, now := w.running.Load(), time.Now(); {
	case run == nil || now.Sub(run.To) >= tick:
		w.mu.Lock()
	case now.Sub(run.To) < time.Millisecond || !w.mu.TryLock(): // No pause lies between, so nobody queues to say so.
		return now, run.From
	}
	defer w.mu.Unlock()
	if now = time.Now(); w.ranAt.IsZero() {
		return now, wokeAt
	}
	if now.Sub(w.ranAt) >= shortestPause {
		w.pauses = append(w.pauses[max(len(w.pauses)+1-mostPauses, 0):], Span{w.ranAt, now})
	}
	if w.ranAt = now; len(w.pauses) > 0 {
		wokeAt = w.pauses[len(w.pauses)-1].To
	}
	w.running.Store(&Span{wokeAt, now})
	return now, wokeAt
}

// Paused returns for how long the process has stood still since a moment.
func (w *Watcher) Paused(since time.Time) (total time.Duration) {
	if _, wokeAt := w.beat(); !wokeAt.After(since) {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := len(w.pauses) - 1; i >= 0 && w.pauses[i].To.After(since); i-- {
		total += min(w.pauses[i].length(), w.pauses[i].To.Sub(since))
	}
	return total
}

// ranBefore returns the start of the pause that a moment lies in or just behind, or else that moment.
func (w *Watcher) ranBefore(moment time.Time) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, pause := range slices.Backward(w.pauses) {
		if moment.Sub(pause.To) >= shortestPause {
			break
		} else if pause.From.Before(moment) {
			moment = pause.From
		}
	}
	return moment
}

func (w *Watcher) add(in *Inbox) {
	w.dueMu.Lock()
	defer w.dueMu.Unlock()
	w.due = append(w.due, in)
}

func (w *Watcher) round() {
	w.beat()
	w.dueMu.Lock()
	w.mu.Lock()
	due := w.due[:min(len(w.due), mostLooks)]
	w.due = slices.Clone(w.due[len(due):])
	if w.inboxes > 0 {
		defer time.AfterFunc(tick, w.round)
	} else {
		w.ranAt, w.due = time.Time{}, nil
	}
	w.mu.Unlock()
	w.dueMu.Unlock()
	for _, in := range due {
		in.control(func(descriptor uintptr) {
			if in.watched = !in.waiting && !in.drained; in.watched {
				in.look(descriptor)
				w.add(in)
			}
		})
	}
}
