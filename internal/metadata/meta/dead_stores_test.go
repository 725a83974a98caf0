package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func restartBesideDeadStores(t *testing.T, stores, dead int, apart time.Duration) {
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: stores}, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("bytes")))
		c.Sleep(time.Minute)
		for i := range dead {
			c.CutPower(fmt.Sprint("store-", i+1))
			c.Sleep(apart)
		}
		found, err := c.Inspector.Fsck(context.Background())
		c.Check(err == nil && found.MissingChunks == 0 && found.UnderReplicatedChunks == 0, "before the restart: %+v, %v", found, err)
		c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")

		restart(c, allMetas, backUp(c, allMetas)) // On their own, current folders.
		c.Sleep(10 * time.Minute)
		_, err = c.Files.Stat(context.Background(), "default/file")
		c.Check(err == nil, "ten minutes after the restart: %v\n%q", err, status(c).Problems[0])
	})
}

func TestMetaNodesRestartWithoutStoresThatHoldNothingNeeded(t *testing.T) {
	t.Parallel()
	t.Run("three of six died in turn, and all is repaired", func(t *testing.T) { restartBesideDeadStores(t, 6, 3, 10*time.Minute) })
	t.Run("the control: two of six", func(t *testing.T) { restartBesideDeadStores(t, 6, 2, 10*time.Minute) })
}

// Old machines beside two stores that have missed a change would look just the same.
func TestMetaNodesThatRestartWithoutMostOfThePanelWaitForIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("bytes")))
		dead := c.Witnesses()[:2]
		forEachNode(dead, c.CutPower)
		restart(c, allMetas, backUp(c, allMetas))
		c.Sleep(10 * time.Minute)
		wantNoStart(c, tooFewStores)
		c.Start(dead[0])
		c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
	})
}
