package policy_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/test/rig"
)

// The thief keeps sending the store's heartbeats, and says how much it holds.
func TestAStolenStoreCannotVetoItsRemoval(t *testing.T) {
	for name, claimed := range map[string]int64{"control": 0, "a petabyte": 1 << 50, "an exabyte": 1 << 60} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
				writeSomething(c)
				thief, account := stealing(c, "store-1"), c.Meta.Roster().Node("store-1").CloneVT()
				c.Impersonate("store-1", rpc.Mux{"node.report": func(context.Context, []byte) (rpc.Message, error) {
					return &inspect.Report{Incarnation: account.Incarnation, StoredBytes: claimed}, nil
				}}, "store-1")
				var err error
				for range 600 {
					c.Must(thief.beat(account))
					if err = c.Operator().Drain(context.Background(), "store-1"); err == nil {
						err = c.Operator().Remove(context.Background(), "store-1")
					}
					if err == nil {
						break
					}
					c.Sleep(time.Second)
				}
				c.Check(err == nil, "after ten minutes of trying, the store is still a member: %v", err)
			})
		})
	}
}
