package members_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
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

// impatient is a sender that leaves just after its gateway has found it there for the last time.
type impatient struct {
	checks *int
	leave  func()
}

func (impatient) Ages() sender.Ages       { return sender.Ages{} }
func (impatient) Progress() time.Duration { return 0 }

func (i impatient) Left() bool {
	if *i.checks--; *i.checks == 0 {
		i.leave()
	}
	return *i.checks < 0
}

// Others keep undraining the store, over a faster link. A drain gets through if its sender waits, and undoes nothing if it has left.
func TestACommandThatIsGivenUpBetweenItsTriesUndoesNothing(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Shards: 1}, func(c *rig.Cluster) {
		now, operator := context.Background(), c.Operator()
		c.Carry = func(ctx context.Context, _ string, message rpc.Message) error {
			var command roster.Command
			if request, ok := message.(*meta.ProposeRequest); ok && request.Group == roster.RootGroup && command.UnmarshalVT(request.Command) == nil && command.GetDrain() != "" {
				c.Sleep(200 * time.Millisecond)
			}
			return ctx.Err()
		}
		for _, checks := range []int{3, 4, 5, 100} {
			left, busy, over := checks, true, false
			c.Runtime.Go(func() {
				for ; busy; c.Sleep(10 * time.Millisecond) {
					c.Must(operator.Undrain(now, "store-4"))
				}
				if left <= 0 {
					c.Sleep(100 * time.Millisecond)
					c.Must(operator.Undrain(now, "store-4"))
				}
				over = true
			})
			err := operator.Drain(sender.With(now, impatient{&left, func() { busy = false }}), "store-4")
			busy = false
			c.Until("the others to stop", time.Minute, func() bool { return over })
			c.Check(left > 0 && err == nil || left <= 0 && !c.Meta.Roster().Node("store-4").Draining(), "after %d checks a drain got %v", checks-left, err)
		}
	})
}
