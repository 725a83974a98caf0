package raftgroup_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/test/knownbug"
)

// A follower of a group with 48 MiB of state is emptied, while one client keeps
// writing. In the time of one snapshot the client writes under 1 % of that state, so
// the follower is far quicker than the load. The control is the same without the client.
func TestFollowerCatchesUpFromASnapshotUnderLoad(t *testing.T) {
	knownbug.Open(t, "snapshot-never-catches-up")
	const stateMiB, commandBytes = 48, 4 << 10
	for _, loaded := range []bool{false, true} {
		_, err := playSeed(1, 3, func(c *cluster) {
			leader := c.settle(c.nodes...)
			c.save(leader, 4*stateMiB, 256<<10)
			c.sleep(time.Second)
			follower := c.without(leader)[0]
			c.network.Conditions.ShortestDelay, c.network.Conditions.LongestDelay = 5*time.Millisecond, 10*time.Millisecond
			c.crash(follower)
			c.wipe(follower)
			c.start(follower)
			began := c.world.Elapsed()
			for follower.status().RecoveryState != raftgroup.Confirmed && follower.machines < 10 && c.world.Elapsed()-began < timeout {
				if !loaded {
					c.sleep(time.Millisecond)
					continue
				}
				for _, n := range c.without(follower) {
					if n.leads() {
						_, _ = c.propose(n, commandBytes)
					}
				}
				c.sleep(time.Millisecond)
			}
			t.Logf("loaded=%v: %d snapshots in %v; confirmed=%v", loaded, follower.machines, c.world.Elapsed()-began,
				follower.status().RecoveryState == raftgroup.Confirmed)
			c.check(follower.status().RecoveryState == raftgroup.Confirmed && follower.machines <= 2,
				"the follower has installed %d snapshots, and is still behind", follower.machines)
		})
		if err != nil {
			t.Fatalf("loaded=%v: %.200v", loaded, err)
		}
	}
}
