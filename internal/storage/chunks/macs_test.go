package chunks_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

func TestAPartOfACondensedChunkIsNeverAForgery(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		w, payload := newWriter(c), make([]byte, chunks.MaxLength)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
		written, _ := w.write(w.newSlabWriter(1), payload)
		chunk := written.Chunk
		chunks.Condense(chunk)
		c.Check(len(chunk.Macs) < 16, "its MACs still take %d bytes", len(chunk.Macs))
		records, err := c.Meta.Slabs(context.Background(), []uint64{chunk.Slab})
		c.Must(err)

		copies := records.Found[chunk.Slab].Copies
		for i, held := range copies {
			file, err := c.Disks[held.Store].Mount(c.Processes["gateway-1"]).Open(slab.ID{Slab: chunk.Slab, Copy: held.Id}.FileName())
			c.Must(err)
			_, err = file.WriteAt(slab.AppendChunk(nil, chunk.Slab, chunk.Offset, make([]byte, slab.FramePayloadBytes)), chunk.Offset)
			c.Must(err)

			got := make([]byte, 100)
			err = w.Client.Read(context.Background(), []chunks.Part{{Extent: &entry.Extent{Chunk: chunk, Skip: 5, Length: 100}, Into: got}})
			if i == len(copies)-1 {
				c.Check(err != nil, "a chunk was read of which all copies are forged")
			} else {
				c.Check(err == nil && bytes.Equal(got, payload[5:105]), "with %d copies forged the read is wrong: %v", i+1, err)
			}
		}
	})
}
