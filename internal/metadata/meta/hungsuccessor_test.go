package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func TestALeaderThatLeavesGivesUpOnAHungSuccessor(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		for _, name := range []string{"meta-3", "meta-4"} {
			usual := c.Disks[name].LongestSync
			slowDown(c, name, 4*time.Second)
			_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{})
			c.Must(err)
			c.Sleep(4 * time.Second)
			slowDown(c, name, usual)
			c.Sleep(time.Second)
		}
		c.Must(c.Operator().Drain(context.Background(), "meta-1"))
		slowDown(c, "meta-2", 20*time.Minute)
		c.Until("the drain", 30*time.Second, func() bool { return !c.Meta.Roster().Groups[roster.RootGroup].Involves(1) })
	})
}
