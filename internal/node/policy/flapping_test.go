package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// Each heartbeat tells of a restart, so each changes the roster and has repair look at the stores anew.
func TestAStoreThatKeepsChangingItsAccountStopsNothingAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		_, name := writeSomething(c)
		thief, account := stealing(c, name), c.Meta.Roster().Node(name).CloneVT()
		c.CutPower(name)
		c.Runtime.Go(func() {
			for ; ctx.Err() == nil; c.Sleep(20 * time.Millisecond) {
				account.Incarnation++
				account.Disk, account.Emptied = roster.Disk(account.Incarnation%4), account.Incarnation%3 == 0
				account.SlabLimitBytes = int64(account.Incarnation%3) - 1
				_ = thief.beat(account) // It is refused in the end.
			}
		})
		for range 10 {
			c.Must(c.Append("default/more", []byte("bytes")))
			c.Sleep(time.Second)
		}
		c.Until("the removal", 5*time.Minute, func() bool {
			return c.Operator().Drain(ctx, name) == nil && c.Operator().Remove(ctx, name) == nil
		})
		c.Check(string(c.Read("default/secret")) == "a user's bytes", "the file is damaged")
	})
}
