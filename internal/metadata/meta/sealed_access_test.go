package meta_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func rotateAdminKey(c *rig.Cluster, id, salt string) {
	set := &roster.SetClusterKey{Key: &roster.ClusterKey{Name: config.AdminKey, Ids: []string{id}, Salts: []string{salt}}, Rotations: c.Meta.Roster().Rotations}
	changeRosterTo(c, &roster.Command{Kind: &roster.Command_SetClusterKey{SetClusterKey: set}})
}

func drainAndRemove(c *rig.Cluster, name string) {
	c.CutPower(name)
	c.Must(c.Operator().Drain(context.Background(), name))
	c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), name) == nil })
}

// handBack has the thief of a store answer a recovery with this. It reports whether they were asked.
func handBack(c *rig.Cluster, store string, sealed []byte) (asked *bool) {
	liar, asked := rpc.Mux{}, new(bool)
	rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
		*asked = true
		return &roster.Roster{Version: 1 << 60, SealedAccess: sealed}, nil
	})
	c.Impersonate(store, liar, store)
	return asked
}

func TestOneRestartedStoreIsEnoughToKeepEndedAccessOut(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		addBareKey(c, "the kept key")
		addBareKey(c, "revoked")
		backup := quietBackup(c)
		drainAndRemove(c, "repacker-1")
		rotateAdminKey(c, "second", "the new salt")
		changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
		c.Sleep(3 * time.Second)
		kept := rpc.Marshal(c.Assembled("store-1").Meta.Roster())
		c.Check(!bytes.Contains(kept, []byte("the new salt")) && !bytes.Contains(kept, []byte("the kept key")), "the store can read the keys")

		c.CutPower("store-2")
		c.CutPower("store-3")
		restartMachines(c, allMetas, backup)
		restart(c, []string{"store-1"}, backUp(c, []string{"store-1"}))
		current := recoverOnce(c)
		c.Check(current.HasKey("the kept key") && !current.HasKey("revoked"), "the keys are %v", current.Keys)
		c.Check(current.ClusterKeySalt(config.AdminKey, "second") == "the new salt", "the operator's key is lost: %v", current.ClusterKeys)
		c.Check(current.WasRemoved("repacker-1"), "the removed node is back")
	})
}

func TestAStoreLocksNobodyOutWithWhatItHandsBack(t *testing.T) {
	t.Parallel()
	lockOut := func(salt string) *roster.Roster {
		return &roster.Roster{Version: 1 << 60, SealSalt: salt, Removed: []*roster.Node{{Name: "store-1"}}}
	}
	// early is the store's roster from before the key was made, and stolen that of a meta node that was then removed.
	for name, forge := range map[string]func(early, stolen *roster.Roster) []byte{
		"an earlier seal": func(early, _ *roster.Roster) []byte { return early.SealedAccess },
		"a damaged one":   func(early, _ *roster.Roster) []byte { return slices.Concat(early.SealedAccess, []byte{0}) },
		"a short one":     func(_, _ *roster.Roster) []byte { return []byte{0} },
		// The rig's meta nodes have the empty secret.
		"one by a removed meta node": func(_, stolen *roster.Roster) []byte { return lockOut(stolen.SealSalt).SealAccess("") },
		"one with the store's salt":  func(early, _ *roster.Roster) []byte { return lockOut(early.SealSalt).SealAccess("") },
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				stolen := c.Assembled("meta-4").Meta.Roster()
				drainAndRemove(c, "meta-4")
				c.Sleep(3 * time.Second)
				early := c.Assembled("store-4").Meta.Roster()
				addBareKey(c, "kept")
				backup := quietBackup(c)
				c.Must(c.Append("default/lost", []byte("lost")))
				asked := handBack(c, "store-4", forge(early, stolen))
				restartMachines(c, allMetas, backup)
				current := recoverOnce(c)
				c.Check(*asked && current.HasKey("kept") && !current.WasRemoved("store-1"), "asked: %v; the roster is %v", *asked, current)
			})
		})
	}
}

// The thief asks without a pause, so that a call is under way when the removal is committed.
func TestTheRosterThatRemovesANodeTellsItNoSecret(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		ctx, thief, removed := context.Background(), c.As(c.Identity("meta-4")), false
		for _, name := range slices.Repeat(allMetas, 4) {
			c.Runtime.Go(func() {
				for !removed {
					if c.Meta.Roster().GroupsOn(c.Identity("meta-4").ID) > 0 {
						c.Sleep(10 * time.Millisecond)
						continue
					}
					answer := &meta.Response{}
					if thief.Call(ctx, name, rpc.Route{Name: "meta.roster"}, &meta.RosterRequest{}, answer) == nil && answer.Roster != nil {
						c.Check(answer.Roster.SealSalt == "", "the removed node was told the new salt")
					}
				}
			})
		}
		drainAndRemove(c, "meta-4")
		c.Sleep(100 * time.Millisecond)
		removed = true
	})
}

// Whoever has the ended identity may know the salt in the old folders.
func TestARecoveryDoesNotBringBackAnEndedSalt(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		backup := quietBackup(c)
		c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: 99, Name: "meta-4", Role: config.Meta}))
		c.Sleep(3 * time.Second)
		salt := c.Assembled("meta-1").Meta.Roster().SealSalt
		addBareKey(c, "later") // Folders that lack only one write take it from the marks, and need no recovery.
		restart(c, allMetas, backup.folders)
		c.Check(recoverOnce(c).WasRemoved("meta-4"), "the ended identity is back")
		c.Sleep(3 * time.Second)
		c.Check(salt != "" && c.Assembled("meta-1").Meta.Roster().SealSalt == salt, "the ended identity can seal again")
	})
}
