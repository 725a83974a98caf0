package reclaim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func shrinkThreeStores(c *rig.Cluster, diskBytes int64) (stores []string) {
	stores = []string{"store-1", "store-2", "store-3"}
	for _, store := range stores {
		c.Disks[store].CapacityBytes = diskBytes
	}
	return stores
}

func incompressibleBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// putUntilRefusedFor writes files of 20 KiB with numbered names, until none has found room for so long.
func putUntilRefusedFor(c *rig.Cluster, prefix string, patience time.Duration) (written int) {
	const pause = 10 * time.Second
	content := incompressibleBytes(20 << 10)
	for refused := time.Duration(0); refused < patience; {
		err := c.Write(catalog.Verb_VERB_PUT, fmt.Sprint(prefix, written), 0, content)
		if errors.Is(err, chunks.ErrNoSpace) {
			refused += pause
			c.Sleep(pause)
			continue
		}
		c.Must(err)
		written, refused = written+1, 0
	}
	return written
}

// The repacker is up as far as the roster can tell, but can write no slab.
func TestAFullClusterMakesRoomThoughOneRepackerIsCutOffFromAStore(t *testing.T) {
	t.Parallel()
	for _, repacker := range []string{"repacker-1", "repacker-2"} {
		t.Run(repacker, func(t *testing.T) {
			rig.Play(t, rig.Shape{Repackers: 2}, func(c *rig.Cluster) {
				shrinkThreeStores(c, 3<<20)
				first := putUntilRefusedFor(c, "default/", time.Minute)
				c.Cut(repacker, "store-1")
				for i := 0; i < first; i += 3 {
					_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: fmt.Sprint("default/", i)})
					c.Must(err)
				}
				more := putUntilRefusedFor(c, "default/new-", 5*time.Minute)
				c.Check(more >= first/4, "deleting a third of %d files made room for %d", first, more)
			})
		})
	}
}

// The stores cannot ask which of their copies are staged, while the gateway goes on writing to them.
func TestAStoreThatRestartsOutOfTouchKeepsRoomForItsStagedBytes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		ctx, content, stores := context.Background(), incompressibleBytes(100<<10), shrinkThreeStores(c, 10<<20)
		c.Must(c.Repacker.Pause(ctx))
		const before = 38 // With their reservations they take most of the room.
		for i := range before {
			c.Must(c.Append(fmt.Sprint("default/", i), content))
		}
		c.Sleep(20 * time.Second)
		c.Carry = func(_ context.Context, from string, message rpc.Message) error { // They still serve as witnesses.
			if _, asks := message.(*meta.AskRequest); asks && slices.Contains(stores, from) {
				return rpc.ErrNotSent
			}
			return nil
		}
		for _, store := range stores {
			c.CutPower(store)
			c.Start(store)
		}
		written := before
		for refusals := 0; refusals < 100; c.Sleep(20 * time.Millisecond) {
			if c.Append(fmt.Sprint("default/", written), content) == nil {
				written++
			} else {
				refusals++
			}
		}
		c.Check(written > before, "the restarted stores took no write at all")
		c.Carry = nil
		c.Must(c.Repacker.Resume(ctx))
		c.Until("an empty backlog", 5*time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.BacklogFiles == 0 })
		c.Until("room", time.Minute, func() bool { return c.Append("default/new", content) == nil })
	})
}

// What is left of each file is one chunk, which is larger than the emergency space.
func TestTruncatingLongChunksMakesRoomOnTinyDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		shrinkThreeStores(c, 37<<20)
		c.Sleep(5 * time.Second) // A real store tells the size of its disk before it takes a byte.
		for i := range 4 {
			c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/long-", i), 0, incompressibleBytes(8<<20)))
		}
		putUntilRefusedFor(c, "default/", time.Minute)
		for i := range 4 {
			c.Must(c.Write(catalog.Verb_VERB_TRUNCATE, fmt.Sprint("default/long-", i), 6<<20, nil))
		}
		more := putUntilRefusedFor(c, "default/new-", 5*time.Minute)
		c.Check(more >= 100, "cutting off 8 MiB made room for %d KiB", 20*more)
	})
}
