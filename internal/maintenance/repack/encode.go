package repack

import (
	"context"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
)

// encodesAtOnce bounds the cores that one round takes, and mostEncodes the encoders and indexers that all rounds have in memory.
const encodesAtOnce, mostEncodes = 4, 32

// output is one new chunk of a swap, before it has a place.
type output struct {
	swap          *swap
	plain, stored []byte
	blocks        *entry.Compression
	index         timeindex.Index
	times         *entry.ChunkTimes
	// key is set if its lines are to be indexed.
	key   []byte
	lines *entry.ChunkLines
}

// encode cuts the swaps' bytes into chunks, and compresses those where it pays.
func (r *Repacker) encode(swaps []*swap) {
	var outputs []*output
	longest := int(r.chunks.LongestChunk())
	for _, s := range swaps {
		if s.verbatim {
			s.outputs = []*output{s.storedOutput()}
			continue
		}
		times := s.times()
		room := roomFor(times, longest)
		from, cursor := int64(0), times.Cursor()
		for _, plain := range s.parts(longest - room) {
			index := timeindex.Builder{MostBytes: room}
			index.AddAll(cursor.Runs(from, from+int64(len(plain))))
			s.outputs, from = append(s.outputs, &output{swap: s, plain: plain, index: index.Index()}), from+int64(len(plain))
			s.outputs[len(s.outputs)-1].drawKey(r.rt.Random)
		}
		outputs = append(outputs, s.outputs...)
	}
	task.Each(r.rt, len(outputs), encodesAtOnce, func(i int) {
		turn, _ := r.encodes.Acquire(context.Background(), flow.NoKey, 1) // Only its context could end the wait.
		defer turn.Release()
		o := outputs[i]
		defer o.date()
		defer o.indexLines()
		if o.stored, o.blocks = o.compress(); o.blocks == nil {
			return
		}
		if err := codec.Verify(o.plain, o.stored, o.blocks); err != nil {
			r.logger.Error("a chunk did not survive compression, and is stored as it is", "file", o.swap.request.File, "cause", err)
			o.stored, o.blocks = o.plain, nil
		}
	})
}

// landed adds the chunk that an output has become to its swap.
func (o *output) landed(w chunks.Written) {
	w.Chunk.Compression, w.Chunk.Times, w.Chunk.Cold = o.blocks, o.times, o.swap.tier == entry.Tier_TIER_COLD
	w.Chunk.Lines = o.lines
	o.swap.written = append(o.swap.written, w)
}
