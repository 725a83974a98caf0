package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// leaveAloneWithRemovedMeta removes meta-2 behind gateway-2's back. Its thief then says yes to everything, and is the only meta node in reach.
func leaveAloneWithRemovedMeta(c *rig.Cluster) {
	c.AddGateway("gateway-2")
	c.Sleep(3 * time.Second)
	c.Isolate("gateway-2")
	c.Must(c.Operator().Drain(context.Background(), "meta-2"))
	c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), "meta-2") == nil })
	yes := func(context.Context, []byte) (rpc.Message, error) {
		return &meta.Response{Results: []*catalog.Result{{}}}, nil
	}
	directions := func(context.Context, []byte) (rpc.Message, error) { return &meta.MetaAddresses{}, nil }
	c.Impersonate("meta-2", rpc.Mux{"meta.roster": yes, "meta.propose": yes, "node.directions": directions}, "meta-2")
	c.Heal()
	for _, name := range []string{"meta-1", "meta-3", "meta-4"} {
		c.Cut("gateway-2", name)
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
		leaveAloneWithRemovedMeta(c)
		c.CutPower("gateway-2")
		c.Start("gateway-2")
		checkThatNoCommitIsBelieved(c)
	})
}

func TestARunningGatewayAloneWithARemovedMetaNodeBelievesNoCommit(t *testing.T) {
	knownbug.Open(t, "alone-with-a-removed-meta-node")
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		leaveAloneWithRemovedMeta(c)
		checkThatNoCommitIsBelieved(c)
	})
}

// The second shard's replicas are not the root group's.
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
