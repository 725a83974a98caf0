package repack

import (
	"math"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
)

func TestRepacksKeepToTheUsersRateUnlessTheyAreLate(t *testing.T) {
	const megabyte = 1_000_000
	for name, c := range map[string]struct {
		usersRate int64
		repackers int
		overdue   time.Duration
		wantPace  float64
	}{
		"on time":          {200 * megabyte, 1, 0, 250 * megabyte},
		"one of two":       {200 * megabyte, 2, 0, 125 * megabyte},
		"late":             {200 * megabyte, 1, lateStep, 450 * megabyte},
		"beside a trickle": {1000, 1, 0, slowestPace},
		"far behind":       {200 * megabyte, 1, unthrottledAfter + time.Second, math.Inf(1)},
		"without users":    {0, 1, 0, math.Inf(1)},
	} {
		t.Run(name, func(t *testing.T) {
			throttle, now := newThrottle(task.System(), 2), time.Duration(0)
			for second := range int64(60) {
				now += time.Second
				throttle.observe(now, &meta.Backlog{Shard: 1, OverdueNanos: int64(c.overdue)}, c.repackers)
				throttle.observe(now, &meta.Backlog{Shard: 2, WrittenBytes: second * c.usersRate}, c.repackers)
			}
			for kind, delay := range map[string]func(time.Duration, uint32, int) time.Duration{"write": throttle.delay, "read": throttle.readDelay} {
				if wait := delay(now, 1, megabyte); wait != 0 {
					t.Errorf("the first %s waits for %v", kind, wait)
				}
				got, want := delay(now, 1, megabyte).Seconds(), megabyte/c.wantPace
				if math.Abs(got-want) > want/100 {
					t.Errorf("the second %s waits for %g s, not %g s", kind, got, want)
				}
			}
		})
	}
}
