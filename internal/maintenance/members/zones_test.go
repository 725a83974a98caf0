package members_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

// inZones deals the nodes, each in a rack of its own, to zones after there is data: six cold files and six hot ones.
func inZones(c *rig.Cluster, zones int) (check func()) {
	ctx, check := context.Background(), fill(c, 12)
	for i := range 6 {
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: fmt.Sprint("default/", i), Tier: entry.Tier_TIER_COLD})
		c.Must(err)
		c.Sleep(20 * time.Second)
	}
	c.Until("the stripes", 5*time.Minute, func() bool { return stripedBytes(c) == 6<<21 })
	racksIn := map[string][]string{}
	for _, n := range c.Meta.Roster().Nodes {
		var number int
		_, err := fmt.Sscanf(n.Name, n.Role+"-%d", &number)
		c.Must(err)
		zone := string(rune('a' + (number-1)%zones))
		racksIn[zone] = append(racksIn[zone], n.Rack)
	}
	c.Must(c.Operator().SetZones(ctx, racksIn))
	// The slabs may suit the zones by chance. But the status must never say so before they do.
	c.Until("the status to be content", 10*time.Minute, func() bool { return zoneStatus(c).Redundant })
	for i := range 12 {
		name := fmt.Sprint("default/", i)
		c.Check(fullestZone(c, name) <= max(len(c.Stores(name))/3, 2), "the status is content, but %s is on %v", name, c.Stores(name))
	}
	awaitRedundancy(c)
	c.Sleep(2 * time.Minute) // The copies that the stripes have replaced go.
	return check
}

func zoneStatus(c *rig.Cluster) *client.ZonesStatus {
	return c.Inspector.Status(context.Background()).Zones
}

func awaitRedundancy(c *rig.Cluster) {
	c.Until("the zones' redundancy", 10*time.Minute, func() bool { return c.Healthy() && zoneStatus(c).Redundant })
}

func fullestZone(c *rig.Cluster, name string) int {
	return domain.Fullest(c.Meta.Roster().PathsOf(c.Stores(name)))[domain.Zone]
}

// cutZone returns the stores and meta nodes whose power it has cut.
func cutZone(c *rig.Cluster, zone string) (names []string) {
	for _, n := range c.Meta.Roster().Nodes {
		if n.Zone == zone && (n.Role == "store" || n.Role == "meta") {
			c.CutPower(n.Name)
			names = append(names, n.Name)
		}
	}
	return names
}

func storedOutside(c *rig.Cluster, zone string) (bytes int64) {
	for _, z := range zoneStatus(c).Zones {
		if z.Name != zone {
			bytes += z.StoredBytes
		}
	}
	return bytes
}

func upStores(c *rig.Cluster, name string) []string {
	return slices.DeleteFunc(c.Stores(name), func(store string) bool { return !c.Meta.Roster().Node(store).Serving() })
}

func TestARunningClusterTakesZonesAndThenOutlivesEach(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 6, Replicas: 3, Shards: 3}, func(c *rig.Cluster) {
		check := inZones(c, 3)
		for _, zone := range []string{"a", "b", "c"} {
			away := cutZone(c, zone)
			c.Sleep(10 * time.Second)
			check()
			c.Must(c.Append("default/log", []byte(zone)))
			for _, name := range away {
				c.Start(name)
			}
			awaitRedundancy(c)
		}
		c.Check(string(c.Read("default/log")) == "abc", "the log has %q", c.Read("default/log"))
	})
}

func TestAZoneThatIsAwayIsWaitedFor(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		ctx, check := context.Background(), inZones(c, 3)
		c.Check(errors.Is(c.Operator().GiveUpZone(ctx, "b"), members.ErrRefused), "a zone that is up was given up")
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/doomed", 0, c.Read("default/0")))
		c.Sleep(time.Minute)
		before, away := storedOutside(c, "b"), cutZone(c, "b")
		c.Sleep(12 * time.Minute)
		check()
		status := c.Inspector.Status(ctx)
		c.Check(storedOutside(c, "b") == before, "the other zones went from %d to %d bytes", before, storedOutside(c, "b"))
		c.Check(strings.Contains(status.Problems[0].What, "zone b is away") && status.EndangeredSlabs > 7 && !status.Zones.Redundant, "the status is %+v", status)

		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/meanwhile", 0, c.Read("default/0")))
		c.Check(len(upStores(c, "default/meanwhile")) == 3 && fullestZone(c, "default/meanwhile") == 2, "a write went to %v", c.Stores("default/meanwhile"))

		c.Must(c.Write(catalog.Verb_VERB_DELETE, "default/doomed", 0, nil))
		c.Until("the space of what was deleted", 5*time.Minute, func() bool { return storedOutside(c, "b") < before+3<<20 })

		// Its machines come back one by one, and the first must not end the wait for the others.
		for _, name := range away {
			c.Start(name)
			c.Sleep(15 * time.Second)
		}
		awaitRedundancy(c)
		c.Until("the copies to move apart", 5*time.Minute, func() bool { return fullestZone(c, "default/meanwhile") == 1 })
		c.Check(stripedBytes(c) == 6<<21, "the stripes were rewritten")
		check()
	})
}

func TestAZoneThatIsPartlyBackIsStillWaitedFor(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 15, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		check, away := inZones(c, 3), cutZone(c, "b")
		layout := func() (stores []string) {
			for i := range 12 {
				stores = append(stores, c.Stores(fmt.Sprint("default/", i))...)
			}
			return stores
		}
		c.Sleep(time.Minute)
		before := layout()
		for _, name := range away[:3] { // Its meta node, and two stores of five.
			c.Start(name)
		}
		c.Sleep(8 * time.Minute)
		c.Check(slices.Equal(layout(), before), "the files went from %v to %v", before, layout())
		what := c.Inspector.Status(context.Background()).Problems[0].What
		c.Check(strings.Contains(what, "zone b is away: too few"), "the status says %q", what)

		c.Start(away[3])
		c.Until("the repair of the last two", 5*time.Minute, func() bool { return !slices.Contains(layout(), away[4]) && !slices.Contains(layout(), away[5]) })
		c.Check(len(upStores(c, "default/0")) == 9, "a stripe is on %v", c.Stores("default/0"))
		check()
	})
}

func TestAFurtherLossIsRepairedWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	// Of five zones none has over two fragments, so a stripe has one to spare.
	for zones, name := range map[int]string{3: "default/7", 5: "default/0"} {
		rig.Play(t, rig.Shape{Stores: 15, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			check := inZones(c, zones)
			cutZone(c, c.Meta.Roster().Node(c.Stores(name)[0]).Zone)
			c.Sleep(3 * time.Minute)
			had, content := upStores(c, name), c.Read(name)
			c.CutPower(had[0])
			c.Until("the copy to be replaced", 3*time.Minute, func() bool { return !slices.Contains(c.Stores(name), had[0]) })
			c.Check(len(upStores(c, name)) == len(had) && slices.Equal(c.Read(name), content), "the file is on %v", c.Stores(name))
			c.Start(had[0])
			c.Sleep(time.Minute)
			check()
		})
	}
}

func TestASlabIsNotLeftOnOneCopyByAZone(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		inZones(c, 3)
		c.PlantSlabs(1, "store-1", "store-2", "store-5")
		cutZone(c, "b")
		c.Sleep(3 * time.Minute)
		c.Must(c.Inspector.EachPage(context.Background(), 1, func(slabs []*catalog.Slab) error {
			for _, slab := range slabs {
				up := slices.DeleteFunc(slab.Stores(), func(store string) bool { return c.Meta.Roster().Node(store).Down })
				c.Check(len(up) >= 2, "a slab is left on %v", up)
			}
			return nil
		}))
	})
}

func TestALostZoneIsRebuiltInTheOthersAndMayStillReturn(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 15, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		check, away := inZones(c, 3), cutZone(c, "b")
		c.Sleep(2 * time.Minute)
		c.Must(c.Operator().GiveUpZone(context.Background(), "b"))
		c.Until("the repairs", 10*time.Minute, func() bool {
			return len(upStores(c, "default/0")) == 9 && c.Inspector.Status(context.Background()).EndangeredSlabs == 0
		})
		c.Check(stripedBytes(c) == 6<<21 && zoneStatus(c).Zones[1].State == client.ZoneLost && !zoneStatus(c).Redundant, "the zones are %+v", zoneStatus(c))
		check()
		for _, name := range away {
			c.Start(name)
		}
		c.Until("the zone", time.Minute, func() bool { return !slices.ContainsFunc(c.Meta.Roster().Nodes, (*roster.Node).GetGivenUp) })
		awaitRedundancy(c)
		c.Check(fullestZone(c, "default/0") == 3, "a stripe is on %v", c.Stores("default/0"))
		check()
	})
}

func TestALostZoneCountsAgainOnlyWithEnoughOfItsStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 15, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		check, away := inZones(c, 3), cutZone(c, "b")
		c.Sleep(time.Minute)
		c.Must(c.Operator().GiveUpZone(context.Background(), "b"))
		for i, name := range away {
			c.Start(name)
			for range 12 {
				c.Sleep(10 * time.Second)
				c.Check(stripedBytes(c) == 6<<21 && len(c.Stores("default/0")) == 9, "with %v back, a cold file is on %v", away[:i+1], c.Stores("default/0"))
			}
			const metaNodeAndTwoStores = 3
			c.Check(zoneStatus(c).Zones[1].State == client.ZoneLost == (i < metaNodeAndTwoStores), "with %v back, the zones are %+v", away[:i+1], zoneStatus(c))
		}
		awaitRedundancy(c)
		c.Check(fullestZone(c, "default/0") == 3, "a stripe is on %v", c.Stores("default/0"))
		check()
	})
}

// The stripe is still open when the zone goes, so it cannot be sealed.
func TestADrainEndsWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		ctx, check := context.Background(), inZones(c, 3)
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: "default/6", Tier: entry.Tier_TIER_COLD})
		c.Must(err)
		c.Until("the stripe", 5*time.Minute, func() bool { return len(c.Stores("default/6")) == 9 })
		cutZone(c, "b")
		c.Sleep(2 * time.Minute)
		leaving := upStores(c, "default/6")[0]
		c.Must(c.Operator().Drain(ctx, leaving))
		c.Until("the drain", 10*time.Minute, func() bool { return member(c, leaving).State == client.Drained })
		c.CutPower(leaving)
		c.Check(len(upStores(c, "default/6")) == 6, "the file is on %v", c.Stores("default/6"))
		check()
	})
}

// Rot is at its most dangerous then, and no slab has all its stores.
func TestTheScrubGoesOnWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		inZones(c, 3)
		last := c.PlantSlabs(100, "store-1", "store-2", "store-3")[99]
		cutZone(c, "b")
		c.Sleep(3 * time.Minute)
		rotten := slab.ID{Slab: last.Id, Copy: last.Copies[0].Id}.FileName()
		c.Check(c.Disks["store-1"].Rot(rotten), "nothing was there to rot")
		c.Until("the rotten copy to go", 10*time.Minute, func() bool { return !slices.Contains(c.Disks["store-1"].Names(), rotten) })
	})
}
