package meta_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

const tooFewStores = "no majority of the stores answers"

// wantRefusal sees that a file is neither found nor denied, and that nothing can be written.
func wantRefusal(c *rig.Cluster, name string) {
	_, err := c.Files.Stat(context.Background(), name)
	c.Check(err != nil && !errors.Is(err, files.ErrNotFound), "a read was answered: %v", err)
	c.Check(c.Write(catalog.Verb_VERB_PUT, "default/refused", 0, nil) != nil, "a write was acknowledged")
}

func TestTheRootGroupAdmitsNodesWithoutItsPanelButMakesNoEdit(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/saved", []byte("saved")))
		changeRosterTo(c, putRules("kept"))
		forEachNode(allStores[:2], c.CutPower)
		_, err := c.Meta.ChangeRoster(context.Background(), putRules("refused"))
		c.Check(err != nil, "an edit was acknowledged")

		known := c.Meta.Roster()
		c.CutPower(known.NodeByID(known.Groups[roster.RootGroup].Replicas[0]).Name)
		c.AddStore("store-4", "store-4")
		now := status(c)
		c.Check(slices.ContainsFunc(now.Nodes, func(n inspect.NodeStatus) bool { return n.Name == "store-4" && n.Up }), "the status has %+v", now.Nodes)
		c.Check(says(c, "in their panel (store-1, store-2, store-3)")(), "the status says %q", now.Problems)
		wantRefusal(c, "default/saved")

		c.Start("store-1")
		c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
		changeRosterTo(c, putRules("later"))
		c.Check(!c.Meta.Roster().HasBucket("refused"), "the refused edit was made")
	})
}

func TestAClusterStartsThoughAllItsStoresHaveMoved(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 5, Replicas: 3, Shards: 4}, func(c *rig.Cluster) {
		c.Must(c.Append("default/saved", []byte("saved")))
		everyone := slices.Concat(allMetas, []string{"meta-4", "meta-5"}, allStores)
		forEachNode(everyone, c.CutPower)
		forEachNode(allStores, func(name string) { c.Move(name, "new-"+name) })
		forEachNode(everyone, c.Start)
		c.Until("health", time.Minute, c.Healthy)
		c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
	})
}

// It records one store after another as down, so the version of its roster passes the lost one.
func TestARootGroupThatResumesFromMemoryBringsNoRevokedKeyBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		addBareKey(c, "revoked")
		c.Sleep(witnessWindow)
		lost := c.Meta.Roster().Apply(&roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
		hearOfLostRoster(c, lost)
		forEachNode(allStores, c.Isolate)
		c.Until("later versions", time.Minute, func() bool { return c.Assembled("repacker-1").Meta.Roster().Version > lost.Version })
		c.Sleep(10 * time.Second)
		c.Check(!c.Meta.Roster().HasKey("revoked"), "the gateway has the key again")

		c.Heal() // The stores have gone back as well, so this roster is the present one.
		c.Until("the gateway to follow", 20*time.Second, func() bool { return c.Meta.Roster().HasKey("revoked") })
	})
}

// hearOfLostRoster hands the gateway a roster that the root group does not have.
func hearOfLostRoster(c *rig.Cluster, lost *roster.Roster) {
	c.Carry = func(_ context.Context, from string, message rpc.Message) error {
		if response, ok := message.(*meta.Response); ok && from == "gateway-1" && response.RosterVersion != 0 {
			response.Roster, response.UnchangedNodes = lost, 0
		}
		return nil
	}
	c.Until("the lost roster", 5*time.Second, func() bool { return c.Meta.Roster().Version == lost.Version })
	c.Carry = nil
}

// The stores have seen another entry in the place of one that the shard commits out of their reach, as if it had resumed from memory.
func TestAForkIsRecognizedThoughItsLogIsGoneBeforeItMeetsAStore(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/old")
		var lost *timeline.Point
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			updates, ok := message.(*timeline.Updates)
			if !ok {
				return nil
			}
			for _, u := range updates.Updates {
				if updates.Urgent && lost == nil && u.Latest.Group == 1 && len(u.Entries) == 0 {
					lost = u.Latest.CloneVT()
				}
			}
			return rpc.ErrNotSent
		}
		c.Check(c.Write(catalog.Verb_VERB_PUT, "default/other", 0, nil) != nil, "a write was acknowledged")
		cutMetasFromStores(c)
		c.Carry = nil
		lost.Stamp--
		sealAgain(lost, c.Assembled("meta-1").Config.WitnessKey)
		for _, name := range allStores {
			seen, err := c.Inspector.Stores.Seen(context.Background(), name)
			c.Must(err)
			_, err = c.Inspector.Stores.Witness(context.Background(), name, &timeline.Updates{Updates: []*timeline.Update{{Latest: lost, Checked: seen.Of(1)}}})
			c.Must(err)
		}
		for range 4 {
			forEachNode(allMetas, c.FlushState)
			restart(c, allMetas, backUp(c, allMetas))
			c.Sleep(20 * time.Second)
		}
		c.Heal()
		wantNoStart(c, "an old copy")
	})
}

func TestNoBytesAreFreedForADeletionThatThePanelLacks(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/saved", []byte("saved")))
		backup := quietBackup(c)
		dropUpdates(c)
		_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/saved"})
		c.Check(err != nil, "the deletion was acknowledged")
		c.Sleep(12 * time.Minute)
		c.Check(says(c, tooFewStores)(), "the status says %q", status(c).Problems)
		restartMachines(c, allMetas, backup)
		c.Carry = nil
		c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
	})
}

// A new timeline makes the points longer.
func TestStoresWithoutAFreeByteAreWitnessesAllTheSame(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		forEachNode(allStores, func(name string) { c.Disks[name].CapacityBytes = c.Disks[name].UsedBytes() })
		restart(c, allMetas, backUp(c, allMetas))
		putAndStatEmpty(c, "default/old")
		backup := backUpMachines(c, allMetas)
		putAndStatEmpty(c, "default/later")
		forEachNode(allStores, c.CutPower)
		restartMachines(c, allMetas, backup)
		forEachNode(allStores, c.Start)
		wantNoStart(c, "an old copy")
	})
}

func TestAMetaNodeThatReachesNoStoreLeavesTheLeadingToTheOthers(t *testing.T) {
	t.Parallel()
	for _, cut := range allMetas {
		rig.Play(t, replicated, func(c *rig.Cluster) {
			forEachNode(allStores, func(store string) { c.Cut(cut, store) })
			useAllGroups := func() time.Duration {
				began := c.Runtime.Elapsed()
				_, err := c.Meta.RefreshRoster(context.Background())
				c.Must(err)
				putAndStatEmpty(c, c.NameIn(1))
				putAndStatEmpty(c, c.NameIn(2))
				return c.Runtime.Elapsed() - began
			}
			useAllGroups()
			c.Sleep(10 * time.Second)
			for range 300 {
				took := useAllGroups()
				c.Check(took < time.Second, "with %s cut off, requests took %v", cut, took)
				c.Sleep(time.Second / 2)
			}
			c.Heal()
			c.Until("the shards to be shared out again", time.Minute, func() bool {
				return slices.EqualFunc(status(c).Nodes[1:4], []int{0, 1, 1}, func(n inspect.NodeStatus, leads int) bool { return n.Leads == leads })
			})
		})
	}
}
