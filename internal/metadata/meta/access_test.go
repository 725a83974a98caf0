package meta_test

import (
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

func changeRosterTo(c *rig.Cluster, command *roster.Command) {
	_, err := c.Meta.ChangeRoster(context.Background(), command)
	c.Must(err)
}

func addBareKey(c *rig.Cluster, id string) {
	changeRosterTo(c, &roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: id}, Revocations: c.Meta.Roster().Revocations}}})
}

func recoverOnce(c *rig.Cluster) *roster.Roster { return recoverWith(c, meta.Verdicts{}) }

// recoverWith requires that a recovery asks about just these subjects, and does nothing until it has the verdicts.
func recoverWith(c *rig.Cluster, verdicts meta.Verdicts) *roster.Roster {
	c.Until("the status to say so", time.Minute, says(c, "an old copy"))
	if subjects := slices.Concat(verdicts.Confirmed, verdicts.Denied); len(subjects) > 0 {
		wantQuestions(c, subjects)
	}
	c.Must(c.Operator().AcceptLossWith(context.Background(), verdicts))
	c.Until("the groups to start", 30*time.Second, func() bool { s := status(c); return s.OutdatedGroups+s.SilentShards == 0 })
	c.Until("the root group to answer", 30*time.Second, func() bool { _, err := c.Meta.RefreshRoster(context.Background()); return err == nil })
	return c.Meta.Roster()
}

func TestARecoveryKeepsOutWhatWasEndedSinceTheBackup(t *testing.T) {
	t.Parallel()
	for name, knower := range map[string]string{"the meta nodes' identities know": "metas", "the gateway knows": "gateway", "the restarted stores know": "stores"} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				c.Must(c.Append("default/file", []byte("bytes")))
				addBareKey(c, "kept")
				addBareKey(c, "revoked")
				c.Sleep(witnessWindow)
				backup, gone := backUpMachines(c, allMetas), c.Stores("default/file")[0]
				stores := slices.DeleteFunc(append(slices.Clone(allStores), "store-4"), func(s string) bool { return s == gone })

				c.CutPower(gone)
				c.Must(c.Operator().Drain(ctx, gone))
				c.Until("the removal", 20*time.Minute, func() bool { return c.Operator().Remove(ctx, gone) == nil })
				rotated := &roster.ClusterKey{Name: config.AdminKey, Ids: []string{"second"}}
				changeRosterTo(c, &roster.Command{Kind: &roster.Command_SetClusterKey{SetClusterKey: &roster.SetClusterKey{Key: rotated, Rotations: c.Meta.Roster().Rotations}}})
				c.Sleep(3 * time.Second)
				changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
				c.Sleep(3 * time.Second)

				if knower == "metas" {
					restart(c, allMetas, backup.folders)
				} else {
					restartMachines(c, allMetas, backup)
				}
				restart(c, stores, backUp(c, stores))
				c.Until("the status to say so", time.Minute, says(c, "an old copy"))
				c.GatewayForgets = knower != "gateway"
				for _, store := range stores {
					for _, node := range allMetas {
						if knower != "stores" {
							c.Cut(node, store)
						}
					}
				}
				c.Must(c.Operator().AcceptLoss(ctx))
				c.Heal()
				c.Sleep(30 * time.Second)

				current, err := c.Meta.RefreshRoster(ctx)
				c.Must(err)
				c.Check(current.HasKey("kept"), "a key is lost")
				c.Check(!current.HasKey("revoked"), "the revoked key is back")
				c.Check(slices.Equal(current.ClusterKeyIDs(config.AdminKey), rotated.Ids), "the cluster's keys are %v", current.ClusterKeys)
				err = c.As(c.Identity(gone)).Call(ctx, current.Node("meta-1").Target(), rpc.Route{Name: "meta.known_roster"}, &meta.RosterRequest{}, &meta.Response{})
				c.Check(rpc.ReasonOf(err) == rpc.Removed, "the removed store is answered with: %v", err)
				c.Until("the removal to be completed", 20*time.Minute, func() bool { return c.Operator().Remove(ctx, gone) == nil })
				c.Until("health", time.Minute, c.Healthy)
				c.Check(!slices.Contains(c.Stores("default/file"), gone) && len(c.Meta.Roster().Removed) == 1, "the removal is incomplete")
				c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
			})
		})
	}
}

func TestOneStoreDecidesNothingAboutAccessInARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		addBareKey(c, "kept")
		backup := backUp(c, allMetas)
		c.Must(c.Append("default/lost", []byte("lost")))
		c.Sleep(witnessWindow)
		liar, asked := rpc.Mux{}, false
		rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
			asked = true
			stolen := &roster.ClusterKey{Name: config.AdminKey, Ids: []string{"stolen"}}
			return &roster.Roster{Version: 1 << 60, ClusterKeys: []*roster.ClusterKey{stolen}, Removed: []*roster.Node{{Name: "store-1"}}}, nil
		})
		c.Impersonate("store-4", liar, c.Meta.Roster().Node("store-4").Address)
		restart(c, allMetas, backup)
		current := recoverWith(c, meta.Verdicts{Denied: []string{"store-1"}})
		c.Check(asked && current.HasKey("kept") && len(current.ClusterKeys)+len(current.Removed) == 0, "asked: %v; the roster is %v", asked, current)
	})
}

// The only gateway that knows of the revocation does not answer while the recovery asks.
func TestARecoveryOfWholeMachinesKeepsOutAKeyThatNoGatewayReports(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		addBareKey(c, "revoked")
		backup := quietBackup(c)
		changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
		c.Sleep(witnessWindow)
		restartMachines(c, allMetas, backup)
		c.Check(!recoverOnce(c).HasKey("revoked"), "the revoked key is back")
	})
}
