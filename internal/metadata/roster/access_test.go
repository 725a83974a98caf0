package roster

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func withAdminKey(r *Roster, id string) *Roster {
	set := &SetClusterKey{Key: &ClusterKey{Name: "admin", Ids: []string{id}}, Rotations: r.Rotations}
	return r.Apply(&Command{Kind: &Command_SetClusterKey{SetClusterKey: set}})
}

func keepingOut(r, other *Roster) *Roster {
	return r.Apply(&Command{Kind: &Command_KeepOut{KeepOut: &LostRosters{Rosters: []*Roster{other.Access()}}}})
}

func TestARecoveryKeepsTheLastRotationWhicheverRosterHasIt(t *testing.T) {
	backup := withAdminKey(&Roster{}, "ended")
	right, unnoticed := withAdminKey(backup, "valid"), backup.Recover(1<<40)
	for name, recovered := range map[string]*Roster{"the backup": keepingOut(backup, right), "the right folders": keepingOut(right, unnoticed)} {
		if ids := recovered.ClusterKeyIDs("admin"); !slices.Equal(ids, []string{"valid"}) {
			t.Errorf("after a recovery of %s, the valid versions are %q", name, ids)
		}
	}
}

func TestARecoveryReopensNoPublicPrefix(t *testing.T) {
	withPublic := func(r *Roster, bucket string, prefixes ...string) *Roster {
		put := &PutBucket{Bucket: bucket, Settings: &entry.BucketSettings{PublicPrefixes: &entry.Texts{Items: prefixes}}}
		return r.Apply(&Command{Kind: &Command_PutBucket{PutBucket: put}})
	}
	backup := withPublic(withPublic(&Roster{ClusterVersion: protocol.Safeguards}, "one", "closed/", "kept/", "widened/a"), "two", "")
	later := withPublic(withPublic(backup, "one", "kept/", "new/", "widened/"), "two")
	recovered := keepingOut(backup, later)
	for bucket, want := range map[string][]string{"one": {"kept/", "widened/a"}, "two": nil} {
		if got := recovered.RuleSet.SettingsOf(bucket).GetPublicPrefixes().GetItems(); !slices.Equal(got, want) {
			t.Errorf("%s has the public prefixes %q", bucket, got)
		}
	}
}

func TestARecoveryKeepsARevivedNodesEarlierIdentityOut(t *testing.T) {
	earlier := &Node{Id: 1, Name: "meta-1", Role: "meta"}
	backup := &Roster{Nodes: []*Node{earlier}}
	revived := backup.Apply(&Command{Kind: &Command_Node{Node: &Node{Id: 1, Name: "meta-1", Role: "meta", RevivedAt: 1}}})
	if keepingOut(backup, revived).ConflictingNode(earlier) == nil {
		t.Error("it is let in")
	}
}

func TestOnlyTheSecretAndTheSaltTogetherOpenASeal(t *testing.T) {
	r := withAdminKey(&Roster{SealSalt: "salt"}, "valid")
	sealed := r.SealAccess("secret")
	if !r.OpenAccess("secret", sealed).EqualVT(r.Access()) {
		t.Error("the seal does not open")
	}
	if r.OpenAccess("", sealed) != nil || (&Roster{}).OpenAccess("secret", sealed) != nil {
		t.Error("one of the two opens it")
	}
}

func TestForgedKeyIDsMakeNoVersionValid(t *testing.T) {
	backup, later := withAdminKey(&Roster{}, "ended"), withAdminKey(withAdminKey(&Roster{}, "ended"), "valid")
	forged := &Roster{ClusterKeys: []*ClusterKey{{Name: "admin", Ids: []string{"founding", "ended", "valid"}, Changes: 9}}}
	if ids := forged.WithSaltsFrom([]*Roster{backup, later}, "random").ClusterKeyIDs("admin"); !slices.Equal(ids, []string{"valid"}) {
		t.Errorf("the versions are %v", ids)
	}
}

func TestAForgedSealKeepsNoVersionThatATrueOneHasEnded(t *testing.T) {
	backup := withAdminKey(&Roster{}, "ended")
	later := withAdminKey(backup, "valid")
	later.SealSalt = "salt"
	honest := OpenKeyIDs("secret", later.SealKeyIDs("secret"))
	forged := &Roster{ClusterKeys: []*ClusterKey{{Name: "admin", Ids: []string{"ended"}, Changes: 1<<64 - 1}}}
	if key := forged.WithSaltsFrom([]*Roster{backup}, "random", honest, forged).ClusterKeys[0]; slices.Contains(key.Ids, "ended") || key.Changes > 1<<63 {
		t.Errorf("the key is %v", key)
	}
}
