package repair_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAStuckShardDoesNotStopTheOthersRepair(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, cancel := c.Runtime.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		looks := 0
		local := rig.StuckFirstShard{Context: ctx, Runtime: c.Runtime, Peeked: func(query *catalog.Query) {
			if query.GetSuspects() != nil {
				looks++
			}
		}}
		repair.New(c.Inspector.Checker, local, slog.New(slog.DiscardHandler)).Run(ctx)
		c.Check(looks >= 15, "the sound shard was asked for suspects %d times in a minute", looks)
	})
}
