package reclaim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func TestDeletesMakeRoomInAFullCluster(t *testing.T) {
	for name, fileBytes := range map[string]int{"staged": 100 << 10, "uploaded": 3 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, fileBytes)
				for _, store := range []string{"store-1", "store-2", "store-3"} {
					c.Disks[store].CapacityBytes = 10 << 20
				}
				var names []string
				for {
					name := fmt.Sprint("default/", len(names))
					if err := c.Append(name, content); errors.Is(err, chunks.ErrNoSpace) {
						break
					} else {
						c.Must(err)
					}
					names = append(names, name)
				}
				c.Sleep(time.Minute) // The repacker meets the full disks too.
				c.Check(len(c.Read(names[0])) == fileBytes, "a full cluster is not read")

				for _, name := range names {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
					c.Must(err)
				}
				c.Until("empty stores", 2*time.Minute, func() bool {
					status := c.Inspector.Status(ctx)
					return status.Healthy && status.StoredBytes == 0
				})
				c.Must(c.Append("default/new", content))
			})
		})
	}
}

// The survivors are many times the reserve, and no slab is half dead.
func TestDeletingSomeFilesOfEachSlabMakesRoom(t *testing.T) {
	t.Parallel()
	for name, of := range map[string]struct {
		stores    int
		diskBytes int64
		tier      entry.Tier
	}{"copies": {3, 8 << 20, entry.Tier_TIER_HOT}, "stripes": {6, 4 << 20, entry.Tier_TIER_COLD}} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2, Stores: of.stores}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, 20<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(content)
				for i := range of.stores {
					c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = of.diskBytes
				}
				written := 0
				fill := func() {
					for refusals := 0; refusals < 8; {
						name := fmt.Sprint("default/", written)
						_, err := c.Files.Change(ctx, &files.Request{
							Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(content), Length: int64(len(content)),
							Tier: of.tier, Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
						})
						if errors.Is(err, chunks.ErrNoSpace) {
							refusals++
							c.Sleep(15 * time.Second)
							continue
						}
						c.Must(err)
						written, refusals = written+1, 0
						c.Sleep(time.Second)
					}
				}
				fill()
				first := written
				for i := 0; i < first; i += 3 {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
					c.Must(err)
				}
				fill()
				c.Check(written-first >= first/4, "deleting a third of %d files made room for %d", first, written-first)
				for i := 1; i < first; i += 3 {
					c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", i)), content), "file %d has changed", i)
				}
			})
		})
	}
}

// No staging slab can go before all shards have moved their files out of it.
func TestAClusterFilledWithStagedBytesCanRepackThem(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		ctx, content := context.Background(), make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			c.Disks[store].CapacityBytes = 10 << 20
		}
		for i := 0; c.Append(fmt.Sprint("default/", i), content) == nil; i++ {
		}
		c.Until("an empty backlog", 2*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
		c.Until("room", time.Minute, func() bool { return c.Append("default/new", content) == nil })
	})
}

// All the survivors come due at once, and together are more than the reserves hold.
func TestABacklogLargerThanTheReservesMakesRoom(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		ctx, content := context.Background(), make([]byte, 20<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			c.Disks[store].CapacityBytes = 6 << 20
		}
		written := 0
		fill := func() {
			for refusals := 0; refusals < 120; c.Sleep(time.Second) {
				if refusals++; c.Append(fmt.Sprint("default/", written), content) == nil {
					written, refusals = written+1, 0
				}
			}
		}
		fill()
		first := written
		c.Must(c.Repacker.Pause(ctx))
		for i := 0; i < written; i += 3 {
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
			c.Must(err)
		}
		c.Sleep(2 * time.Minute)
		c.Must(c.Repacker.Resume(ctx))
		fill()
		c.Check(written-first >= first/4, "deleting a third of %d files made room for %d", first, written-first)
	})
}

func TestAStoreThatRestartsKeepsRoomToRepackItsStagedBytes(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		ctx, content := context.Background(), make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		stores, written := []string{"store-1", "store-2", "store-3"}, 0
		for _, store := range stores {
			c.Disks[store].CapacityBytes = 10 << 20
		}
		c.Must(c.Repacker.Pause(ctx))
		for range 3 {
			for ; c.Append(fmt.Sprint("default/", written), content) == nil; written++ {
			}
			for _, store := range stores {
				c.CutPower(store)
				c.Start(store)
			}
			c.Sleep(10 * time.Second)
		}
		c.Must(c.Repacker.Resume(ctx))
		c.Sleep(time.Minute)
		c.Until("an empty backlog", 5*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
		c.Until("room", time.Minute, func() bool { return c.Append("default/new", content) == nil })
	})
}
