package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Each fsync of meta-1 takes four seconds. It soon leads nothing, and the other two are a sound quorum.
// The times are simulated, and so the same on every machine.
func TestAFollowerWithASlowDiskDelaysNoWrite(t *testing.T) {
	knownbug.Open(t, "slow-follower-blocks-writes")
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 6}, func(c *rig.Cluster) {
		// pauses appends to every shard for a minute, and counts the appends that take over half a second.
		pauses := func() (count int, worst time.Duration) {
			ctx, cancel := c.Runtime.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			waited := make([]time.Duration, c.Meta.Shards())
			task.Each(c.Runtime, len(waited), len(waited), func(i int) {
				name := c.NameIn(uint32(i + 1))
				task.Every(ctx, c.Runtime, 100*time.Millisecond, func() {
					began := c.Runtime.Elapsed()
					c.Must(c.Append(name, []byte("x")))
					if took := c.Runtime.Elapsed() - began; took > time.Second/2 {
						count, waited[i] = count+1, waited[i]+took
						worst = max(worst, waited[i])
					}
				})
			})
			return count, worst.Round(time.Second)
		}
		count, _ := pauses()
		c.Check(count == 0, "control: %d appends were slow without any fault", count)

		disk := c.Disks["meta-1"]
		disk.ShortestSync, disk.LongestSync = 4*time.Second, 4*time.Second
		total := 0
		for minute := 1; minute <= 6; minute++ {
			count, worst := pauses()
			t.Logf("minute %d: %d appends took over 0.5 s; one shard took no write for %v of the minute", minute, count, worst)
			if minute > 1 { // The first has the change of leader.
				total += count
			}
		}
		// That leaves room for meta-1 to be tried as a leader every two minutes.
		if total > 40 {
			t.Errorf("in the five minutes after meta-1 gave up the lead, writes paused %d times", total)
		}
	})
}
