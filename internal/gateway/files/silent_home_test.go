package files_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func cutPowerOfShard(c *rig.Cluster, shard uint32) {
	c.CutPower(c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[shard].Replicas[0]).Name)
}

func placedExtentsOf(c *rig.Cluster, name string) (extents []files.PlacedExtent) {
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
		extents = append(extents, x)
		return nil
	})
	c.Must(err)
	return extents
}

// readUncached reads as a gateway would that has never met the slabs.
func readUncached(c *rig.Cluster, extents ...files.PlacedExtent) []byte {
	last := extents[len(extents)-1]
	content := make([]byte, last.Offset+last.Length)
	var parts []chunks.Part
	for _, x := range extents {
		parts = append(parts, chunks.Part{Extent: x.Extent, Into: content[x.Offset:][:x.Length]})
	}
	reader := chunks.NewClient(c.Runtime, c.Meta, nil, c.Inspector.Stores, slog.New(slog.DiscardHandler))
	c.Must(reader.Read(context.Background(), parts))
	return content
}

func noiseOfLength(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It cannot fail.
	return data
}

func TestAFileIsReadWhileItsSlabsHomeIsDown(t *testing.T) {
	for _, deadStores := range []int{0, 2} {
		t.Run(fmt.Sprint(deadStores, " dead stores"), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 5}, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				file, content := c.NameIn(1), []byte("a line")
				var last files.PlacedExtent
				for last.Extent == nil || entry.ShardOf(last.Chunk.Slab) != 2 {
					c.Sleep(chunks.LongestSlabAge)
					c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
					last = placedExtentsOf(c, file)[0]
				}
				cutPowerOfShard(c, 2)
				for _, store := range last.Stores[:deadStores] {
					c.CutPower(store)
				}
				c.Check(bytes.Equal(readUncached(c, last), content), "the file is wrong")
			})
		})
	}
}

// The reader has its layout, and then the file's own shard stops.
func TestAReadWithItsLayoutNeedsNoShard(t *testing.T) {
	for _, tier := range []entry.Tier{entry.Tier_TIER_HOT, entry.Tier_TIER_COLD} {
		t.Run(tier.String(), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: 2, Stores: 9}, func(c *rig.Cluster) {
				ctx, file, content := context.Background(), c.NameIn(2), noiseOfLength(2<<20)
				c.Must(c.Write(catalog.Verb_VERB_PUT, file, 0, content))
				_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: file, Tier: tier})
				c.Must(err)
				c.Sleep(3 * time.Minute)
				extents := placedExtentsOf(c, file)
				c.Check(extents[0].Chunk.Code.Striped() == (tier == entry.Tier_TIER_COLD), "the file is in %v", extents[0].Chunk.Code)
				cutPowerOfShard(c, 2)
				c.CutPower(extents[0].Stores[0])
				c.CutPower(extents[0].Stores[1])
				c.Check(bytes.Equal(readUncached(c, extents...), content), "the file is wrong")
			})
		})
	}
}

func TestAnUploadIsRecordedInItsFilesShard(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 8}, func(c *rig.Cluster) {
		ctx, born, renamed := context.Background(), c.NameIn(3), c.NameIn(5)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append(born, noiseOfLength(2<<20)))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: born, Destination: renamed})
		c.Must(err)
		c.Must(c.Append(renamed, noiseOfLength(2<<20)))
		elsewhere := func(x files.PlacedExtent) bool { return entry.ShardOf(x.Chunk.Slab) != 3 }
		c.Check(!slices.ContainsFunc(placedExtentsOf(c, renamed), elsewhere), "a slab is recorded in another shard")
	})
}
