package members_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A cluster begins in one rack, and then gets stores in two more.
func TestStripesFromOneRackOutliveItOnceThereAreThree(t *testing.T) {
	knownbug.Open(t, "old-stripes-die-with-one-rack")
	for name, of := range map[string]struct{ first, inEachNewRack int }{
		"control, 6+2+2 stores": {6, 2}, "6+1+1 stores": {6, 1}, "9+2+2 stores": {9, 2},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: of.first, Racks: 1}, func(c *rig.Cluster) {
				ctx := context.Background()
				fillCold(c, 2)
				for i := range of.inEachNewRack {
					c.AddStore(fmt.Sprint("store-b", i), "rack-b")
					c.AddStore(fmt.Sprint("store-c", i), "rack-c")
				}
				c.Sleep(30 * time.Minute)
				status := c.Inspector.Status(ctx)
				t.Logf("after 30 minutes: healthy is %t, the cold tier says %q, %d files await a repack, and a file is on %v",
					status.Healthy, status.Cold.Redundancy, status.Repack.BacklogFiles, c.Stores("default/0"))

				for i := range of.first {
					c.CutPower(fmt.Sprint("store-", i+1))
				}
				c.Sleep(10 * time.Second)
				reader, err := c.Files.Open(ctx, "default/0", files.Whole)
				c.Must(err)
				defer reader.Close()
				if _, err := reader.WriteTo(io.Discard); err != nil {
					t.Errorf("one rack of three is lost, and a file with it: %v", err)
				}
			})
		})
	}
}
