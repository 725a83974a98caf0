package reclaim_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/reclaim"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAStuckShardDoesNotStopTheOthersGarbageCollection(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, cancel := c.Runtime.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		looks := 0
		local := rig.StuckFirstShard{Context: ctx, Runtime: c.Runtime, Peeked: func(*catalog.Query) { looks++ }}
		reclaim.Reclaimer{Runtime: c.Runtime, Meta: c.Meta, Logger: slog.New(slog.DiscardHandler), Local: local}.Run(ctx)
		c.Check(looks >= 50, "the sound shard was looked at %d times in a minute", looks)
	})
}
