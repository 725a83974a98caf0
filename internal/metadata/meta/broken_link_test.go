package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A gateway shares its machine with a follower, and neither reaches the leader. The other follower does.
func TestADetourPassesOverAFollowerThatCannotForward(t *testing.T) {
	knownbug.Open(t, "detour-keeps-to-a-follower-that-cannot-forward")
	t.Parallel()
	for i := range 2 {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			const name = "default/log"
			c.Must(c.Append(name, []byte{1}))
			c.Sleep(10 * time.Second)
			leader, first, second := leaderAndFollowers(c)
			follower := []string{first, second}[i]
			c.Cut("gateway-1", leader)
			c.Cut(follower, leader)
			end := c.Runtime.Elapsed() + 40*time.Second
			for err := c.Append(name, []byte{1}); err != nil; err = c.Append(name, []byte{1}) {
				c.Check(c.Runtime.Elapsed() < end, "no append for 40 s while the gateway and %s cannot reach %s: %v", follower, leader, err)
				c.Sleep(200 * time.Millisecond)
			}
		})
	}
}
