package files_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func stopShard2(c *rig.Cluster) {
	c.CutPower("meta-3")
	c.Until("a shard to be down", time.Minute, func() bool { return c.Meta.IsDown(2) })
}

// bindBatches uses enough ids for some to fall to each shard.
func bindBatches(c *rig.Cluster, name string, want error) {
	for id := range 16 {
		err := c.Files.BindBatch(context.Background(), "default", fmt.Sprint("id-", id), name)
		c.Check(errors.Is(err, want), "id %d got %v, want %v", id, err, want)
	}
}

func TestAStoppedShardHoldsUpNoBatch(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		stopShard2(c)
		bindBatches(c, "one", nil)
		bindBatches(c, "another", files.ErrKeyReused)
	})
}

func TestAnIDIsRecognizedAfterItsShardHasStopped(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		bindBatches(c, "one", nil)
		stopShard2(c)
		bindBatches(c, "another", files.ErrKeyReused)
	})
}

func TestAnIDIsRecognizedAfterItsShardHasReturned(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		stopShard2(c)
		bindBatches(c, "one", nil)
		c.Start("meta-3")
		c.Until("the shard to be back", time.Minute, func() bool { return !c.Meta.IsDown(2) })
		c.CutPower("meta-2")
		c.Until("the other shard to be down", time.Minute, func() bool { return c.Meta.IsDown(1) })
		bindBatches(c, "another", files.ErrKeyReused)
	})
}

func TestABatchDoesNotWaitForAShardThatHasJustStopped(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Shards: 4}, func(c *rig.Cluster) {
		putText(c, c.NameIn(2), "shows that the shard runs")
		c.CutPower("meta-3")
		began := c.Runtime.Elapsed()
		bindBatches(c, "one", nil)
		bindBatches(c, "another", files.ErrKeyReused)
		bindBatches(c, "one", nil)
		c.Check(c.Runtime.Elapsed()-began < 3*time.Second, "the batches took %v", c.Runtime.Elapsed()-began)
	})
}

func TestNoIDIsBoundByAFewShards(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 4, Shards: 3}, func(c *rig.Cluster) {
		c.CutPower("meta-4")
		stopShard2(c)
		bindBatches(c, "one", meta.ErrUnavailable)
	})
}
