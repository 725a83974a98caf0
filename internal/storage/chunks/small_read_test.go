package chunks_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The chunk is recorded as those beyond a body's first 64 GiB are.
func TestASmallReadDeepInALongBodyFetchesOnlyItsChunk(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		w, fetched := newWriter(c), 0
		written, _ := w.write(w.newSlabWriter(1), make([]byte, chunks.MaxLength))
		chunks.Condense(written.Chunk)
		c.Overhear = func(from string, _, response rpc.Message) {
			if read, ok := response.(*store.PooledBuffer); ok && from == "gateway-1" {
				fetched += len(read.Frames)
			}
		}
		part := chunks.Part{Extent: &entry.Extent{Chunk: written.Chunk, Length: 64 << 10}, Into: make([]byte, 64<<10)}
		c.Must(w.Client.Read(context.Background(), []chunks.Part{part}))
		c.Check(fetched > 0 && fetched <= chunks.MaxLength+64<<10, "a read of 64 KiB fetched %d bytes", fetched)
	})
}

// Each write covers all but the start of the one before, so every piece that is left lies in a frame of its own.
func TestASmallReadOfOverlappingWritesFetchesLittleAfterTheirRepack(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const length = 64 << 10
		f, random := coldFile{c, make([]byte, 2*length)}, rand.NewChaCha8([32]byte{})
		c.Must(c.Append(coldName, f.content))
		for at := 0; at < length; at += 4 << 10 {
			_, _ = random.Read(f.content[at:][:length])
			c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, coldName, int64(at), f.content[at:][:length]))
		}
		fetched := f.fetchedFor(0, length)
		c.Check(fetched <= 17*length, "a read of 16 overwrites fetched %d bytes", fetched)
		c.Must(c.Repacker.File(context.Background(), c.Stat(coldName)))
		fetched = f.fetchedFor(0, length)
		c.Check(fetched > 0 && fetched <= 512<<10, "after the repack, a read of 64 KiB fetched %d bytes", fetched)
	})
}
