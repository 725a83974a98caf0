package repair_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

func forEachTierOfKeptCopies(t *testing.T, script func(c *rig.Cluster, content []byte, record *catalog.Slab)) {
	t.Helper()
	for tier, stores := range map[entry.Tier]int{entry.Tier_TIER_HOT: 5, entry.Tier_TIER_COLD: 8} {
		t.Run(tier.String(), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1, Stores: stores}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				c.CutPower("repacker-1")
				script(c, content, record)
			})
		})
	}
}

func drainEach(c *rig.Cluster, stores []string) {
	for _, name := range stores {
		c.Must(c.Operator().Drain(context.Background(), name))
	}
}

// After the drains have begun the stores fill up, so that nothing could be rewritten.
func TestDeadStoresWithKeptCopiesGoWithoutARepackerOrRoom(t *testing.T) {
	forEachTierOfKeptCopies(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
		dead := repairUnconfirmed(c, record)
		drainEach(c, dead)
		for _, node := range c.Meta.Roster().Able("store") {
			c.Disks[node.Name].CapacityBytes = 1
		}
		for _, name := range dead {
			awaitRemoval(c, name)
		}
		c.Until("a full cluster", time.Minute, func() bool { return placement.Full(c.Meta.Roster()) })
		c.Check(slabOf(c, forgedName) == record.Id && bytes.Equal(c.Read(forgedName), content), "the file has moved or changed")
	})
}

// The forger feeds the repair a lie, and then shows readers the truth. Of a stripe only parity is rebuilt, which no read looks at.
func TestAForgerThatShowsTheTruthGetsNoKeptCopyWaived(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	forEachTierOfKeptCopies(t, func(c *rig.Cluster, content []byte, record *catalog.Slab) {
		forge(c, record, 0)
		dead := record.Stores()[record.Code.Needed():]
		for _, name := range dead {
			c.CutPower(name)
		}
		c.Sleep(2 * time.Minute)
		forge(c, record, 0) // It flips the bit back.
		drainEach(c, dead)
		for _, name := range dead {
			awaitRemoval(c, name)
		}
		c.CutPower(record.Copies[0].Store)
		c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
	})
}

// A frame rots in all listed copies, so only the stores that are away have it.
func TestADrainWaitsAndSaysWhyWhileAKeptCopyHasALostFrame(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
		ctx := context.Background()
		content, record := forgeable(c, entry.Tier_TIER_HOT)
		c.Must(c.Repacker.Pause(ctx))
		away := repairUnconfirmed(c, record)
		for position := range record.Copies {
			spoilCopy(c, recordOfLastSlab(c, forgedName), position, slab.FrameHeaderBytes+10)
		}
		drainEach(c, away)
		c.Sleep(2 * time.Minute)
		list, err := c.Operator().List(ctx)
		c.Must(err)
		waiting := list.Nodes[slices.IndexFunc(list.Nodes, func(m members.Member) bool { return m.Name == away[0] })]
		c.Check(waiting.CopiesLeft == 1 && waiting.CopiesKept == 1, "the store is listed as %+v", waiting)
		c.Check(errors.Is(c.Operator().Remove(ctx, away[0]), members.ErrRefused), "its removal was not refused")
		c.Start(away[0])
		awaitRemoval(c, away[1])
		awaitRemoval(c, away[0])
		c.CutPower(away[0])
		c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
	})
}

func spoilCopy(c *rig.Cluster, record *catalog.Slab, position int, offset int64) {
	file, err := c.Disks[record.Copies[position].Store].Mount(c.Processes["gateway-1"]).Open(fileOf(record, position))
	c.Must(err)
	_, err = file.WriteAt([]byte("rot"), offset)
	c.Must(err)
	c.Must(file.Sync())
}

func TestAGatewayRescuesFilesWhileNoRepackerIsUp(t *testing.T) {
	loseStoresOfAStoppedHome(t, func(c *rig.Cluster) { c.CutPower("repacker-1") })
}

// One slab has a linked file, a renamed one and a part of an unfinished upload.
func TestSeveralRepackersRescueEveryKindOfFile(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6, Repackers: 3}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		var names []string
		for name := "default/f"; len(names) < 5; name += "s" {
			if entry.ShardOfName(name, 2) == 1 {
				names = append(names, name)
			}
		}
		content := stageInSecondShard(c, names[0])
		c.Must(c.Write(catalog.Verb_VERB_PUT, names[2], 0, content))
		for i, verb := range []catalog.Verb{catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME} {
			_, err := c.Files.Change(ctx, &files.Request{Verb: verb, Name: names[2*i], Destination: names[2*i+1]})
			c.Must(err)
		}
		var upload string
		var err error
		for upload == "" || entry.ShardOfName(entry.UploadName(names[4], upload), 2) != 1 { // Its random id decides its shard.
			upload, err = c.Files.BeginUpload(ctx, names[4], "", nil, entry.Tier_TIER_HOT)
			c.Must(err)
		}
		_, err = c.Files.PutPart(ctx, files.Request{Name: names[4], Body: bytes.NewReader(content), Length: int64(len(content))}, upload, 1)
		c.Must(err)
		holders := c.Stores(names[0])
		node := stopSecondShard(c)
		for _, store := range holders {
			c.CutPower(store)
			c.Sleep(90 * time.Second)
		}
		c.Start(node)
		c.Sleep(10 * time.Second)
		_, err = c.Files.CompleteUpload(ctx, files.Request{Name: names[4]}, upload, &catalog.Assembly{Parts: []*catalog.ChosenPart{{Number: 1}}})
		c.Must(err)
		for _, name := range slices.Delete(names, 2, 3) {
			c.Check(bytes.Equal(c.Read(name), content), "%s is wrong", name)
		}
	})
}
