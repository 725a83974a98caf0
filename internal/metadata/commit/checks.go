package commit

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A dated proposal leaves only once its check of the time has been answered. If it left sooner, the host would ask again for
// its shard alone, which takes a whole round trip more and holds up that shard's later entries.

const (
	// A check that has taken overdueTrips usual round trips, and longestRound besides, has probably been lost. Under a load the
	// next check's answer serves for it too. Otherwise its proposals leave, and the host asks until it is answered.
	overdueTrips = 4
	// The estimate of a round trip starts at shortestTrip. It ends at longestTrip, as after a silence many late answers come at once.
	shortestTrip, longestTrip = 500 * time.Microsecond, noticeLife / overdueTrips
)

// timeCheck is one question to the followers.
type timeCheck struct {
	groups []uint32
	// number and overdueAt are zero until it has been asked.
	number    uint64
	overdueAt time.Duration
	answered  bool
}

func (c *timeCheck) isAwaited(now time.Duration) bool {
	return c != nil && (c.overdueAt == 0 || !c.answered && now < c.overdueAt)
}

// checks are a leader's checks of the time. The mutex of their Rounds guards them.
type checks struct {
	// forming is the one that has not been asked yet, or nil. The alarm asks it, unless something does so sooner.
	forming *timeCheck
	alarm   alarm
	// trip is the median time of an answer, which waits for no disk.
	trip *task.Quantile
}

// join returns a check that will be asked after this call.
func (c *checks) join(groups ...uint32) *timeCheck {
	if c.forming == nil {
		c.forming = &timeCheck{}
	}
	for _, group := range groups {
		if at, found := slices.BinarySearch(c.forming.groups, group); !found {
			c.forming.groups = slices.Insert(c.forming.groups, at, group)
		}
	}
	return c.forming
}

// askBy has the forming check asked at that time, or sooner.
func (c *checks) askBy(at, now time.Duration) {
	if c.alarm.stop == nil || at < c.alarm.at {
		c.alarm.set(at, now)
	}
}

func (r *Rounds[R]) ask() {
	r.mu.Lock()
	r.askAndUnlock()
}

// askAndUnlock asks the forming check, if there is one.
func (r *Rounds[R]) askAndUnlock() {
	check, askedAt := r.checks.forming, r.rt.Elapsed()
	r.checks.forming = nil
	r.checks.alarm.clear()
	if r.mu.Unlock(); check == nil {
		return
	}
	number := r.config.CheckTime(check.groups, func() {
		r.checks.trip.Note(min(r.rt.Elapsed()-askedAt, longestTrip))
		r.mu.Lock()
		check.answered = true
		r.advanceAndUnlock()
	})
	r.mu.Lock()
	check.groups, check.number, check.overdueAt = nil, number, askedAt+longestRound+overdueTrips*r.checks.trip.Value()
	r.advanceAndUnlock()
}
