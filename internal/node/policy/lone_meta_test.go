package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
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
	knownbug.Open(t, "removed-meta-nodes-vouch-for-each-other")
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c, "meta-2", "meta-3")
		checkThatNoCommitIsBelieved(c)
	})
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
