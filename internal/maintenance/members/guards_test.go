package members_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/rig"
)

// setZones has a letter for the zone of each meta node, and of each store. The other nodes stand in the zone a.
func setZones(c *rig.Cluster, metas, stores string) {
	racksIn := map[string][]string{}
	for role, letters := range map[string]string{"meta": metas, "store": stores} {
		for i, zone := range strings.Split(letters, "") {
			racksIn[zone] = append(racksIn[zone], fmt.Sprint(role, "-", i+1))
		}
	}
	for _, racks := range racksIn {
		slices.Sort(racks)
	}
	c.Must(c.Operator().SetZones(context.Background(), racksIn))
	awaitRedundancy(c)
}

func checkRefused(c *rig.Cluster, err error, why string) {
	c.Check(errors.Is(err, members.ErrRefused) && strings.Contains(err.Error(), why), "want a refusal with %q, got %v", why, err)
}

func TestAZoneThatIsAwayLiftsNoGuard(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		ctx := context.Background()
		setZones(c, "aabc", "aaabbc")
		cutZone(c, "b")
		c.Until("the zone to be away", time.Minute, func() bool { return len(c.Meta.Roster().AwayZones()) == 1 })
		checkRefused(c, c.Operator().Drain(ctx, "store-6"), "fewer than the three zones")
		checkRefused(c, c.Operator().Drain(ctx, "store-4"), "quarry zone lost b")
		checkRefused(c, c.Operator().Drain(ctx, "meta-3"), "quarry zone lost b")
		c.Must(c.Operator().GiveUpZone(ctx, "b"))
		for _, name := range []string{"store-4", "store-5", "meta-3"} {
			c.Must(c.Operator().Drain(ctx, name))
		}
	})
}

func TestFiveReplicasAreRefusedIfOneZoneWouldHaveThree(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		setZones(c, "aaabc", "aabbcc")
		checkRefused(c, c.Operator().SetReplicas(context.Background(), 5), "add a meta node in a smaller zone")
		setZones(c, "aabbc", "aabbcc")
		c.Must(c.Operator().SetReplicas(context.Background(), 5))
	})
}

// Either drain alone leaves three stores outside each zone.
func TestTwoDrainsAtOnceAreJudgedTogether(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		setZones(c, "abc", "aabbcc")
		errs := make([]error, 2)
		task.Each(c.Runtime, 2, 2, func(i int) { errs[i] = c.Operator().Drain(context.Background(), []string{"store-3", "store-5"}[i]) })
		c.Check(slices.Contains(errs, nil), "both were refused: %v", errs)
		checkRefused(c, errors.Join(errs...), "Writes would stop with the zone a")
	})
}
