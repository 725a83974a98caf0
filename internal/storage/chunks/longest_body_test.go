package chunks_test

import (
	"context"
	"math"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// One real chunk stands for all those of a body of 2 TiB, written while 200 other shards were down.
func TestTheCommitOfTheLongestBodyFits(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Shards: 1, Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const detailed, all = 1 << 13, 1 << 18
		ctx, w := context.Background(), newWriter(c)
		c.Must(c.Repacker.Pause(ctx))
		written, _ := w.write(w.newSlabWriter(1), make([]byte, chunks.MaxLength))
		records, err := c.Meta.Slabs(ctx, []uint64{written.Chunk.Slab})
		c.Must(err)
		change := &catalog.Change{Verb: catalog.Verb_VERB_PUT, Target: &catalog.Target{Name: "default/long"}, Writer: records.Found[written.Chunk.Slab].Writer}
		change.Key = make([]byte, catalog.KeyBytes)
		for shard := range uint32(200) {
			written.ExcludedShards = append(written.ExcludedShards, shard+2)
		}
		for i := range int64(all) {
			chunk := written.CloneVT()
			chunk.Chunk.Offset, chunk.End, chunk.Chunk.Compressible = i*written.End, (i+1)*written.End, true
			chunk.Chunk.AllEmptiedAt = math.MaxInt64
			if i >= detailed {
				chunks.Condense(chunk.Chunk)
			}
			change.Chunks = append(change.Chunks, chunk.For(1))
		}
		result, err := c.Meta.Commit(ctx, 1, &catalog.Command{Kind: &catalog.Command_Change{Change: change}}).One()
		c.Check(err == nil && result.Outcome == catalog.Outcome_OUTCOME_DONE, "the commit ended with %v, %v", result.GetOutcome(), err)
		c.Must(c.Meta.FinishEdit(ctx, result.Editing, c.Runtime.Elapsed()+time.Minute))
		c.Check(c.Stat("default/long").Size == all*chunks.MaxLength, "the file is short")
	})
}
