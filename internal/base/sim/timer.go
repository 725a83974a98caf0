package sim

import (
	"container/heap"
	"time"
)

// timer is something that happens at a point in true time.
type timer struct {
	due      time.Duration
	sequence uint64
	place    int // Position in the heap plus one; zero if not set.
	fire     func()
}

// timers is a heap, earliest first. Equal times fire in the order of setting.
type timers struct {
	set      []*timer
	sequence uint64
}

func (h *timers) Len() int { return len(h.set) }

func (h *timers) Less(i, j int) bool {
	a, b := h.set[i], h.set[j]
	return a.due < b.due || a.due == b.due && a.sequence < b.sequence
}

func (h *timers) Swap(i, j int) {
	h.set[i], h.set[j] = h.set[j], h.set[i]
	h.set[i].place, h.set[j].place = i+1, j+1
}

func (h *timers) Push(value any) {
	t := value.(*timer)
	h.set = append(h.set, t)
	t.place = len(h.set)
}

func (h *timers) Pop() any {
	t := h.set[len(h.set)-1]
	h.set, t.place = h.set[:len(h.set)-1], 0
	return t
}

// After calls fire, which must not wait, once the delay has passed.
func (w *World) After(delay time.Duration, fire func()) { w.setTimer(&timer{fire: fire}, delay) }

func (w *World) setTimer(t *timer, delay time.Duration) {
	w.timers.sequence++
	t.due, t.sequence = w.now+max(delay, 0), w.timers.sequence
	if t.due < w.now {
		return // Beyond the end of time.
	}
	heap.Push(&w.timers, t)
}

func (w *World) clearTimer(t *timer) {
	if t.place != 0 {
		heap.Remove(&w.timers, t.place-1)
	}
}

func (w *World) fireNextTimer() bool {
	if w.timers.Len() == 0 {
		return false
	}
	t := heap.Pop(&w.timers).(*timer)
	w.now = t.due
	t.fire()
	return true
}
