package meta_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// delayUpdates has the stores hear of all changes late, though within their time.
func delayUpdates(c *rig.Cluster) {
	c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
		if _, ok := message.(*timeline.Updates); ok && !task.Sleep(ctx, c.Assembled(from).Runtime, 900*time.Millisecond) {
			return ctx.Err()
		}
		return nil
	}
}

// wantRollbackNoticed puts the machines back as soon as something has been seen.
func wantRollbackNoticed(c *rig.Cluster, backup machines, seen func() bool) {
	for deadline := c.Runtime.Elapsed() + 20*time.Second; !seen(); c.Sleep(time.Millisecond) {
		c.Check(c.Runtime.Elapsed() < deadline, "the change is never seen")
	}
	forEachNode(allMetas, c.CutPower)
	c.Carry = nil
	restartMachines(c, allMetas, backup)
	c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
}

func putRules(bucket string) *roster.Command {
	rules := &entry.RuleSet{Rules: []*entry.Rule{{Bucket: bucket, Name: "rule", ColdAfter: int64(time.Hour)}}}
	return &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: &roster.PutBucket{Bucket: bucket, Rules: rules}}}
}

func TestNoEditOfTheRosterReachesAGatewayBeforeTheStores(t *testing.T) {
	t.Parallel()
	addKey := func(id string) *roster.Command {
		return &roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: id}}}}
	}
	ways := map[string]func(c *rig.Cluster, edit func()){
		"heartbeats": func(c *rig.Cluster, edit func()) { edit() },
		"a read that began earlier": func(c *rig.Cluster, edit func()) {
			c.Runtime.Go(func() { _, _ = c.Meta.RefreshRoster(context.Background()) })
			c.Sleep(100 * time.Millisecond)
			edit()
		},
		"a loan from a follower": func(c *rig.Cluster, edit func()) {
			known := c.Meta.Roster()
			leader := known.NodeByID(known.Groups[roster.RootGroup].Replicas[0]).Name
			edit()
			for slices.ContainsFunc(allMetas, func(name string) bool { return c.Assembled(name).Meta.Roster().Version == known.Version }) {
				c.Sleep(time.Millisecond)
			}
			c.CutPower(leader)
			for _, from := range allMetas { // No new leader is elected.
				forEachNode(allMetas, func(to string) { c.Cut(from, to) })
			}
		},
	}
	for way, spread := range ways {
		for i, command := range []*roster.Command{putRules("default"), addKey("new"), {Kind: &roster.Command_RevokeKey{RevokeKey: "old"}}} {
			t.Run(fmt.Sprint(way, "/", i), func(t *testing.T) {
				t.Parallel()
				rig.Play(t, replicated, func(c *rig.Cluster) {
					_, err := c.Meta.ChangeRoster(context.Background(), addKey("old"))
					c.Must(err)
					backup, before := quietBackup(c), c.Meta.Roster().Version
					c.Sleep(time.Duration(i) * time.Second / 3) // Heartbeats come once a second.
					delayUpdates(c)
					late := c.Carry
					c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
						if _, ok := message.(*store.SeenRequest); ok && way == "a read that began earlier" {
							task.Sleep(ctx, c.Assembled(from).Runtime, 200*time.Millisecond)
						}
						return late(ctx, from, message)
					}
					spread(c, func() { c.Runtime.Go(func() { _, _ = c.Meta.ChangeRoster(context.Background(), command) }) })
					wantRollbackNoticed(c, backup, func() bool {
						seen := c.Meta.Roster().Version > before
						if seen {
							c.Heal()
						}
						return seen
					})
				})
			})
		}
	}
}

func TestAShardGetsNoRulesBeforeTheStoresKnowOfThem(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		quietBackup(c)
		delayUpdates(c)
		revision := func() uint64 {
			answer, err := c.Meta.Ask(context.Background(), 1, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
			c.Must(err)
			return answer.PendingGc.RulesRevision
		}
		for i := range 5 { // The reclaimers look only now and then.
			before := revision()
			c.Runtime.Go(func() { _, _ = c.Meta.ChangeRoster(context.Background(), putRules(fmt.Sprint("bucket-", i))) })
			c.Sleep(850 * time.Millisecond)
			c.Check(revision() == before, "a shard has rules that could still vanish")
			c.Until("the shard to follow", 20*time.Second, func() bool { return revision() > before })
		}
	})
}

func TestHeartbeatsBringNewsWhileSlowStoresHoldUpEditAfterEdit(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		quietBackup(c)
		delayUpdates(c)
		watcher := c.Assembled("repacker-1").Meta
		for i := range 40 {
			c.Runtime.Go(func() { _ = c.Buckets.Create(context.Background(), buckets.Call{Bucket: fmt.Sprint("bucket-", i)}) })
			c.Sleep(250 * time.Millisecond)
			c.Check(watcher.InTouch(), "a heartbeat was not answered")
			c.Check(i < 20 || watcher.Roster().HasBucket(fmt.Sprint("bucket-", i-20)), "a bucket is unknown after five seconds")
		}
	})
}

// The gateway gets no roster, and so asks all nodes, of which replicas and stores have each roster at once.
func TestNoKeyEndsOnAGatewayBeforeTheStoresKnowOfIt(t *testing.T) {
	t.Parallel()
	for phase := range 3 { // It asks once a second.
		rig.Play(t, replicated, func(c *rig.Cluster) {
			ctx := context.Background()
			old, err := c.Keys.BeginRotation(ctx, config.UserKey)
			c.Must(err)
			next, err := c.Keys.BeginRotation(ctx, config.UserKey)
			c.Must(err)
			c.AddGateway("gateway-2")
			backup := quietBackup(c)
			delayUpdates(c)
			late := c.Carry
			c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
				switch request := message.(type) {
				case *meta.ProposeRequest: // The backup lacks nothing else that the stores could know of.
					if command := (&roster.Command{}); request.Group == roster.RootGroup && command.UnmarshalVT(request.Command) == nil && len(command.GetSetClusterKey().GetEnded()) > 0 {
						backup = backUpMachines(c, allMetas)
					}
				case *meta.RosterRequest, *meta.ForwardedRequest:
					if from == "gateway-1" {
						return rpc.ErrNotSent
					}
				}
				return late(ctx, from, message)
			}
			c.Sleep(10*time.Second + time.Duration(phase)*time.Second/3)
			other := c.Assembled("gateway-2")
			other.Runtime.Go(func() {
				_ = keyring.New(other.Runtime, other.Meta, other.Config.Secrets).FinishRotation(ctx, config.UserKey, next.Token())
			})
			for deadline := c.Runtime.Elapsed() + 20*time.Second; !errors.Is(old.Check(ctx), keyring.ErrUnknown); c.Sleep(time.Millisecond) {
				c.Check(c.Runtime.Elapsed() < deadline, "the key never ends")
			}
			c.CutPower("gateway-2")
			wantRollbackNoticed(c, backup, func() bool { return true })
		})
	}
}

// A replica keeps a roster in its identity, and all lose power at that moment. It returns alone, perhaps without its data.
func TestARestartedMetaNodeLendsNoRosterBeforeTheStoresKnowOfIt(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"its own folder", "an old folder"} {
		for replica := range 2 {
			t.Run(fmt.Sprint(folder, "/", replica), func(t *testing.T) {
				t.Parallel()
				rig.Play(t, replicated, func(c *rig.Cluster) {
					backup, known := quietBackup(c), c.Meta.Roster()
					keeper := known.NodeByID(known.Groups[roster.RootGroup].Replicas[replica]).Name
					c.Sleep(time.Second / 2)
					delayUpdates(c)
					c.GatewayForgets = true
					c.Runtime.Go(func() { _, _ = c.Meta.ChangeRoster(context.Background(), putRules("new")) })
					for !c.Assembled(keeper).Meta.CachedRoster().HasBucket("new") {
						c.Sleep(time.Millisecond)
					}
					forEachNode(allMetas, c.CutPower)
					if c.Carry = nil; folder == "an old folder" {
						c.Restore(keeper, backup.folders[keeper])
					}
					c.Start(keeper)
					c.Until("the loan", time.Minute, func() bool {
						lent := &meta.Response{}
						err := c.As(c.Identity("gateway-1")).Call(context.Background(), keeper, rpc.Route{Name: "meta.known_roster"}, &meta.RosterRequest{}, lent)
						return err == nil && lent.Roster.HasBucket("new")
					})
					wantRollbackNoticed(c, backup, func() bool { return true })
				})
			})
		}
	}
}

// The meta nodes' folders go back and their identities do not, so the root group waits for the operator.
func TestAGatewayThatMissedARotationLearnsItBeforeARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		backup := quietBackup(c)
		c.CutPower("gateway-2")
		next, err := c.Keys.BeginRotation(context.Background(), config.AdminKey)
		c.Must(err)
		c.Must(c.Keys.FinishRotation(context.Background(), config.AdminKey, next.Token()))
		c.Sleep(3 * time.Second)
		want := c.Meta.Roster().ClusterKeyIDs(config.AdminKey)
		forEachNode(allMetas, c.CutPower)
		for _, name := range allMetas {
			c.Restore(name, backup.folders[name])
			c.Start(name)
		}
		c.Start("gateway-2")
		c.Until("the new admin token", 20*time.Second, func() bool {
			return slices.Equal(c.Assembled("gateway-2").Meta.Roster().ClusterKeyIDs(config.AdminKey), want)
		})
	})
}

func TestProofsAreReleasedThoughTheirGatewayDied(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		key := &roster.ClusterKey{Name: config.UserKey, Ids: []string{"new"}}
		set := &roster.SetClusterKey{Key: key, Rotations: c.Meta.Roster().Rotations, Ended: [][]byte{[]byte("proof")}}
		_, err := c.Meta.ChangeRoster(context.Background(), &roster.Command{Kind: &roster.Command_SetClusterKey{SetClusterKey: set}})
		c.Must(err)
		c.Until("a store to pass the proof on", 5*time.Second, func() bool { return len(c.Assembled("store-1").Meta.Roster().EndedKeys) == 1 })
		released, err := c.Meta.RefreshRoster(context.Background())
		c.Must(err)
		c.Check(len(released.HeldProofs) == 0 && released.ClusterKeys[0].Changes == 1, "the release left %v", released.ClusterKeys)
	})
}

// The root group goes down between the two commits of a rotation's end, of which gateway-1 has heard nothing.
func TestAKeyEndsEverywhereThoughItsProofStaysHeld(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx := context.Background()
		old, err := c.Keys.BeginRotation(ctx, config.UserKey)
		c.Must(err)
		next, err := c.Keys.BeginRotation(ctx, config.UserKey)
		c.Must(err)
		c.AddGateway("gateway-2")
		other, finished := c.Assembled("gateway-2"), false
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			switch message.(type) {
			case *meta.RosterRequest, *meta.ForwardedRequest, *meta.ProposeRequest:
				if from == "gateway-1" || len(other.Meta.Roster().HeldProofs) > 0 {
					return rpc.ErrNotSent
				}
			}
			return nil
		}
		other.Runtime.Go(func() {
			finished = keyring.New(other.Runtime, other.Meta, other.Config.Secrets).FinishRotation(ctx, config.UserKey, next.Token()) == nil
		})
		for len(other.Meta.Roster().HeldProofs) == 0 {
			c.Sleep(time.Millisecond)
		}
		forEachNode(allMetas, c.CutPower)
		c.Until("the answer", time.Minute, func() bool { return finished })
		c.Until("the key to end", 5*time.Second, func() bool { return errors.Is(old.Check(ctx), keyring.ErrUnknown) })
	})
}

// The groups have just restarted, and the stores have yet to hear of their new timelines. The leader then dies, or all do.
func TestNoEditIsLentFromATimelineThatTheStoresDoNotKnow(t *testing.T) {
	t.Parallel()
	for _, follower := range []string{"runs on", "restarts"} {
		t.Run(follower, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				changeRosterTo(c, putRules("kept"))
				backup := quietBackup(c)
				c.GatewayForgets = true
				delayUpdates(c)
				forEachNode(allMetas, c.CutPower)
				forEachNode(allMetas, c.Start)
				c.Runtime.Go(func() { _, _ = c.Meta.ChangeRoster(context.Background(), putRules("new")) })
				for slices.ContainsFunc(allMetas, func(name string) bool { return !c.Assembled(name).Meta.Roster().HasBucket("new") }) {
					c.Sleep(time.Millisecond)
				}
				keeper := allMetas[slices.IndexFunc(allMetas, func(name string) bool {
					reports := c.Inspector.Reports(context.Background(), []*roster.Node{c.Meta.Roster().Node(name)})
					return reports[0] != nil && inspect.Leaders(reports)[roster.RootGroup] == nil
				})]
				others := slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == keeper })
				forEachNode(others, c.CutPower)
				if c.Carry = nil; follower == "restarts" {
					c.Sleep(3 * time.Second)
					c.CutPower(keeper)
					c.Start(keeper)
				}
				c.Sleep(3 * time.Second)
				lent := &meta.Response{}
				err := c.As(c.Identity("gateway-1")).Call(context.Background(), keeper, rpc.Route{Name: "meta.known_roster"}, &meta.RosterRequest{}, lent)
				c.Check(err == nil && lent.Roster.HasBucket("kept"), "not even the kept roster is lent: %v", err)
				if lent.Roster.HasBucket("new") {
					wantRollbackNoticed(c, backup, func() bool { return true })
					return
				}
				forEachNode(others, c.Start)
				c.Until("the bucket", time.Minute, func() bool { return c.Assembled(keeper).Meta.CachedRoster().HasBucket("new") })
			})
		})
	}
}
