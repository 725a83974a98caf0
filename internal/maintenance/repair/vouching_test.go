package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The kept copies go on the word of the forger and of one true copy, while a forged one is out of reach.
// Later that one confirms the forger, and the true one is replaced.
func TestACopyThatVouchedForAKeptOneIsKeptInItsTurn(t *testing.T) {
	for way, giveUp := range map[string]func(c *rig.Cluster, store string){
		"waived":   func(*rig.Cluster, string) {},
		"compared": (*rig.Cluster).Start,
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
				content, record := forgeable(c, entry.Tier_TIER_HOT)
				c.Must(c.Repacker.Pause(context.Background()))
				forge(c, record, 0)
				away := repairUnconfirmed(c, record)
				c.Carry = keepFilesInTheirSlabs
				drainEach(c, away)
				repaired := recordOfLastSlab(c, forgedName)
				vouching, misled := repaired.Copies[1], repaired.Copies[2]
				c.CutPower(misled.Store)
				forge(c, record, 0) // It flips the bit back.
				c.CutPower(vouching.Store)
				c.Must(c.Disks[vouching.Store].Mount(c.Processes["gateway-1"]).Remove(fileOf(repaired, 1)))
				c.Must(c.Disks[vouching.Store].Mount(c.Processes["gateway-1"]).Sync())
				c.Start(vouching.Store)
				c.Until("a true copy", 5*time.Minute, func() bool {
					c.Sleep(time.Second)
					return recordOfLastSlab(c, forgedName).Copies[1].Id != vouching.Id
				})
				for _, name := range away {
					giveUp(c, name)
				}
				c.Until("the end of the kept copies", 5*time.Minute, func() bool {
					c.Sleep(5 * time.Second)
					return len(recordOfLastSlab(c, forgedName).Kept) == 0
				})
				c.Start(misled.Store)
				for _, name := range away {
					awaitRemoval(c, name)
					c.CutPower(name)
				}
				forge(c, record, 0)
				c.CutPower(vouching.Store)
				c.Carry = nil
				c.AddStore("store-6", "")
				c.Until("a repair", 5*time.Minute, func() bool {
					c.Sleep(5 * time.Second)
					return !slices.Contains(c.Stores(forgedName), vouching.Store)
				})
				c.Start(vouching.Store)
				c.Sleep(2 * time.Minute)
				c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
			})
		})
	}
}

// keepFilesInTheirSlabs loses the question with which a rescue begins to empty a slab.
func keepFilesInTheirSlabs(_ context.Context, _ string, message rpc.Message) error {
	request, _ := message.(*meta.AskRequest)
	if slices.ContainsFunc(request.GetQueries(), func(query *catalog.Query) bool { return query.GetOccupants() != nil }) {
		return context.DeadlineExceeded
	}
	return nil
}

func TestNoKeptCopyIsWaivedOnAStoreInService(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
		_, record := forgeable(c, entry.Tier_TIER_HOT)
		repairUnconfirmed(c, record)
		for id := range recordOfLastSlab(c, forgedName).NextCopy {
			_, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_WaiveCopy{WaiveCopy: &catalog.KeptCopy{Slab: record.Id, Copy: id}}})
			c.Must(err)
		}
		now := recordOfLastSlab(c, forgedName)
		c.Check(len(now.Kept) == 2 && len(now.Copies) == 3, "the slab is %v", now)
	})
}

// onQuery runs a function whenever a gateway is about to ask a shard.
func onQuery(c *rig.Cluster, see func(*catalog.Query)) {
	c.Carry = func(_ context.Context, from string, message rpc.Message) error {
		if request, ok := message.(*meta.AskRequest); ok && from == "gateway-1" {
			for _, query := range request.Queries {
				see(query)
			}
		}
		return nil
	}
}

func TestAWriteDuringADrainsCheckBreaksNoPause(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
		content, record := forgeable(c, entry.Tier_TIER_HOT)
		c.Must(c.Repacker.Pause(context.Background()))
		dead, written := repairUnconfirmed(c, record), false
		onQuery(c, func(query *catalog.Query) {
			if query.GetAudit() != nil && !written {
				written, content[100] = true, 'x'
				c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, forgedName, 100, content[100:101]))
			}
		})
		drainEach(c, dead)
		for _, name := range dead {
			awaitRemoval(c, name)
		}
		c.Check(written && chunksOfFile(c, forgedName)[0].Slab == record.Id, "the file has moved")
		c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
	})
}

func TestAGatewayWatchesOnlyAnOutageAndAsOftenAsARepacker(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.CutPower("repacker-1")
		looksIn := func(span time.Duration) (looks int) {
			onQuery(c, func(query *catalog.Query) {
				if query.GetDependentHolds() != nil || query.GetKeeping() != nil {
					looks++
				}
			})
			c.Sleep(span)
			return looks
		}
		c.Check(looksIn(time.Minute) == 0, "a healthy cluster was watched")
		stopSecondShard(c)
		c.Sleep(20 * time.Second)
		looks := looksIn(time.Minute)
		c.Check(looks >= 6, "it looked %d times in a minute", looks)
	})
}
