package appends

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/storage/chunks"
)

// stage is one worker's way to the stores. It keeps its memory from one batch to the next.
type stage struct {
	slab     *chunks.SlabWriter
	order    []place
	payloads [][]byte
	priming  chunks.Priming
}

// place sorts a write by its shard, then by its file, and then by its index in the batch.
type place uint64

const indexBits, fileBits = 24, 24

const _ = place(entry.MaxShards) << (fileBits + indexBits) // Asserts that a shard fits.

func (w *planned) placeAt(index int) place {
	return place(w.shard)<<(fileBits+indexBits) | place(w.file>>(32-fileBits))<<indexBits | place(index)
}

func (p place) index() int { return int(p & (1<<indexBits - 1)) }

// store makes each write's bytes a chunk. Those of one file lie side by side in the slab, in their order, and
// so do those of one shard. A store then reads them for a repack with one call. The batch itself keeps its order.
func (s *stage) store(batch []planned) error {
	s.order, s.payloads = s.order[:0], s.payloads[:0]
	s.priming = chunks.Priming{Primers: s.priming.Primers[:0]}
	for i := range batch {
		s.order = append(s.order, batch[i].placeAt(i))
	}
	slices.Sort(s.order)
	for _, p := range s.order {
		w := &batch[p.index()]
		s.payloads = append(s.payloads, w.stored)
		s.priming.Add(w.primer, len(w.data), len(w.stored))
	}
	written, err := s.slab.WritePrimed(sender.WithSteps(context.Background(), func() {
		for i := range batch {
			batch[i].Step()
		}
	}), s.payloads, s.priming)
	clear(s.payloads)
	clear(s.priming.Primers)
	var tables []oneBlock
	for i := range written {
		w, chunk := &batch[s.order[i].index()], written[i].Chunk
		if chunk.Compression = w.blocks; w.primer != nil {
			if tables == nil {
				tables = make([]oneBlock, len(written))
			}
			chunk.Compression = tables[i].of(len(w.data), len(w.stored))
		}
		w.request.dropPressed()
		w.Stored(written[i : i+1 : i+1])
	}
	return err
}

// oneBlock is the memory for what the catalog knows of a primed record.
type oneBlock struct {
	entry.Compression
	ends [2]uint32
}

func (b *oneBlock) of(plainBytes, storedBytes int) *entry.Compression {
	b.ends, b.PlainEnds, b.StoredEnds = [2]uint32{uint32(plainBytes), uint32(storedBytes)}, b.ends[:1:1], b.ends[1:]
	return &b.Compression
}
