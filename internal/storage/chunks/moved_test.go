package chunks_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// The gateway knows where the slab was. Too few of those stores still answer for it, and the first does not answer at all.
func TestAReadFindsMovedCopiesWhileAStoreIsFrozen(t *testing.T) {
	for name, stored := range map[string]struct {
		stores, moved int
		write         func(c *rig.Cluster) []byte
	}{
		"copies": {5, 2, func(c *rig.Cluster) []byte {
			content := bytes.Repeat([]byte("warm"), 1<<19)
			c.Must(c.Repacker.Pause(context.Background()))
			c.Must(c.Append(coldName, content))
			return content
		}},
		"stripes": {12, 3, func(c *rig.Cluster) []byte { return newColdFile(c, 1<<20, 256).content }},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: stored.stores}, func(c *rig.Cluster) {
				content := stored.write(c)
				c.Read(coldName)
				before := c.Stores(coldName)
				drained := before[1:][:stored.moved]
				for _, store := range drained {
					c.Must(c.Operator().Drain(context.Background(), store))
				}
				c.Until("the moves", 5*time.Minute, func() bool {
					return !slices.ContainsFunc(c.Stores(coldName), func(store string) bool { return slices.Contains(drained, store) })
				})
				c.Sleep(time.Minute)
				c.Processes[before[0]].Pause()
				began := c.Runtime.Elapsed()
				c.Check(bytes.Equal(c.Read(coldName), content), "the content is wrong")
				c.Check(c.Runtime.Elapsed()-began < 500*time.Millisecond, "the read took %v", c.Runtime.Elapsed()-began)
			})
		})
	}
}
