package chunks_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func whole(written chunks.Written) chunks.Part {
	return chunks.Part{Extent: &entry.Extent{Length: written.Chunk.Length, Chunk: written.Chunk}, Into: make([]byte, written.Chunk.Length)}
}

// The lost slab takes more requests than are made at once, and they come first.
func TestALostSlabKeepsNoOtherFromBeingRead(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 7}, func(c *rig.Cluster) {
		w := newWriter(c)
		var parts []chunks.Part
		var lost chunks.Written
		for slabWriter := w.newSlabWriter(1); len(parts) < 12; parts = append(parts, whole(lost)) {
			lost, _ = w.write(slabWriter, make([]byte, 1<<20))
		}
		for _, name := range w.storesOf(lost) {
			c.Processes[name].Kill()
		}
		content := []byte("sound")
		written, _ := w.write(w.newSlabWriter(1), content)
		sound := whole(written)
		failure, failed := errors.AsType[*chunks.ReadError](w.Client.Read(context.Background(), append(parts, sound)))
		c.Check(failed && errors.Is(failure, chunks.ErrUnavailable), "the read ended with %v", failure)
		c.Check(slices.Equal(failure.Slabs, []uint64{lost.Chunk.Slab}), "slabs %x were not read; only %x is lost", failure.Slabs, lost.Chunk.Slab)
		c.Check(bytes.Equal(sound.Into, content), "the sound chunk reads %q", sound.Into)
	})
}
