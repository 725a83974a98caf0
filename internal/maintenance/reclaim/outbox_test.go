package reclaim_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

func namesOfShard(c *rig.Cluster, shard uint32, prefix string, count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("default/", prefix, i); entry.ShardOfName(name, c.Meta.Shards()) == shard {
			names = append(names, name)
		}
	}
	return names
}

// Some files of shard 1 were renamed to names of shard 3, and expire while shard 3 is down.
// Slabs that are written after that have nothing to do with shard 3, and must not wait for it.
func TestMessagesForAStoppedShardHoldUpNoOtherSlab(t *testing.T) {
	knownbug.Open(t, "outbox-blocked-by-a-stopped-shard")
	for name, renamed := range map[string]int{"control with 1000 messages": 1000, "with 1100 messages": 1100} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 4, Shards: 3}, func(c *rig.Cluster) {
				ctx := context.Background()
				change := func(request files.Request) {
					_, err := c.Files.Change(ctx, &request)
					c.Must(err)
				}
				from, to := namesOfShard(c, 1, "from", renamed), namesOfShard(c, 3, "to", renamed)
				task.Each(c.Runtime, renamed, 32, func(i int) {
					change(files.Request{Verb: catalog.Verb_VERB_PUT, Name: from[i], Expiry: &entry.Expiry{Ttl: int64(2 * time.Minute)}})
					change(files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from[i], Destination: to[i]})
				})
				c.CutPower(c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[3].Replicas[0]).Name)
				c.Sleep(5 * time.Minute)

				var slabs []uint64
				for _, name := range namesOfShard(c, 1, "later", 10) {
					body := bytes.Repeat([]byte{7}, 2<<20)
					change(files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(body), Length: int64(len(body))})
					_, err := c.Files.Layout(ctx, name, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
						slabs = append(slabs, x.Chunk.Slab)
						return nil
					})
					c.Must(err)
					c.Sleep(15 * time.Second)
					change(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
				}
				c.Sleep(30 * time.Minute)
				records, err := c.Meta.Slabs(ctx, slabs)
				c.Must(err)
				if len(records.Found) > 0 {
					t.Errorf("%d of the %d slabs of deleted files are still there after 30 minutes", len(records.Found), len(slabs))
				}
			})
		})
	}
}
