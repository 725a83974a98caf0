package members_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func TestALateCommandUndoesNothingAfterTheClocksWereSetBack(t *testing.T) {
	for _, name := range []string{"drain", "pause", "rules"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4, Shards: 2}, func(c *rig.Cluster) {
				now, command := context.Background(), reversibleCommands(c)[name]
				for i := range 3 {
					c.Processes[fmt.Sprint("meta-", i+1)].SetSkew(-time.Hour)
				}
				c.Sleep(20 * time.Second)
				abandoned, awaited := c.Abandoned(), c.Awaited()
				c.Must(command.undo(now))
				err := command.do(abandoned)
				c.Check(errors.Is(err, meta.ErrSuperseded) && !command.inForce(), "an abandoned attempt got %v", err)
				err = command.do(awaited)
				c.Check(err == nil && command.inForce(), "a command whose sender waits got %v", err)
			})
		})
	}
}

// It has no time to give its command, so the root group judges by the order of its log, also once it has forgotten the later command.
func TestAGatewayThatHasHeardNoShardUndoesNothingAfterItsOwnCheck(t *testing.T) {
	for _, pause := range []time.Duration{0, 13 * time.Minute} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				now, operator := context.Background(), c.Operator()
				fresh := meta.NewClient(c.Runtime, c.Inspector.Stores.Network, c.Config.Cluster)
				drain := func(ctx context.Context) error {
					_, _, err := fresh.ChangeRosterOnce(ctx, &roster.Command{
						Kind: &roster.Command_Drain{Drain: "store-4"}, Subject: "node store-4", Receipt: keyring.NewReceipt(ctx, c.Runtime, "drain", "", nil),
					})
					return err
				}
				late := c.AbandonedAfterACheck(func() {
					c.Must(operator.Undrain(now, "store-4"))
					c.Sleep(pause)
				})
				c.Sleep(time.Second) // Only a request that has waited is checked.
				err := drain(late)
				c.Check(errors.Is(err, meta.ErrUnavailable) && !c.Meta.Roster().Node("store-4").Draining(), "a late command got %v", err)
				c.Must(drain(now))
			})
		})
	}
}
