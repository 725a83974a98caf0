package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The roster names it before it has a replica, so that all which it has are still in place.
func TestAJoiningNodeAsksForAdmissionAsSoonAsItHasItsReplica(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
		for round := range 8 {
			c.Sleep(10*time.Second + time.Duration(round)*130*time.Millisecond)
			began := c.Runtime.Elapsed()
			move(c, 1, "meta-2", "meta-3", []string{"meta-1", "meta-4"}[round%2])
			for ; ; c.Sleep(50 * time.Millisecond) {
				current, err := c.Meta.RefreshRoster(context.Background())
				if c.Must(err); len(current.Groups[1].Joining) == 0 {
					break
				}
				c.Check(c.Runtime.Elapsed()-began < 2*time.Second, "it is not admitted")
			}
		}
	})
}
