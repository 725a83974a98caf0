package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func awaitFileOff(c *rig.Cluster, name string) {
	c.Until("a file without "+name, 30*time.Minute, func() bool {
		c.Sleep(5 * time.Second)
		return !slices.Contains(c.Stores(forgedName), name)
	})
}

// Two copies have the forgery, as after a repair that nobody could confirm. The honest one is then drained.
func TestAForgeryNeverOutvotesTheLastHonestCopy(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
		content, record := forgeable(c, entry.Tier_TIER_HOT)
		forge(c, record, 0)
		forge(c, record, 1)
		c.Must(c.Operator().Drain(context.Background(), record.Copies[2].Store))
		awaitFileOff(c, record.Copies[2].Store)
		c.CutPower(record.Copies[2].Store)
		wantEveryRange(c, content)
	})
}

// So many stores are away for a while that repair needs the forger, and has nobody to compare it with. They come back whole.
func TestARepairThatNobodyCanConfirmLosesNoHonestCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	for tier, stores := range map[entry.Tier]int{entry.Tier_TIER_HOT: 5, entry.Tier_TIER_COLD: 12} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1, Stores: stores}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				forge(c, record, 0)
				away := record.Stores()[1:][:record.Code.FailuresTolerated()]
				for _, name := range away {
					c.CutPower(name)
				}
				c.Sleep(5 * time.Minute)
				for _, name := range away {
					c.Start(name)
				}
				c.Sleep(10 * time.Minute)
				wantEveryRange(c, content)
				for _, name := range away { // The file has its redundancy again.
					c.CutPower(name)
				}
				wantEveryRange(c, content)
			})
		})
	}
}

// repairUnconfirmed has as many of a slab's stores replaced as it tolerates, and returns those, which are still down.
func repairUnconfirmed(c *rig.Cluster, record *catalog.Slab) []string {
	away := record.Stores()[1:][:record.Code.FailuresTolerated()]
	for _, name := range away {
		c.CutPower(name)
	}
	c.Sleep(2 * time.Minute)
	now := recordOfLastSlab(c, forgedName)
	c.Check(now.Id == record.Id && len(now.Kept) == len(away), "after two minutes the slab is %v", now)
	return away
}

// The file is first read from the restored copy, and then repacked.
func TestOneHonestCopyThatReturnsUndoesAnUnconfirmedRepair(t *testing.T) {
	t.Parallel()
	for tier, stores := range map[entry.Tier]int{entry.Tier_TIER_HOT: 5, entry.Tier_TIER_COLD: 12} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1, Stores: stores}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				c.Must(c.Repacker.Pause(context.Background()))
				forge(c, record, 0)
				away := repairUnconfirmed(c, record)
				c.Start(away[len(away)-1])
				c.Sleep(2 * time.Minute)
				wantEveryRange(c, content)
				c.Must(c.Repacker.Resume(context.Background()))
				c.Until("a file in another slab", 10*time.Minute, func() bool {
					c.Sleep(5 * time.Second)
					return slabOf(c, forgedName) != record.Id
				})
				wantEveryRange(c, content)
			})
		})
	}
}

// The store that returns is the only one that can take the fragment of another, which stays away.
func TestAStoreThatKeepsAnHonestFragmentTakesNoOther(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1, Stores: 7}, func(c *rig.Cluster) {
		content, record := forgeable(c, entry.Tier_TIER_COLD)
		c.Must(c.Repacker.Pause(context.Background()))
		forge(c, record, 0)
		c.CutPower(record.Copies[1].Store)
		c.CutPower(record.Copies[2].Store)
		c.Sleep(2 * time.Minute)
		kept := recordOfLastSlab(c, forgedName).Kept
		c.Check(len(kept) == 1, "the slab keeps %v", kept)
		c.Start(kept[0].Store)
		c.Sleep(2 * time.Minute)
		wantEveryRange(c, content)
	})
}

func TestWithoutAForgerKeptCopiesGoSoonAfterTheirStoresReturn(t *testing.T) {
	t.Parallel()
	for tier, stores := range map[entry.Tier]int{entry.Tier_TIER_HOT: 5, entry.Tier_TIER_COLD: 12} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1, Stores: stores}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				away := repairUnconfirmed(c, record)
				for _, name := range away {
					c.Start(name)
				}
				c.Sleep(2 * time.Minute)
				for _, name := range away {
					found, err := store.Client{Network: c.As(c.Identity("meta-1"))}.Find(context.Background(), c.Meta.Roster().Node(name).Target(), []uint64{record.Id})
					c.Check(err == nil && len(found) == 0, "%s has %v: %v", name, found, err)
				}
				now := recordOfLastSlab(c, forgedName)
				c.Check(now.Id == record.Id && len(now.Kept) == 0, "the slab is %v", now)
				wantEveryRange(c, content)
			})
		})
	}
}

func TestAStoreThatFloodsTheOthersWithVerificationsHoldsUpNoRepair(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 4}, func(c *rig.Cluster) {
		_, record := forgeable(c, entry.Tier_TIER_HOT)
		ctx, cancel := c.Runtime.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		held := record.Copies[0]
		verifyAs := func(identity rpc.Identity) error {
			return store.Client{Network: c.As(identity)}.Verify(ctx, c.Meta.Roster().Node(held.Store).Target(), inventory.Shape(record, held))
		}
		for range 100 {
			c.Runtime.Go(func() { _ = verifyAs(c.Identity(record.Copies[1].Store)) })
		}
		c.Sleep(5 * time.Millisecond)
		for _, name := range []string{"meta-1", record.Copies[2].Store} {
			began := c.Runtime.Elapsed()
			err := verifyAs(c.Identity(name))
			took := c.Runtime.Elapsed() - began
			c.Check(err == nil && took < 100*time.Millisecond, "%s got %v after %v", name, err, took)
		}
	})
}
