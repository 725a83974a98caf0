package members_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/test/rig"
)

func TestTheStatusNamesStripesThatWouldBeLostWithARack(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6, Racks: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		fillCold(c, 2)
		c.Must(c.Repacker.Pause(ctx))
		c.AddStore("store-b", "rack-b")
		c.Sleep(3 * time.Minute)
		c.Check(c.Healthy(), "two racks promise nothing, but the problems are %v", c.Inspector.Status(ctx).Problems)
		c.AddStore("store-c", "rack-c")
		c.Sleep(3 * time.Minute)
		problems := c.Inspector.Status(ctx).Problems
		named := slices.ContainsFunc(problems, func(p inspect.Problem) bool { return strings.Contains(p.What, "lost with one rack") })
		c.Check(named, "the problems are %v", problems)
		c.Must(c.Repacker.Resume(ctx))
		c.Until("health", 10*time.Minute, c.Healthy)
		c.Check(len(c.Stores("default/0")) == 3, "the file is on %v", c.Stores("default/0"))
	})
}
