package meta_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/test/rig"
)

var withASpareMetaNode = rig.Shape{Metas: 4, Replicas: 3, Stores: 4}

func takesAWrite(c *rig.Cluster) bool {
	return c.Write(catalog.Verb_VERB_PUT, "default/empty", 0, nil) == nil
}

// sealAgain makes a point that was changed pass for one that a meta node has told a store.
func sealAgain(p *timeline.Point, key string) {
	mac, length := hmac.New(sha256.New, []byte(key)), len(p.Seal)
	p.Seal = nil
	mac.Write(rpc.Marshal(p))
	p.Seal = mac.Sum(nil)[:length]
}

// forgeWithRemovedKey removes meta-4, and has the thief of store-4 claim another timeline under a seal of that node's.
func forgeWithRemovedKey(c *rig.Cluster) {
	key := c.Assembled("meta-4").Config.WitnessKey
	drainAndRemove(c, "meta-4")
	liar, claimed := rpc.Mux{}, &timeline.Points{}
	rpc.Handle(liar, rpc.Route{Name: "store.Witness"}, func(_ context.Context, told *timeline.Updates) (*timeline.Points, error) {
		for _, update := range told.CloneVT().Updates {
			p := update.Latest
			p.Timeline++
			sealAgain(p, key)
			claimed.Set(p)
		}
		return claimed, nil
	})
	liar["store.Seen"] = func(context.Context, []byte) (rpc.Message, error) { return claimed, nil }
	c.Impersonate("store-4", liar, "store-4")
	for range 10 {
		takesAWrite(c)
		c.Sleep(time.Second)
	}
}

func TestExcludingAStoreEndsWhatARemovedMetaNodesKeyCanDo(t *testing.T) {
	t.Parallel()
	rig.Play(t, withASpareMetaNode, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("bytes")))
		forgeWithRemovedKey(c)
		for _, name := range allMetas {
			c.Must(disk.Replace(c.IdentityDisk(name).Mount(c.Processes["gateway-1"]), commit.ExcludedStoresFile, []byte("store-4\n")))
		}
		c.Until("a write", 30*time.Second, func() bool { return takesAWrite(c) })
		drainAndRemove(c, "store-4")
		c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
	})
}

// To the meta nodes, this honest store looks as the thief does above.
func TestAStoreThatKnowsBetterIsHeardAfterItsSealersRemoval(t *testing.T) {
	t.Parallel()
	rig.Play(t, withASpareMetaNode, func(c *rig.Cluster) {
		others := slices.Concat(allMetas, []string{"meta-4"}, allStores)
		backup := backUpMachines(c, others)
		c.Must(c.Append("default/later", []byte("later")))
		c.Sleep(time.Minute)
		sealer := c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[1].Replicas[0]).Name
		c.CutPower("store-4")
		restartMachines(c, others, backup)
		c.Until("a write", time.Minute, func() bool { return takesAWrite(c) })
		drainAndRemove(c, sealer)
		c.Start("store-4")
		c.Until("the groups to stop", 10*time.Second, func() bool { return status(c).OutdatedGroups > 0 })
	})
}
