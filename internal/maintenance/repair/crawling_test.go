package repair_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// One store takes 15 minutes for each copy, though it never stops. Meanwhile another one dies.
func TestACrawlingCopyHoldsUpNoOtherRepair(t *testing.T) {
	t.Parallel()
	const slabBytes = 24 << 20
	rig.Play(t, rig.Shape{Stores: 7}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(context.Background()))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/long", 0, make([]byte, 3*slabBytes)))
		c.Sleep(time.Minute)
		crawling := records(c)[0].Copies[0].Store
		var others []string
		for i := range 7 {
			if name := fmt.Sprint("store-", i+1); name != crawling {
				others = append(others, name)
			}
		}
		c.PlantSlabs(3, others[:3]...)
		c.CutPower(crawling)
		c.Wipe(crawling)
		c.Overhear = func(from string, _, response rpc.Message) {
			if read, ok := response.(*store.PooledBuffer); ok && from == crawling {
				task.Sleep(context.Background(), c.Processes[from], 15*time.Minute/slabBytes*time.Duration(len(read.Frames)))
			}
		}
		c.Start(crawling)
		c.Sleep(30 * time.Second)
		c.CutPower(others[0])
		c.Until("the dead store's copies to be replaced", 6*time.Minute, func() bool { return countOn(c, others[0]) == 0 })
	})
}
