package repack_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
	"fernhill.example/quarry/test/testcluster"
)

const mib = 1 << 20

func change(c *rig.Cluster, request files.Request) {
	_, err := c.Files.Change(context.Background(), &request)
	c.Must(err)
}

func makeCold(c *rig.Cluster, name string) {
	change(c, files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD})
}

// settle waits for all repacks, and for the space that they free.
func settle(c *rig.Cluster) {
	c.Until("an empty backlog", 5*time.Minute, func() bool { return c.Inspector.Status(context.Background()).Repack.BacklogFiles == 0 })
	c.Sleep(3 * time.Minute)
}

// readRange checks a range of a file, and returns how many bytes were asked of the stores.
func readRange(c *rig.Cluster, name string, content []byte, from, to int) (fetched int) {
	c.Overhear = func(node string, request, _ rpc.Message) {
		if read, ok := request.(*store.ReadRequest); ok && node == "gateway-1" {
			for _, length := range read.Lengths {
				fetched += int(length)
			}
		}
	}
	reader, err := c.Files.Open(context.Background(), name, files.Range{From: int64(from), To: int64(to)})
	c.Must(err)
	defer reader.Close()
	var got bytes.Buffer
	_, err = reader.WriteTo(&got)
	c.Check(err == nil && bytes.Equal(got.Bytes(), content[from:to]), "bytes %d to %d of %s are wrong: %v", from, to, name, err)
	return fetched
}

func TestAReadFetchesOnlyTheBlocksThatItNeeds(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{3, 9} {
		rig.Play(t, rig.Shape{Stores: stores}, func(c *rig.Cluster) {
			const name = "default/mixed"
			content := testcluster.Mixture(10*mib + 12345)
			c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, content))
			for _, tier := range []string{"hot", "cold"} {
				if tier == "cold" {
					makeCold(c, name)
				}
				settle(c)
				stored := len(content) - int(c.Inspector.Status(context.Background()).CompressionSavedBytes)
				c.Check(stored < len(content)*6/10, "%s: %d bytes are stored as %d", tier, len(content), stored)
				for from := 0; from+64<<10 < len(content); from += 61 << 10 {
					fetched := readRange(c, name, content, from, from+64<<10)
					c.Check(fetched > 0 && fetched <= 512<<10, "%s: 64 KiB from %d on fetched %d bytes", tier, from, fetched)
				}
				// Windows meet at the borders of blocks, and share at most a frame of the slab.
				fetched := readRange(c, name, content, 777, len(content))
				c.Check(fetched < stored+len(content)/12, "%s: a whole read fetched %d bytes for %d", tier, fetched, stored)
			}
		})
	}
}

func TestCompressedChunksCanBeCutAnywhere(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/edited"
		random, source := rand.New(rand.NewPCG(1, 2)), testcluster.Mixture(6*mib)
		content := slices.Concat(testcluster.Text("edited", 5*mib), source)
		c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, content))
		for round := range 6 {
			if settle(c); round == 3 {
				makeCold(c, name)
			}
			for range 8 {
				at, data := random.IntN(len(content)-mib), source[random.IntN(5*mib):][:1+random.IntN(1<<random.IntN(20))]
				c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, int64(at), data))
				copy(content[at:], data)
				readRange(c, name, content, max(at-random.IntN(mib), 0), at+random.IntN(mib))
			}
			content = content[:len(content)-random.IntN(mib)]
			change(c, files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: name, Offset: int64(len(content))})
			readRange(c, name, content, 0, len(content))
		}
		settle(c)
		readRange(c, name, content, 0, len(content))
		status := c.Inspector.Status(context.Background())
		found, err := c.Inspector.Fsck(context.Background())
		c.Must(err)
		framing := status.StoredBytes - found.DeadBytes - 3*(status.LogicalBytes-status.CompressionSavedBytes)
		c.Check(status.CompressionSavedBytes > 3*mib && found.DeadBytes < status.StoredBytes/2 && found.OrphanBytes == 0 &&
			framing >= 0 && framing < status.StoredBytes/100, "the accounts do not add up: %+v, %+v", status, found)

		change(c, files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
		settle(c)
		status = c.Inspector.Status(context.Background())
		c.Check(status.StoredBytes == 0 && status.CompressionSavedBytes == 0 && status.GarbageBytes == 0, "no file is left: %+v", status)
	})
}

// By their plain bytes the survivors would be nine tenths of their slab, and by the room that they take, next to nothing.
func TestASlabIsSparseByTheRoomThatItsBytesTake(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		zeros := make([]byte, 900<<10)
		c.Must(c.Append("default/zeros", zeros))
		c.Must(c.Append("default/noise", testcluster.Content("noise", 100<<10)))
		settle(c)
		change(c, files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: "default/zeros", Offset: 800 << 10})
		change(c, files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/noise"})
		c.Until("an emptied slab", 5*time.Minute, func() bool { return c.Inspector.Status(context.Background()).StoredBytes < 3<<10 })

		// One byte has no share of its block, and must hold the slab all the same.
		c.Must(c.Repacker.Pause(context.Background()))
		change(c, files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: "default/zeros", Offset: 2})
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/zeros", 0, []byte{0}))
		c.Sleep(5 * time.Minute)
		readRange(c, "default/zeros", zeros, 0, 2)
	})
}

func TestASlowLogThatGoesColdIsCompressedAsAWhole(t *testing.T) {
	t.Parallel()
	content := testcluster.Text("slow", 18*5000)
	encoder, _ := zstd.NewWriter(nil) // Its default is level 3.
	whole := int64(len(encoder.EncodeAll(content, nil)))
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/slow"
		c.Must(c.Buckets.SetRules(context.Background(), buckets.Call{Bucket: "default"}, []*entry.Rule{{ColdAfter: int64(10 * time.Minute)}}))
		for record := range slices.Chunk(content, 5000) {
			c.Must(c.Append(name, record))
			c.Sleep(40 * time.Second)
		}
		c.Check(c.Stat(name).Extents > 5, "the log has only %d pieces to merge", c.Stat(name).Extents)
		c.Until(fmt.Sprint("three times about ", whole, " bytes"), 15*time.Minute, func() bool {
			return c.Stat(name).Extents == 1 && c.Inspector.Status(context.Background()).StoredBytes < 3*whole*115/100
		})
		readRange(c, name, content, 0, len(content))
		swaps := c.Inspector.Status(context.Background()).Repack.Committed
		c.Must(c.Repacker.File(context.Background(), c.Stat(name)))
		c.Check(c.Inspector.Status(context.Background()).Repack.Committed == swaps, "a cold chunk was rewritten for nothing")
	})
}
