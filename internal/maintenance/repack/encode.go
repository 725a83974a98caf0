package repack

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
)

// encodesAtOnce bounds the cores that one round takes.
const encodesAtOnce = 4

// output is one new chunk of a swap, before it has a place.
type output struct {
	swap          *swap
	plain, stored []byte
	blocks        *entry.Compression
	index         timeindex.Index
	times         *entry.ChunkTimes
}

// encode cuts the swaps' bytes into chunks, and compresses those where it pays.
func (r *Repacker) encode(swaps []*swap) {
	var outputs []*output
	longest := int(r.chunks.LongestChunk())
	for _, s := range swaps {
		times := s.times()
		room := roomFor(times, longest)
		// Equal parts, so that a long range leaves no small extent.
		count, from, cursor := (len(s.data)+longest-room-1)/(longest-room), int64(0), times.Cursor()
		for plain := range slices.Chunk(s.data, (len(s.data)+count-1)/count) {
			index := timeindex.Builder{MostBytes: room}
			index.AddAll(cursor.Runs(from, from+int64(len(plain))))
			s.outputs, from = append(s.outputs, &output{swap: s, plain: plain, index: index.Index()}), from+int64(len(plain))
		}
		outputs = append(outputs, s.outputs...)
	}
	task.Each(r.rt, len(outputs), encodesAtOnce, func(i int) {
		o := outputs[i]
		defer o.date()
		if o.stored, o.blocks = codec.Encode(o.plain, o.swap.tier); o.blocks == nil {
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
	o.swap.written = append(o.swap.written, w)
}
