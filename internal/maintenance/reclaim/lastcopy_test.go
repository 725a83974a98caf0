package reclaim_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// A store is away for a while, and its copy is replaced. Then the three stores that have the slab are lost.
// The operator brings the first one back, as the status advises. It has the only bytes that are left.
func TestTheSweepKeepsTheLastCopyOfALiveSlab(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, bytes.Repeat([]byte{7}, 2<<20)))
		c.Sleep(time.Minute)
		away := c.Stores("default/file")[0]
		c.CutPower(away)
		c.Until("the repair", 5*time.Minute, func() bool { return !slices.Contains(c.Stores("default/file"), away) })

		for _, name := range c.Stores("default/file") {
			c.CutPower(name)
		}
		c.Sleep(5 * time.Minute)
		for _, problem := range c.Inspector.Status(ctx).Problems[:1] {
			t.Log(problem.What, problem.Advice)
		}
		before := c.Disks[away].UsedBytes()
		c.Start(away)
		c.Sleep(time.Minute)
		c.NameNewPanels()
		c.Sleep(5 * time.Minute)
		if after := c.Disks[away].UsedBytes(); after < 2<<20 {
			t.Errorf("%s came back with the last copy of a live file (%d KiB), and deleted it (%d KiB are left)", away, before>>10, after>>10)
		}
		c.Check(bytes.Equal(c.Read("default/file"), bytes.Repeat([]byte{7}, 2<<20)), "the file has changed")
	})
}
