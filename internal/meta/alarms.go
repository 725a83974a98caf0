package meta

import (
	"container/list"
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/task"
)

// alarmTick is the time from the start of an attempt to its first probe, at the least.
const alarmTick = attemptTimeout - probeTime

// alarms start work in the background, unless it is called off in time. Nearly all
// attempts end long before their first probe, and so cost neither a goroutine nor a timer.
type alarms struct {
	mu      sync.Mutex
	pending list.List
	ticking bool
}

type alarm struct {
	at   time.Duration
	work func()
}

// set starts work up to an alarmTick before a time, which must be at least that far off.
func (a *alarms) set(rt task.Runtime, at time.Duration, work func()) (disarm func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.ticking {
		a.ticking = true
		rt.Go(func() {
			for task.Sleep(context.Background(), rt, alarmTick) && a.tick(rt) {
			}
		})
	}
	place := a.pending.PushBack(alarm{at, work})
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pending.Remove(place) // This does nothing if the work has started.
	}
}

// tick starts what is due before the next tick, and reports whether that is needed.
func (a *alarms) tick(rt task.Runtime) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for place, horizon := a.pending.Front(), rt.Elapsed()+alarmTick; place != nil; {
		next := place.Next()
		if due := place.Value.(alarm); due.at <= horizon {
			a.pending.Remove(place)
			rt.Go(due.work)
		}
		place = next
	}
	a.ticking = a.pending.Len() > 0
	return a.ticking
}
