package meta_test

import (
	"context"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// recoverBesideOneStore takes all machines but store-4's back to before some changes, among which a meta certificate ends.
func recoverBesideOneStore(c *rig.Cluster, verdicts meta.Verdicts, change func()) *roster.Roster {
	for _, n := range c.Meta.Roster().WithRole(config.Repacker) {
		c.CutPower(n.Name)
	}
	addBareKey(c, "kept")
	addBareKey(c, "revoked")
	quietBackup(c)
	others := slices.Concat(allMetas, allStores)
	backup := backUpMachines(c, others)
	change()
	endKeyAndSalt(c)
	restartMachines(c, others, backup)
	return recoverWith(c, verdicts)
}

func TestOneStoreKeepsKeysAndPrefixesOutWhenAllOtherMachinesGoBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		publish := func(prefixes ...string) {
			put := &roster.PutBucket{Bucket: "default", Settings: &entry.BucketSettings{PublicPrefixes: &entry.Texts{Items: prefixes}}}
			changeRosterTo(c, &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}})
		}
		publish("closed/", "open/")
		rotateAdminKey(c, "ended", "the old salt")
		current := recoverBesideOneStore(c, meta.Verdicts{Denied: []string{"meta-9"}}, func() {
			publish("open/")
			rotateAdminKey(c, "present", "the new salt")
		})
		public, admin := current.RuleSet.SettingsOf("default").GetPublicPrefixes().GetItems(), current.ClusterKeyIDs(config.AdminKey)
		c.Check(current.HasKey("kept") && !current.HasKey("revoked"), "the keys are %v", current.Keys)
		c.Check(slices.Equal(public, []string{"open/"}), "the public prefixes are %q", public)
		c.Check(len(admin) > 0 && !slices.Contains(admin, "ended"), "the admin's versions are %q", admin)
	})
}

func TestOneStoreKeepsANodeOutOfARecoveryWithAnEarlierSalt(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		current := recoverBesideOneStore(c, meta.Verdicts{Confirmed: []string{"gateway-8", "meta-9"}}, func() {
			c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: 98, Name: "gateway-8", Role: config.Gateway}))
		})
		c.Check(current.WasRemoved("gateway-8"), "the removed gateway is back")
	})
}
