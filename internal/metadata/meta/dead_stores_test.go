package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

func TestMetaNodesRestartWithoutStoresThatHoldNothingNeeded(t *testing.T) {
	knownbug.Open(t, "restart-waits-for-dead-stores")
	for name, of := range map[string]struct {
		stores, dead int
		apart        time.Duration
	}{
		"three of six died in turn, and all is repaired":  {6, 3, 10 * time.Minute},
		"two of four do not come back from the power cut": {4, 2, 0},
		"the control: two of six":                         {6, 2, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: of.stores}, func(c *rig.Cluster) {
				c.Must(c.Append("default/file", []byte("bytes")))
				c.Sleep(time.Minute)
				for i := range of.dead {
					c.CutPower(fmt.Sprint("store-", i+1))
					c.Sleep(of.apart)
				}
				found, err := c.Inspector.Fsck(context.Background())
				c.Check(err == nil && found.MissingChunks == 0 && (of.apart == 0 || found.UnderReplicatedChunks == 0), "before the restart: %+v, %v", found, err)
				c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")

				restart(c, allMetas, backUp(c, allMetas)) // On their own, current folders.
				c.Sleep(10 * time.Minute)
				_, err = c.Files.Stat(context.Background(), "default/file")
				c.Check(err == nil, "ten minutes after the restart: %v\n%q", err, status(c).Problems[0])
			})
		})
	}
}
