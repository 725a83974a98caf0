package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/test/rig"
)

// inSecond does some work in the second gateway.
func inSecond(c *rig.Cluster, work func(*node.Gateway) error) *task.Future[struct{}] {
	g := c.OtherGateway("gateway-2")
	done := make(chan error, 1)
	over := make(chan struct{})
	g.Runtime.Go(func() {
		done <- work(g)
		close(over)
	})
	return task.Start(c.Runtime, func() (struct{}, error) {
		c.Runtime.Wait(context.Background(), over, task.Forever)
		return struct{}{}, <-done
	})
}

// acrossASuspension lets a request begin in the second gateway, and go on once that has stood still for 20 s with all its clocks.
func acrossASuspension(c *rig.Cluster, meanwhile func(), request func(*node.Gateway) func() error) error {
	resumed := make(chan struct{})
	result := inSecond(c, func(g *node.Gateway) error {
		rest := request(g)
		g.Runtime.Wait(context.Background(), resumed, task.Forever)
		return rest()
	})
	c.Sleep(200 * time.Millisecond)
	resume := c.Processes["gateway-2"].Suspend()
	c.Sleep(5 * time.Second)
	meanwhile()
	c.Sleep(15 * time.Second)
	resume()
	close(resumed)
	_, err := result.Result()
	return err
}

// openConnection is a sender whose hang-up was lost.
type openConnection struct {
	rt     task.Runtime
	sentAt time.Duration
}

func (o openConnection) Ages() sender.Ages {
	age := o.rt.Elapsed() - o.sentAt
	return sender.Ages{Most: age, Least: age, InTurn: age, Last: age, Held: age}
}
func (openConnection) Left() bool              { return false }
func (openConnection) Progress() time.Duration { return 0 }

func TestARequestFromBeforeASuspensionUndoesNoLaterWrite(t *testing.T) {
	for _, late := range []files.Request{
		{Verb: catalog.Verb_VERB_DELETE, Name: yieldingName},
		{Verb: catalog.Verb_VERB_RENAME, Name: "default/other", Destination: yieldingName},
	} {
		inBothPlacements(t, func(c *rig.Cluster) {
			c.AddGateway("gateway-2")
			putText(c, "default/other", "other")
			c.Sleep(2 * time.Second)
			err := acrossASuspension(c, func() { putText(c, yieldingName, "newer") }, func(g *node.Gateway) func() error {
				ctx, request := sender.With(context.Background(), openConnection{g.Runtime, g.Runtime.Elapsed()}), late
				return func() error {
					_, err := g.Files.Change(ctx, &request)
					return err
				}
			})
			c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, yieldingName) == "newer", "the %v got %v", late.Verb, err)
		})
	}
}

func TestASuspensionLetsNoEndedKeyIn(t *testing.T) {
	requests := map[string]func(context.Context, *node.Gateway) error{
		"delete": func(ctx context.Context, g *node.Gateway) error {
			_, err := g.Files.Change(ctx, textRequest(catalog.Verb_VERB_DELETE, yieldingName, "", ""))
			return err
		},
		"batch": func(ctx context.Context, g *node.Gateway) error {
			return g.Files.AppendAll(ctx, []files.Append{{Name: yieldingName, Data: []byte("more")}})[0].Err
		},
		"read": func(ctx context.Context, g *node.Gateway) error {
			_, err := g.Files.Stat(ctx, yieldingName)
			return err
		},
	}
	for name, request := range requests {
		for _, end := range []string{"revoked", "expired", "never"} {
			t.Run(name+"/"+end, func(t *testing.T) {
				rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
					c.AddGateway("gateway-2")
					putText(c, yieldingName, "old")
					c.Sleep(2 * time.Second)
					scope := keyring.Scope{Right: keyring.Write}
					if end == "expired" {
						scope.Expiry = c.Keys.Now().Add(5 * time.Second)
					}
					var key *keyring.Key
					err := acrossASuspension(c, func() {
						if end == "revoked" {
							c.Must(c.Keys.Revoke(context.Background(), "", key.ID()))
						}
					}, func(g *node.Gateway) func() error {
						_, made, err := g.Keys.Create(context.Background(), "", "test", scope)
						c.Must(err)
						key = made
						c.Must(key.Check(context.Background()))
						return func() error { return request(keyring.With(context.Background(), key), g) }
					})
					c.Check(end == "never" && err == nil || errors.Is(err, keyring.ErrUnknown) && textOf(c, yieldingName) == "old", "it got %v", err)
				})
			})
		}
	}
}

func TestAGatewaysOwnClockEndsNoKey(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Sleep(time.Second)
		_, key, err := c.Keys.Create(context.Background(), "", "test", keyring.Scope{Right: keyring.Read, Expiry: c.Keys.Now().Add(time.Hour)})
		c.Must(err)
		c.Processes["gateway-1"].SetSkew(2 * time.Hour)
		err = key.Revocation()
		c.Check(err != nil && !errors.Is(err, keyring.ErrUnknown), "just after its clock has leapt, the gateway says %v", err)
		c.Must(key.Check(context.Background()))
	})
}

func TestAGatewayThatHasHeardNoTimeJudgesNoExpiry(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if rig.Proposes(message, func(command *catalog.Command) bool { return command.GetRenew() != nil }) {
				return rpc.ErrNotSent
			}
			return nil
		}
		c.AddGateway("gateway-2")
		keys, ended := c.OtherGateway("gateway-2").Keys, errors.New("ended")
		err := keys.Passed(c.Keys.Now().Add(time.Hour), ended)
		c.Check(err != nil && !errors.Is(err, ended), "without the time it says %v", err)
		c.Carry = nil
		_, err = inSecond(c, func(g *node.Gateway) error { return g.Keys.AwaitTime(context.Background()) }).Result()
		c.Check(err == nil && keys.Passed(c.Keys.Now().Add(time.Hour), ended) == nil, "with the time it says %v", err)
	})
}

func TestARepeatedRenameEndsWhatItsFirstAttemptHasLeft(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		from, to := c.NameIn(1), c.NameIn(2)
		putText(c, from, "new")
		putText(c, to, "old")
		broken, thaws := true, 0
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if !rig.Proposes(message, func(command *catalog.Command) bool { return command.GetThaw() != nil }) {
				return nil
			} else if broken {
				return rpc.ErrNotSent
			}
			thaws++
			return nil
		}
		rename := func() error {
			return changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: to, IdempotencyKey: "key"})
		}
		err := rename()
		c.Check(errors.Is(err, files.ErrUncertain), "while the replaced file is frozen, the rename got %v", err)
		broken = false
		c.Must(rename())
		c.Check(thaws > 0, "the repeat was answered while the replaced file was frozen")
	})
}
