package policy_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// keepBeating has a thief send a store's heartbeats with a false account, and serve only some calls.
func keepBeating(ctx context.Context, c *rig.Cluster, name string, alter func(*roster.Node), mux rpc.Mux) {
	thief, account := stealing(c, name), c.Meta.Roster().Node(name).CloneVT()
	alter(account)
	c.Impersonate(name, mux, name)
	c.Runtime.Go(func() {
		for ; ctx.Err() == nil; c.Sleep(200 * time.Millisecond) {
			_ = thief.beat(account) // It is refused in the end.
		}
	})
	c.Sleep(2 * time.Second)
}

// Beside one rack, every write would need a copy on it. Beside one or two, it would be the last store of a rack.
func TestAStoreGainsNothingByClaimingARackOfItsOwn(t *testing.T) {
	t.Parallel()
	for _, racks := range []int{1, 2} {
		t.Run(fmt.Sprint(racks), func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 6, Racks: racks}, func(c *rig.Cluster) {
				ctx, stop := context.WithCancel(context.Background())
				defer stop()
				_, name := writeSomething(c)
				keepBeating(ctx, c, name, func(n *roster.Node) { n.Rack = "its own" }, rpc.Mux{})
				for range 10 {
					c.Must(c.Append("default/more", []byte("bytes")))
					c.Sleep(time.Second)
				}
				c.Must(c.Operator().Drain(ctx, name))
				c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(ctx, name) == nil })
			})
		})
	}
}

// The thief takes on each repair, and says for ever that it is getting on with it.
func TestAStoreThatFeignsProgressIsSoonRemoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		c.PlantSlabs(80, "store-1", "store-2", "store-3") // Enough that chance sends some repair to the thief.
		var steps uint64
		keepBeating(ctx, c, "store-6", func(*roster.Node) {}, rpc.Mux{
			"store.Fetch": func(context.Context, []byte) (rpc.Message, error) {
				task.Sleep(ctx, c.Runtime, 2*time.Hour)
				return &store.Ack{}, nil
			},
			"store.Progress": func(context.Context, []byte) (rpc.Message, error) {
				steps++
				return &store.ProgressResponse{Steps: steps}, nil
			},
		})
		c.CutPower("store-1")
		c.Until("a repair on the thief", 10*time.Minute, func() bool { return steps > 10 })
		c.Must(c.Operator().Drain(ctx, "store-6"))
		c.Until("the removal", 5*time.Minute, func() bool { return c.Operator().Remove(ctx, "store-6") == nil })
		c.Must(c.Operator().Drain(ctx, "store-1"))
		c.Until("the repair", 5*time.Minute, func() bool { return c.Operator().Remove(ctx, "store-1") == nil })
	})
}
