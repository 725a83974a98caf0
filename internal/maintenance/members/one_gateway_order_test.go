package members_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// departInTurn returns the contexts of requests that have arrived 50 ms apart.
func departInTurn(c *rig.Cluster, count int) (requests []context.Context) {
	for range count {
		requests = append(requests, c.Departed())
		c.Sleep(50 * time.Millisecond)
	}
	return requests
}

// slowRoot delays the first gateway's commands to the root group, and the answers that have a roster.
func slowRoot(c *rig.Cluster, there, back time.Duration) {
	c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
		if request, ok := message.(*meta.ProposeRequest); ok && from == "gateway-1" && request.Group == roster.RootGroup {
			c.Sleep(there)
		} else if response, ok := message.(*meta.Response); ok && from == "gateway-1" && (response.Roster != nil || response.Rival != nil) {
			c.Sleep(back)
		}
		return ctx.Err()
	}
}

func drainThrough(ctx context.Context, c *rig.Cluster, gateway *meta.Client) error {
	_, _, err := gateway.ChangeRosterOnce(ctx, &roster.Command{
		Kind: &roster.Command_Drain{Drain: "store-4"}, Subject: "node store-4", Receipt: keyring.NewReceipt(ctx, c.Runtime, "drain", "", nil),
	})
	return err
}

func TestAbandonedCommandsKeepTheirOrderOverASlowLink(t *testing.T) {
	for _, link := range [][2]time.Duration{{300 * time.Millisecond, 0}, {0, 300 * time.Millisecond}} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
				slowRoot(c, link[0], link[1])
				operator, requests := c.Operator(), departInTurn(c, 4)
				c.Must(operator.Undrain(requests[0], "store-4"))
				c.Must(drainThrough(requests[1], c, c.Meta))
				c.Must(operator.Undrain(requests[3], "store-4"))
				err := drainThrough(requests[2], c, c.Meta)
				c.Check(errors.Is(err, meta.ErrSuperseded) && !c.Meta.Roster().Node("store-4").Draining(), "an earlier drain got %v", err)
			})
		})
	}
}

// The last command in the log is this gateway's own and an earlier one, but it must not hide the other gateway's.
func TestAnAbandonedCommandPassesNoOtherGatewaysBehindItsOwn(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		operator, other := c.Operator(), c.Operator()
		other.Meta = meta.NewClient(c.Runtime, c.Inspector.Stores.Network, c.Config.Cluster)
		other.Meta.Identify(1)
		awaited, abandoned := c.Awaited(), c.Abandoned()
		c.Must(other.Undrain(context.Background(), "store-4"))
		c.Must(operator.Undrain(awaited, "store-4"))
		err := drainThrough(abandoned, c, c.Meta)
		c.Check(errors.Is(err, meta.ErrSuperseded) && !c.Meta.Roster().Node("store-4").Draining(), "a late drain got %v", err)
	})
}
