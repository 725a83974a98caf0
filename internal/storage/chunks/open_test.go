package chunks_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func TestANewSlabCostsOneCommitWhenAllAreSuddenlySlow(t *testing.T) {
	const commit = time.Second
	for _, shards := range []int{1, 4, 16} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: shards}, func(c *rig.Cluster) {
				w := newWriter(c)
				c.CommitDelay = commit
				_, took := w.write(w.newSlabWriter(0), []byte{1})
				c.Check(took > commit && took < commit*3/2, "a write waited %v of simulated time", took)
			})
		})
	}
}

func TestANewSlabDoesNotWaitForAShardThatIsDown(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 2, Shards: 2}, func(c *rig.Cluster) {
		w, slowest := newWriter(c), time.Duration(0)
		c.Processes["meta-2"].Pause()
		for range 40 {
			_, took := w.write(w.newSlabWriter(0), []byte{1})
			slowest = max(slowest, took)
		}
		c.Check(slowest > 50*time.Millisecond && slowest < 200*time.Millisecond, "the slowest write waited %v of simulated time", slowest)
	})
}

func TestOneRefusalTellsAWriterOfADrain(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4, Shards: 16}, func(c *rig.Cluster) {
		ctx, w := context.Background(), newWriter(c)
		drained, err := c.Meta.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_Drain{Drain: "store-1"}})
		c.Must(err)
		c.Must(c.Meta.EachShard(func(shard uint32) error { return c.Meta.CordonStores(ctx, shard, drained) }))
		refusals := 0
		onResults(c, func(result *catalog.Result) {
			if result.Outcome == catalog.Outcome_OUTCOME_CONDITION_FAILED {
				refusals++
			}
		})
		for range 20 {
			w.write(w.newSlabWriter(0), []byte{1})
		}
		c.Check(refusals == 1, "%d slabs were refused", refusals)
	})
}
