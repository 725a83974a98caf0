package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/test/rig"
)

func awaitRemoval(c *rig.Cluster, store string) {
	c.Until("the removal of "+store, 5*time.Minute, func() bool {
		c.Sleep(5 * time.Second)
		return c.Operator().Remove(context.Background(), store) == nil
	})
}

// The stores that are away have the last honest copies.
func TestAStoreThatIsAwayIsNotRemovedWithACopyThatIsStillNeeded(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1, Stores: 5}, func(c *rig.Cluster) {
		ctx := context.Background()
		content, record := forgeable(c, entry.Tier_TIER_HOT)
		forge(c, record, 0)
		away := repairUnconfirmed(c, record)
		for _, name := range away {
			c.Must(c.Operator().Drain(ctx, name))
		}
		c.Sleep(time.Minute)
		for _, name := range away {
			if err := c.Operator().Remove(ctx, name); !errors.Is(err, members.ErrRefused) {
				t.Errorf("removing %s gave %v", name, err)
			}
		}
		c.Start(away[0])
		c.Sleep(time.Minute)
		wantEveryRange(c, content)
		awaitRemoval(c, away[1])
		awaitRemoval(c, away[0])
		c.CutPower(away[0])
		wantEveryRange(c, content)
	})
}

func TestDeadStoresWithKeptCopiesCanBeRemovedWhileRepackingIsPaused(t *testing.T) {
	for tier, stores := range map[entry.Tier]int{entry.Tier_TIER_HOT: 5, entry.Tier_TIER_COLD: 12} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1, Stores: stores}, func(c *rig.Cluster) {
				content, record := forgeable(c, tier)
				c.Must(c.Repacker.Pause(context.Background()))
				dead := repairUnconfirmed(c, record)
				for _, name := range dead {
					c.Must(c.Operator().Drain(context.Background(), name))
				}
				for _, name := range dead {
					awaitRemoval(c, name)
				}
				c.Check(bytes.Equal(c.Read(forgedName), content), "the file is wrong")
				c.Check(!slices.ContainsFunc(c.Stores(forgedName), func(s string) bool { return slices.Contains(dead, s) }), "the file is on %v", c.Stores(forgedName))
			})
		})
	}
}

func nodeOfShard(c *rig.Cluster, shard int) string {
	return c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[shard].Replicas[0]).Name
}

// The file's own shard is silent as the upload begins, so the other one records its slab.
func TestAnUploadIsRescuedFromASlabOfAStoppedShard(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		file, content := c.NameIn(1), noise(2<<20)
		own := c.Processes[nodeOfShard(c, 1)]
		own.Pause()
		c.Processes["repacker-1"].AfterFunc(6*time.Second, own.Resume)
		c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
		c.Check(entry.ShardOf(slabOf(c, file)) == 2, "the upload is recorded in its own shard")
		c.Sleep(time.Minute)
		holders := c.Stores(file)
		stopSecondShard(c)
		for _, store := range holders {
			c.CutPower(store)
			c.Sleep(90 * time.Second)
		}
		c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
	})
}

// A rescue leaves the slab as it is, with the stopped shard's bytes at its end. Once those have moved too, the slab goes.
func TestARescueFromAnUnmeasuredSlabKeepsAStoppedShardsBytes(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		near, far, content := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		open := stageTogetherInFirstShard(c, content, near, far)
		holders, node := c.Stores(near), nodeOfShard(c, 2)
		c.Isolate("gateway-1")
		c.CutPower(node)
		c.CutPower(holders[0])
		c.CutPower(holders[1])
		c.Sleep(90 * time.Second)
		c.CutPower(holders[2])
		c.Heal()
		c.Check(bytes.Equal(c.Read(near), content), "the running shard's file is wrong")
		c.Start(holders[2])
		c.Start(node)
		c.Sleep(time.Minute)
		c.Check(bytes.Equal(c.Read(far), content), "the stopped shard's file is wrong")
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the slab's deletion", 5*time.Minute, func() bool {
			c.Sleep(5 * time.Second)
			return !slices.ContainsFunc(records(c), func(s *catalog.Slab) bool { return s.Id == open })
		})
	})
}

// One store dies and another claims a longer copy, so the slab closes at a length that no copy has.
func TestASlabThatALyingStoreMadeTooLongIsRescuedForEveryShard(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 6}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		near, far, content := c.NameIn(1), c.NameIn(2), bytes.Repeat([]byte{7}, 100)
		open := stageTogetherInFirstShard(c, content, near, far)
		holders, node := c.Stores(near), nodeOfShard(c, 2)
		c.CutPower(node)
		c.CutPower(holders[0])
		closing := &catalog.CloseSlab{Slab: open, Holders: []uint32{1}, SilentShards: []uint32{2}, MeasuredLength: new(int64(100 << 20))}
		_, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_CloseSlab{CloseSlab: closing}})
		c.Must(err)
		c.Sleep(3 * time.Minute)
		c.Check(slabOf(c, near) != open, "the running shard's file has not moved")
		c.Start(node)
		c.Sleep(3 * time.Minute)
		c.CutPower(holders[1])
		c.CutPower(holders[2])
		for _, name := range []string{near, far} {
			c.Check(bytes.Equal(c.Read(name), content), "%s is wrong", name)
		}
	})
}

func stageInSecondShard(c *rig.Cluster, file string) (content []byte) {
	content = bytes.Repeat([]byte{7}, 100)
	for slab := uint64(0); entry.ShardOf(slab) != 2; slab = slabOf(c, file) {
		c.Sleep(chunks.LongestSlabAge)
		c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
	}
	return content
}

// No shard scrubs such a slab, so the repacker reads it every hour.
func TestASlabOfAStoppedShardIsLeftAloneUntilItRots(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Lasts: 3 * time.Hour}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		file := c.NameIn(1)
		content := stageInSecondShard(c, file)
		record, chunk := recordOfLastSlab(c, file), chunksOfFile(c, file)[0]
		swaps := func() int64 {
			answer, err := c.Meta.Ask(context.Background(), 1, catalog.SummaryQuery())
			c.Must(err)
			return answer.Summary.Swaps
		}
		stopSecondShard(c)
		c.Sleep(62 * time.Minute)
		c.Check(swaps() == 0, "the pause was broken without need")
		spoilCopy(c, record, 2, chunk.Offset+50)
		c.Sleep(60 * time.Minute)
		c.Check(swaps() == 1 && entry.ShardOf(slabOf(c, file)) == 1 && bytes.Equal(c.Read(file), content), "the file has not moved")
	})
}

func TestAFullClusterRescuesStagedBytesIntoTheirReservedRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	loseStoresOfAStoppedHome(t, func(c *rig.Cluster) {
		for i := range 6 {
			c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = 1 << 20
		}
		name := "default/filler"
		for entry.ShardOfName(name, 2) != 1 {
			name += "s"
		}
		c.Until("a full cluster", 5*time.Minute, func() bool {
			_ = c.Append(name, make([]byte, 100<<10)) // It is refused in the end.
			return placement.Full(c.Meta.Roster())
		})
	})
}
