package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/repair"
	"fernhill.example/quarry/test/rig"
)

// Any shard may name a staging slab, so none closes while one shard is down.
func TestAShardThatIsDownHoldsUpNoOtherShardsRepairs(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		file := c.NameIn(1)
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Append(file, []byte("packed")))
		c.Must(c.Repacker.File(context.Background(), c.Stat(file)))
		c.Sleep(time.Minute)
		lost := c.Stores(file)[0]

		c.Processes[c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name].Kill()
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, file, 0, []byte("P")))
		c.Processes[lost].Kill()
		c.Until("the repair", repair.Grace+2*time.Minute, func() bool { return !slices.Contains(c.Stores(file), lost) })
		c.Check(string(c.Read(file)) == "Packed", "the file is wrong")
	})
}
