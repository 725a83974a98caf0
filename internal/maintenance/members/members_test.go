package members_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func member(c *rig.Cluster, name string) members.Member {
	list, err := c.Operator().List(context.Background())
	c.Must(err)
	return list.Nodes[slices.IndexFunc(list.Nodes, func(m members.Member) bool { return m.Name == name })]
}

func drain(c *rig.Cluster, name string) {
	c.Must(c.Operator().Drain(context.Background(), name))
	c.Until("the drain", 5*time.Minute, func() bool { return member(c, name).State == members.Drained })
}

// fill writes files that get a slab each, and returns a check of them all.
func fill(c *rig.Cluster, files int) (check func()) {
	content := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	for i := range files {
		c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, content))
	}
	c.Sleep(time.Minute)
	return func() {
		for i := range files {
			c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", i)), content), "file %d has changed", i)
		}
	}
}

func TestAnEmptyStoreGetsItsShareAndThenNothingMoves(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5, Shards: 3}, func(c *rig.Cluster) {
		drain(c, "store-5")
		check, fetches := fill(c, 50), 0
		c.Check(member(c, "store-5").StoredBytes == 0, "a drained store was written to")
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, ok := request.(*store.FetchRequest); ok {
				fetches++
			}
		}
		c.Must(c.Operator().Undrain(context.Background(), "store-5"))
		c.Sleep(10 * time.Minute)
		for _, n := range c.Meta.Roster().WithRole(config.Store) {
			copies := member(c, n.Name).StoredBytes / (2 << 20)
			c.Check(copies >= 27 && copies <= 33, "%s has %d copies, and its share is 30", n.Name, copies)
		}
		settled := fetches
		c.Sleep(10 * time.Minute)
		t.Logf("%d copies moved, where 30 had to", settled)
		c.Check(settled <= 45 && fetches == settled, "%d copies moved, and then %d more", settled, fetches-settled)
		check()
	})
}

func TestADeadStoreIsRebuiltOnManyOthers(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12, Shards: 3}, func(c *rig.Cluster) {
		check, before := fill(c, 60), map[string]int64{}
		for _, n := range c.Meta.Roster().WithRole(config.Store) {
			before[n.Name] = member(c, n.Name).StoredBytes
		}
		err := c.Operator().Remove(context.Background(), "store-1")
		c.Check(errors.Is(err, members.ErrRefused), "a store with data was removed: %v", err)
		c.Processes["store-1"].Kill()
		drain(c, "store-1")
		c.Must(c.Operator().Remove(context.Background(), "store-1"))
		gainers := 0
		for _, n := range c.Meta.Roster().WithRole(config.Store) {
			if member(c, n.Name).StoredBytes > before[n.Name] {
				gainers++
			}
		}
		c.Check(gainers >= 5, "only %d stores took part", gainers)
		c.Until("health", time.Minute, func() bool { return c.Inspector.Status(context.Background()).Healthy })
		check()
	})
}

// createSlab records an open slab with a copy on store-4, whatever the roster says.
func createSlab(c *rig.Cluster) catalog.Outcome {
	session := lease.NewSession(c.Runtime, c.Meta, c.Config.ID)
	c.Runtime.Go(func() { session.Run(context.Background()) })
	c.Must(session.Ensure(context.Background(), 1))
	slab := &catalog.Slab{Writer: session.Holder(), Serial: session.OpenSerial(), Copies: []*catalog.Copy{{Store: "store-1"}, {Store: "store-2"}, {Store: "store-4"}}}
	result, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: slab}})
	c.Must(err)
	return result.Outcome
}

// What a writer with an old roster went on putting there would be lost with the store.
func TestNoSlabIsRecordedOnADrainedStore(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		drain(c, "store-4")
		c.Check(createSlab(c) == catalog.Outcome_OUTCOME_CONDITION_FAILED, "the slab was recorded")
		c.Must(c.Operator().Undrain(context.Background(), "store-4"))
		c.Until("the store's return", 5*time.Second, func() bool { return createSlab(c) == catalog.Outcome_OUTCOME_DONE })
		c.Must(c.Operator().Drain(context.Background(), "store-4"))
		c.Sleep(time.Minute)
		c.Check(member(c, "store-4").State == members.Draining, "a store with an open slab counts as drained")
	})
}

func TestADrainThatIsCalledOffAtOnceLeavesNoCordon(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		for pause := time.Duration(0); pause < time.Second; pause += 25 * time.Millisecond {
			c.Must(c.Operator().Drain(context.Background(), "store-4"))
			c.Sleep(pause)
			c.Must(c.Operator().Undrain(context.Background(), "store-4"))
			c.Sleep(3 * time.Second)
			c.Check(createSlab(c) == catalog.Outcome_OUTCOME_DONE, "the cordon outlasts a drain of %v", pause)
		}
	})
}

func TestALateAttemptAtADrainDoesNotUndoItsCallingOff(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		ctx, late := context.Background(), &roster.Command{}
		c.Overhear = func(from string, request, _ rpc.Message) {
			if proposal, ok := request.(*meta.ProposeRequest); ok && from == "gateway-1" && proposal.Group == roster.RootGroup {
				c.Must(late.UnmarshalVT(proposal.Command))
			}
		}
		c.Must(c.Operator().Drain(ctx, "store-4"))
		c.Overhear = nil
		c.Must(c.Operator().Undrain(ctx, "store-4"))
		current, err := c.Meta.ChangeRoster(ctx, late)
		c.Must(err)
		c.Check(late.GetDrain() == "store-4" && !current.Node("store-4").Draining(), "after a late %v, the store is draining", late)
	})
}

func TestADeadMetaNodesReplicasGoToASpare(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 5}, func(c *rig.Cluster) {
		check := fill(c, 6)
		c.Processes["meta-1"].Kill()
		c.Sleep(30 * time.Second)
		c.Check(member(c, "meta-1").Replicas > 0, "a node that might only be restarting lost its replicas")
		c.Until("the moves", 2*time.Minute, func() bool { return member(c, "meta-1").Replicas == 0 })
		c.Processes["meta-2"].Kill()
		check()
	})
}

// Five stores hold no stripe, and three copies take twice the room.
func TestADrainThatEndsTheStripesNeedsRoomForTheirCopies(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		ctx, check := context.Background(), fill(c, 12)
		c.Must(c.Buckets.SetRules(ctx, buckets.Call{Bucket: "default"}, []*entry.Rule{{ColdAfter: int64(time.Minute)}}))
		c.Until("the stripes", 20*time.Minute, func() bool {
			status := c.Inspector.Status(ctx)
			return status.Cold.StripedBytes == 24<<20 && status.StoredBytes < 40<<20
		})
		resize := func(bytes int64) {
			for _, n := range c.Meta.Roster().WithRole(config.Store) {
				c.Disks[n.Name].CapacityBytes = bytes
			}
		}
		resize(12 << 20)
		err := c.Operator().Drain(ctx, "store-6")
		c.Check(errors.Is(err, members.ErrRefused), "72 MiB of copies are to go into 60 MiB: %v", err)
		resize(100 << 20)
		drain(c, "store-6")
		check()
	})
}

// The attempts at lost slabs together take longer than the pause between scans.
func TestSlabsThatCannotBeRepairedHoldUpNoOthersMoves(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
		ctx := context.Background()
		fill(c, 30)
		all, err := c.Meta.Ask(ctx, 1, &catalog.Query{Kind: &catalog.Query_AllSlabs{AllSlabs: &catalog.Page{}}})
		c.Must(err)
		var lostOnSecond int64
		for _, record := range all.Slabs {
			if !slices.ContainsFunc(record.Copies, func(held *catalog.Copy) bool { return held.Store == "store-1" }) {
				continue
			}
			for _, held := range record.Copies {
				for range 100 {
					c.Disks[held.Store].Rot(slab.ID{Slab: record.Id, Copy: held.Id}.FileName())
				}
				if held.Store == "store-2" {
					lostOnSecond++
				}
			}
		}
		c.Processes["store-1"].Kill()
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, ok := request.(*store.FetchRequest); ok {
				task.Sleep(ctx, c.Processes["meta-1"], 2*time.Second) // As with slabs of full size.
			}
		}
		c.Sleep(2 * time.Minute)
		c.Check(member(c, "store-2").StoredBytes > (lostOnSecond+1)*2<<20, "there is nothing to move")
		c.Must(c.Operator().Drain(ctx, "store-2"))
		c.Until("the sound slabs to move", 5*time.Minute, func() bool {
			m := member(c, "store-2")
			return m.UncountedShards == 0 && m.CopiesLeft == lostOnSecond
		})
	})
}

func TestADrainedStoreStaysIfAnotherHasDiedMeanwhile(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		drain(c, "store-4")
		c.CutPower("store-1")
		c.Sleep(10 * time.Second)
		err := c.Operator().Remove(context.Background(), "store-4")
		c.Check(errors.Is(err, members.ErrRefused), "the last store that could make three was removed: %v", err)
		c.Must(c.Operator().Undrain(context.Background(), "store-4"))
		fill(c, 1)()
	})
}

func TestTheLastGatewayThatIsUpCannotBeRemoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 1, Replicas: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.AddGateway("gateway-2")
		c.Must(c.Operator().Drain(ctx, "gateway-1"))
		c.CutPower("gateway-2")
		c.Until("its death to be noticed", time.Minute, func() bool { return c.Meta.Roster().Node("gateway-2").Down })
		err := c.Operator().Remove(ctx, "gateway-1")
		c.Check(errors.Is(err, members.ErrRefused), "the removal of the only gateway that is up: %v", err)
		c.Must(c.Operator().Undrain(ctx, "gateway-1"))
		c.Must(c.Operator().Drain(ctx, "gateway-2"))
		c.Must(c.Operator().Remove(ctx, "gateway-2"))
	})
}

func TestAGatewayStaysIfTheOtherHasOnlyJustDied(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 1, Replicas: 1}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.AddGateway("gateway-2")
		c.Must(c.Operator().Drain(ctx, "gateway-1"))
		c.CutPower("gateway-2")
		err := c.Operator().Remove(ctx, "gateway-1")
		c.Check(errors.Is(err, members.ErrRefused), "the removal of the only gateway that runs: %v", err)
		c.Start("gateway-2")
		c.Until("the removal", time.Minute, func() bool { return c.Operator().Remove(ctx, "gateway-1") == nil })
	})
}
