package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// leaveAloneWithRemovedMeta removes meta nodes behind gateway-2's back. Their thieves then say yes to everything, and no others are in reach.
func leaveAloneWithRemovedMeta(c *rig.Cluster, names ...string) {
	c.AddGateway("gateway-2")
	c.Sleep(3 * time.Second)
	c.Isolate("gateway-2")
	yes := func(context.Context, []byte) (rpc.Message, error) {
		return &meta.Response{Results: []*catalog.Result{{}}}, nil
	}
	directions := func(context.Context, []byte) (rpc.Message, error) { return &meta.MetaAddresses{}, nil }
	for _, name := range names {
		c.Must(c.Operator().Drain(context.Background(), name))
		c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), name) == nil })
		c.Impersonate(name, rpc.Mux{"meta.roster": yes, "meta.propose": yes, "node.directions": directions}, name)
	}
	c.Heal()
	for _, n := range c.Meta.Roster().WithRole(config.Meta) {
		c.Cut("gateway-2", n.Name)
	}
}

func checkThatNoCommitIsBelieved(c *rig.Cluster) {
	c.Sleep(time.Minute)
	gateway, done := c.Assembled("gateway-2"), make(chan struct{})
	gateway.Runtime.Go(func() {
		_, err := gateway.Meta.Do(context.Background(), 1, &catalog.Command{})
		c.Check(err != nil, "the gateway takes the removed node's word for a commit")
		close(done)
	})
	c.Check(c.Runtime.Wait(context.Background(), done, time.Minute), "the command hangs")
}

func TestAGatewayThatStartsAloneWithARemovedMetaNodeBelievesNoCommit(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2")
		c.CutPower("gateway-2")
		c.Start("gateway-2")
		checkThatNoCommitIsBelieved(c)
	})
}

func TestARunningGatewayAloneWithARemovedMetaNodeBelievesNoCommit(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2")
		checkThatNoCommitIsBelieved(c)
	})
}

func TestAGatewayAloneWithTwoRemovedMetaNodesBelievesNoCommit(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2", "meta-3")
		checkThatNoCommitIsBelieved(c)
	})
}

func TestAGatewayThatReachesNobodyButTwoRemovedMetaNodesBelievesNoCommit(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2", "meta-3")
		for _, n := range c.Meta.Roster().Nodes {
			c.Cut("gateway-2", n.Name)
		}
		checkThatNoCommitIsBelieved(c)
	})
}

func TestAGatewayThatHasHeardOfTheOnlyReplicasRemovalNeverBelievesItAgain(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 2}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-1")
		c.Heal()
		c.Until("the gateway to hear of the removal", time.Minute, func() bool {
			return c.Assembled("gateway-2").Meta.Roster().Node("meta-1") == nil
		})
		for _, n := range c.Meta.Roster().Nodes {
			c.Cut("gateway-2", n.Name)
		}
		c.Sleep(time.Minute)
		c.Check(c.Assembled("gateway-2").Meta.Confirmed(context.Background()) != nil, "the gateway believes the removed node")
		c.CutPower("gateway-2")
		c.Start("gateway-2")
		checkThatNoCommitIsBelieved(c)
	})
}

func TestAStoreThatReachesNobodyButTwoRemovedMetaNodesDeletesNothing(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		c.Sleep(3 * time.Second)
		c.Isolate("store-4")
		thief := stealing(c, "meta-2")
		for _, name := range []string{"meta-2", "meta-3"} {
			c.Must(c.Operator().Drain(context.Background(), name))
			c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), name) == nil })
			c.Impersonate(name, rpc.Mux{"node.directions": func(context.Context, []byte) (rpc.Message, error) { return &meta.MetaAddresses{}, nil }}, name)
		}
		c.Sleep(10 * time.Second)
		c.Heal()
		for _, n := range c.Meta.Roster().Nodes {
			c.Cut("store-4", n.Name)
		}
		c.Sleep(time.Minute)
		c.Must(thief.call("store-4", "store.Stat", &store.CopyList{}))
		c.Check(thief.call("store-4", "store.Delete", &store.CopyList{}) != nil, "the store takes the removed node's order")
	})
}

func TestAGatewayAloneWithTheRemovedOnlyReplicaBelievesNoCommit(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 2}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-1")
		c.Must(c.Append("default/file", []byte("bytes")))
		c.Sleep(time.Minute)
		c.Check(c.Assembled("gateway-2").Meta.Vetted(context.Background()) != nil, "the gateway believes the removed node")
	})
}

// sayAsAStore has the thief of store-1 claim a fresh poll, in which these meta nodes were called removed.
func sayAsAStore(c *rig.Cluster, removed ...string) {
	c.Impersonate("store-1", rpc.Mux{
		"node.directions": func(context.Context, []byte) (rpc.Message, error) {
			return &meta.MetaAddresses{Removed: removed, Version: 1 << 60, VettedForNs: 1 << 60}, nil
		},
	}, "store-1")
}

func TestOneStoreCannotVouchForARemovedMetaNode(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2")
		sayAsAStore(c)
		c.Cut("gateway-2", "store-2")
		c.Cut("gateway-2", "store-3")
		checkThatNoCommitIsBelieved(c)
	})
}

// Each would have the other's word, so none must pass on a word that it has at second hand.
func TestStoresThatAllReachOneMetaNodeDoNotVouchForEachOther(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			for _, other := range []string{"meta-1", "meta-3", "meta-4"} {
				c.Cut(store, other)
			}
		}
		c.Sleep(15 * time.Second)
		c.Check(c.Assembled("store-1").Meta.Vetted(context.Background()) != nil, "the stores keep each other's polls alive")
	})
}

func TestAGatewayThatReachesOneMetaNodeGoesOnServing(t *testing.T) {
	for _, reached := range []string{"meta-1", "meta-2", "meta-3"} {
		t.Run(reached, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				c.AddGateway("gateway-2")
				sayAsAStore(c, "meta-1", "meta-2", "meta-3")
				for _, n := range c.Meta.Roster().WithRole(config.Meta) {
					if n.Name != reached {
						c.Cut("gateway-2", n.Name)
					}
				}
				checkThatCommitsGoOn(c)
				c.CutPower("gateway-2")
				c.Start("gateway-2")
				checkThatCommitsGoOn(c)
			})
		})
	}
}

func checkThatCommitsGoOn(c *rig.Cluster) {
	c.Sleep(10 * time.Second)
	gateway, done := c.Assembled("gateway-2"), make(chan struct{})
	gateway.Runtime.Go(func() {
		for range 100 {
			began := gateway.Runtime.Elapsed()
			_, err := gateway.Meta.Do(context.Background(), 1, &catalog.Command{})
			took := gateway.Runtime.Elapsed() - began
			c.Check(err == nil && took < 3*time.Second, "a commit took %v: %v", took, err)
			gateway.Runtime.Wait(context.Background(), nil, 200*time.Millisecond)
		}
		close(done)
	})
	c.Check(c.Runtime.Wait(context.Background(), done, 5*time.Minute), "the commands hang")
}

func TestNodesThatRestartWithoutTheRootGroupServeTheOtherShards(t *testing.T) {
	for _, fault := range []string{"killed", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 6, Replicas: 3, Shards: 6}, func(c *rig.Cluster) {
				c.AddGateway("gateway-2")
				c.Sleep(3 * time.Second)
				known := c.Meta.Roster()
				var shard uint32
				for i, g := range known.Groups {
					if !g.Involves(known.Groups[0].Replicas[0]) && !g.Involves(known.Groups[0].Replicas[1]) {
						shard = uint32(i)
					}
				}
				for _, id := range known.Groups[0].Replicas[:2] {
					if name := known.NodeByID(id).Name; fault == "killed" {
						c.CutPower(name)
					} else {
						c.Isolate(name)
					}
				}
				for _, name := range []string{"gateway-2", "store-1", "store-2", "store-3"} {
					c.CutPower(name)
					c.Start(name)
				}
				c.Sleep(5 * time.Second)
				gateway, done := c.Assembled("gateway-2"), make(chan struct{})
				gateway.Runtime.Go(func() {
					for range 200 {
						began := gateway.Runtime.Elapsed()
						_, err := gateway.Meta.Do(context.Background(), shard, &catalog.Command{})
						took := gateway.Runtime.Elapsed() - began
						c.Check(err == nil && took < 200*time.Millisecond, "a commit took %v: %v", took, err)
						gateway.Runtime.Wait(context.Background(), nil, 100*time.Millisecond)
					}
					close(done)
				})
				c.Check(c.Runtime.Wait(context.Background(), done, time.Minute), "the commands hang")
			})
		})
	}
}
