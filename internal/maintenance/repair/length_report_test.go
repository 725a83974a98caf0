package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Two shards stop while a slab is open. Its home shard is back after half a minute, and the other stays down.
// The gateway never dies, so the slab's repair must not wait for that other shard.
func TestASlabIsRepairedAlthoughItsHomeMissedTheWritersReport(t *testing.T) {
	knownbug.Open(t, "lost-length-report-stops-repair")
	for name, homeIsAway := range map[string]time.Duration{"control": 0, "home away for 30 s": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				nodeOf := func(shard int) string {
					return c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[shard].Replicas[0]).Name
				}
				file, content := c.NameIn(1), bytes.Repeat([]byte{7}, 100)
				for home := uint32(0); home != 1; {
					c.Sleep(chunks.LongestSlabAge)
					c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
					_, err := c.Files.Layout(ctx, file, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
						home = entry.ShardOf(x.Chunk.Slab)
						return nil
					})
					c.Must(err)
				}
				lost := c.Stores(file)[0]
				c.CutPower(nodeOf(2))
				if homeIsAway > 0 {
					c.Processes[nodeOf(1)].Kill()
					c.Sleep(homeIsAway)
					c.Start(nodeOf(1))
				}
				c.Sleep(time.Minute)
				c.Processes[lost].Kill()
				c.Sleep(30 * time.Minute)
				c.Check(bytes.Equal(c.Read(file), content), "the file is wrong")
				if stores := c.Stores(file); slices.Contains(stores, lost) {
					t.Errorf("%s has been dead for 30 minutes, and the file is still on %v", lost, stores)
				}
			})
		})
	}
}
