package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A store is out of reach when the meta nodes' folders are lost, and is back before the recovery. The gateway runs throughout.
func TestAfterARecoveryAGatewayHasTheRootGroupsRoster(t *testing.T) {
	knownbug.Open(t, "store-stays-down-after-recovery")
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away=", away), func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				c.Must(c.Append("default/old", []byte("old")))
				c.Sleep(5 * time.Second)
				backup := backUp(c, allMetas)
				c.Sleep(2 * time.Minute)
				if away {
					c.Processes["store-3"].Pause()
				}
				c.Sleep(20 * time.Second)
				restart(c, allMetas, backup)
				if away {
					c.Processes["store-3"].Resume()
				}
				c.Until("the status to say so", 20*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
				c.Must(c.Operator().AcceptLoss(ctx))
				c.Sleep(20 * time.Minute)
				if err := c.Append("default/new", []byte("new")); err != nil {
					t.Errorf("twenty minutes after the recovery, with every node up, a write gets: %v; problems: %q", err, status(c).Problems)
				}
				if c.Meta.Roster().Node("store-3").Down {
					t.Errorf("the gateway has store-3 as down, and meta-1 has it as down: %v; the status says %q",
						c.Assembled("meta-1").Meta.Roster().Node("store-3").Down, status(c).Problems)
				}
			})
		})
	}
}
