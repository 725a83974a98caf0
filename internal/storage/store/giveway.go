package store

import (
	"sync/atomic"
	"time"
)

// A bound in bytes protects only a quick machine's writers: a small one is saturated by a fraction of it.
// So while writers keep a store busy, its fetches rest in proportion to the time that they work.
const (
	// A store is busy for busyFor, once it has taken busyAppends within busyWithin. Writers move from store to store.
	busyAppends, busyWithin, busyFor = 256, 10 * time.Second, time.Minute
	// With two fetches at once, restFactor leaves them a third of the time.
	restFactor  = 5
	longestRest = 500 * time.Millisecond
)

// traffic tells whether writers keep a store busy. Its times are elapsed ones.
type traffic struct {
	appends, countedFrom, busyUntil atomic.Int64
	// users counts what a hard disk reads and writes for them.
	users armUse
	// stagingUntil is shortly after its last staged write.
	stagingUntil atomic.Int64
	// repairedAt is when it last read or wrote for a repair or a move.
	repairedAt atomic.Int64
}

// usersShare leaves users all that they can have of a hard disk that stages appends, however few: each waits for its fsync.
func (t *traffic) usersShare(now time.Duration) float64 {
	if now < time.Duration(t.stagingUntil.Load()) {
		return 1
	}
	return t.users.share(now)
}

func (t *traffic) noteAppend(now time.Duration) {
	if t.appends.Add(1)%busyAppends == 0 && now-time.Duration(t.countedFrom.Swap(int64(now))) <= busyWithin {
		t.busyUntil.Store(int64(now + busyFor))
	}
}

// restAfter returns how long a fetch rests after a block. One that has no source to spare does not.
func (t *traffic) restAfter(began, now time.Duration, request *FetchRequest) time.Duration {
	if now >= time.Duration(t.busyUntil.Load()) || len(request.Sources) <= request.Code.Needed() {
		return 0
	}
	return min(restFactor*(now-began), longestRest)
}
