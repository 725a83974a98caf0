package appends

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/storage/chunks"
)

// stage is one worker's way to the stores. It keeps its memory from one batch to the next.
type stage struct {
	slab    *chunks.SlabWriter
	order   []place
	records []*chunks.Record
}

// place sorts a write by its shard, then by its file, and then by its index in the batch.
type place uint64

// The memory of a write is fetched lookAhead writes before its turn. For longer bytes than usualStoredBytes, the processor does that itself.
const lookAhead, usualStoredBytes = 4, 512

const indexBits, fileBits = 24, 24

const _ = place(entry.MaxShards) << (fileBits + indexBits) // Asserts that a shard fits.

func (w *planned) placeAt(index int) place {
	return place(w.shard)<<(fileBits+indexBits) | place(w.file>>(32-fileBits))<<indexBits | place(index)
}

func (p place) index() int { return int(p & (1<<indexBits - 1)) }

// store makes each write's bytes a chunk. Those of one file lie side by side in the slab, in their order, and
// so do those of one shard. A store then reads them for a repack with one call. The batch itself keeps its order.
func (s *stage) store(batch []planned) error {
	s.order, s.records = s.order[:0], s.records[:0]
	for i := range batch {
		s.order = append(s.order, batch[i].placeAt(i))
	}
	slices.Sort(s.order)
	for _, p := range s.order {
		s.records = append(s.records, batch[p.index()].record)
		prefetch.Of(batch[p.index()].record).Fetch()
	}
	for _, r := range s.records {
		prefetch.OfBytes(r.Stored).Prefix(usualStoredBytes).Fetch()
	}
	defer clear(s.records)
	if err := s.slab.WriteRecords(sender.WithSteps(context.Background(), func() {
		for i := range batch {
			batch[i].Step()
		}
	}), s.records, chunks.Full); err != nil {
		return err
	}
	for i, w := range batch {
		batch[min(i+lookAhead, len(batch)-1)].region.Fetch()
		w.request.dropPressed()
		w.Stored(w.record.Written())
	}
	return nil
}
