package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Eight files share a slab, which loses all the disks that it can afford to, and then one frame of a live file.
func TestALostFrameOfOneFileKeepsNoOtherInItsSlab(t *testing.T) {
	t.Parallel()
	for _, tier := range []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 8, Racks: 1}, func(c *rig.Cluster) {
				ctx, content := context.Background(), noise(40<<10)
				c.Must(c.Repacker.Pause(ctx))
				for i := range 8 {
					c.Must(c.Append(fmt.Sprint("default/", i), content))
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: fmt.Sprint("default/", i), Tier: tier})
					c.Must(err)
				}
				c.Must(c.Repacker.Resume(ctx))
				c.Sleep(5 * time.Minute)
				all := records(c)
				c.Check(len(all) == 1 && all[0].Code.Striped() == (tier == entry.Tier_TIER_COLD), "the files are not in one slab: %v", all)
				record, lost := all[0], all[0].Stores()[:2]
				for _, name := range lost {
					c.CutPower(name)
				}
				flip(c, record.Copies[2].Store, fileOf(record, 2), offsetOf(c, "default/3")+100)
				c.Sleep(15 * time.Minute)
				for i := range 8 {
					if name := fmt.Sprint("default/", i); i != 3 {
						c.Check(slabOf(c, name) != record.Id && bytes.Equal(c.Read(name), content), "%s has not moved", name)
					}
				}
				fsck, err := c.Inspector.Fsck(ctx)
				c.Must(err)
				c.Check(fsck.MissingChunks == 1 && fsck.UnderReplicatedChunks == 0, "fsck reports %+v", fsck)
				problems := c.Inspector.Status(ctx).Problems
				c.Check(slices.ContainsFunc(problems, func(p inspect.Problem) bool { return strings.HasPrefix(p.What, "1 slabs have no copy") }), "the problems are %v", problems)

				for _, name := range lost {
					c.Start(name)
				}
				c.Until("health", 15*time.Minute, c.Healthy)
				c.Check(bytes.Equal(c.Read("default/3"), content), "the disks came back, but not the file")
			})
		})
	}
}

// The stores are full, so nothing is repaired. Each copy has a wrong bit, in a frame of its own.
func TestFsckTellsDamageFromLoss(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, content := context.Background(), noise(2<<20)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, content))
		c.Sleep(time.Minute)
		record := records(c)[0]
		for i, held := range record.Copies {
			c.Disks[held.Store].NearlyFull = true
			flip(c, held.Store, fileOf(record, i), int64(i)<<17+1000)
		}
		c.Sleep(2 * time.Minute)
		c.Check(bytes.Equal(c.Read("default/file"), content), "the file is wrong")
		fsck, err := c.Inspector.Fsck(ctx)
		c.Must(err)
		c.Check(fsck.MissingChunks == 0 && fsck.UnderReplicatedChunks > 0, "fsck reports %+v", fsck)
	})
}
