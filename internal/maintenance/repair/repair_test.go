package repair_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/repair"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/test/rig"
)

// The staging slab was opened before the shard was known to be down, and so cannot close.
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

// Every store has a staging slab in doubt, about which the shard that is down would have to be asked.
func TestAScanWaitsOnlyOnceForAShardThatIsDown(t *testing.T) {
	const stores = 20
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: stores}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.PlantSlabs(1, "store-1", "store-2", "store-3")
		session := lease.NewSession(c.Runtime, c.Meta, c.Config.ID)
		c.Runtime.Go(func() { session.Run(ctx) })
		c.Must(session.Ensure(ctx, 1))
		c.Processes[c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[2].Replicas[0]).Name].Kill()
		for i := range stores {
			staging := &catalog.Slab{Kind: catalog.SlabKind_SLAB_KIND_STAGING, Writer: session.Holder(), Serial: session.OpenSerial()}
			for j := range 3 {
				staging.Copies = append(staging.Copies, &catalog.Copy{Store: fmt.Sprint("store-", (i+j)%stores+1)})
			}
			result, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_CreateSlab{CreateSlab: staging}})
			c.Check(err == nil && result.Slab != nil, "no staging slab: %v, %v", result, err)
		}
		c.Processes["store-1"].Kill()
		c.Until("the repair", repair.Grace+time.Minute, func() bool { return countOn(c, "store-1") == 3 })
	})
}
