package raftgroup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A machine that stutters, because its hypervisor, its swap or a neighbour stops it for some milliseconds at a time, answers
// every heartbeat in time. As a leader it is the p99 of all its groups, and it may be the only leader that its clients know.
// So a busy host measures how late a short timer wakes it, and its answers carry that. Followers measure it as leaders do,
// so a leader is compared with its group's median voter: where all machines are busy alike, none stands out.
const (
	// A host watches for stalls while it makes watchedWrites group commits a second. An idle one must stay asleep.
	watchedWrites = 50
	// The timer runs for watchPause. Up to shortestStall more is the scheduler's and the garbage collector's due.
	watchPause, shortestStall = 10 * time.Millisecond, 8 * time.Millisecond
	// stallWindow is how long a stall counts.
	stallWindow = 4 * time.Second
	// A host stutters if it has lost leastLoss in that time, and stutterFactor times as much as the median voter.
	leastLoss, stutterFactor = 60 * time.Millisecond, 3
	// What a host tells of its loss fades by one part in lossFade at each tick. So it does not seem sound between two stalls.
	lossFade = 64

	// A host lacks CPU if one wait for a thread in starvedOdds was long in the last second.
	starvedOdds = 10

	ticksPerSecond = int64(time.Second / tickInterval)
)

// stalls are the times at which a host has stood still.
type stalls struct {
	// writes counts the group commits of the present second, and lastWrites those of the one before.
	writes, lastWrites atomic.Int64
	watching           atomic.Bool
	// lost is the time lost within the stallWindow, and told is the most of that lately.
	lost, told atomic.Int64
	// lacksCPU goes by the waits for a thread since these counts.
	lacksCPU         atomic.Bool
	waits, longWaits uint64

	mu     sync.Mutex
	recent []stall
}

type stall struct{ endedAt, lasted time.Duration }

// tickStalls adds the stalls up. The longest is left out, as one hiccup says nothing about the next.
func (h *Host) tickStalls() {
	s, now := &h.stalls, h.rt.Elapsed()
	if h.ticks.Load()%ticksPerSecond == 0 {
		waits, longWaits := h.rt.ThreadWaits()
		s.lacksCPU.Store((longWaits-s.longWaits)*starvedOdds > waits-s.waits)
		s.waits, s.longWaits = waits, longWaits
		s.lastWrites.Store(s.writes.Swap(0))
		if busy := s.lastWrites.Load() >= watchedWrites; !s.watching.Swap(busy) && busy {
			h.spawn(h.watchForStalls)
		}
	}
	if h.awaitsRelief() && h.LacksCPU() {
		s.forget()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = slices.DeleteFunc(s.recent, func(one stall) bool { return now-one.endedAt > stallWindow })
	var all, longest time.Duration
	for _, one := range s.recent {
		all, longest = all+one.lasted, max(longest, one.lasted)
	}
	told := s.told.Load()
	s.lost.Store(int64(all - longest))
	s.told.Store(max(int64(all-longest), told-(told+lossFade-1)/lossFade))
}

// LacksCPU reports whether the host's goroutines have had to wait for threads in the last second.
func (h *Host) LacksCPU() bool { return h.stalls.lacksCPU.Load() }

func (h *Host) watchForStalls(ctx context.Context) {
	s := &h.stalls
	for last := h.rt.Elapsed(); s.watching.Load() && task.Sleep(ctx, h.rt, watchPause); {
		now := h.rt.Elapsed()
		if late := now - last - watchPause; late > shortestStall {
			s.mu.Lock()
			s.recent = append(s.recent, stall{now, late})
			s.mu.Unlock()
		}
		last = now
	}
}

func (s *stalls) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = nil
	s.lost.Store(0)
	s.told.Store(0)
}

// steadyBound returns the most that a member may have lost without counting as a stutterer.
func (l *leadership) steadyBound() time.Duration {
	return max(leastLoss, stutterFactor*l.medianVoter(func(f *follower) time.Duration { return f.lost }))
}

// stutters reports whether a leader's machine stands still much more than a quorum's.
func (g *group) stutters() bool {
	g.lead.own().lost = time.Duration(g.host.stalls.told.Load())
	lost := time.Duration(g.host.stalls.lost.Load())
	return lost > leastLoss && lost > g.lead.steadyBound()
}
