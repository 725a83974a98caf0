package chunks

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
)

// Record is one chunk of a write. It has the memory for what becomes of that too, so that a small write allocates nothing.
type Record struct {
	Payload

	written [1]Written
	placed  catalog.NewChunk
	chunk   entry.Chunk
	macs    [macKeyBytes + macBytes]byte
	// oneBlock and its ends describe a primed record.
	oneBlock entry.Compression
	ends     [2]uint32
}

// Payload is the bytes of a Record. A write that succeeds forgets them.
type Payload struct {
	// Stored are the Plain bytes themselves, unless Primer or Blocks says how they are compressed.
	// A write changes those of a primed record, which only a staging slab may have.
	Plain, Stored []byte
	Primer        *codec.Primer
	Blocks        *entry.Compression
}

// Written returns the one chunk of a record that has been written.
func (r *Record) Written() []Written { return r.written[:] }

// describe makes the records into the chunks that an attempt writes.
func (c *Client) describe(records []*Record, a *attempt) {
	to, offset, allEmptiedAt := a.slab.record, a.offset, placement.AllEmptiedAt(c.meta.Roster())
	for _, r := range records {
		r.chunk = entry.Chunk{
			Slab: to.Id, Code: to.Code, Offset: offset, Length: int64(len(r.Stored)), Compression: r.Blocks,
			Checksum: slab.Checksum(0, r.Stored), Staged: to.Kind == catalog.SlabKind_SLAB_KIND_STAGING, AllEmptiedAt: allEmptiedAt,
		}
		if r.Primer != nil {
			r.ends = [2]uint32{uint32(len(r.Plain)), uint32(len(r.Stored))}
			r.oneBlock.PlainEnds, r.oneBlock.StoredEnds, r.chunk.Compression = r.ends[:1:1], r.ends[1:], &r.oneBlock
		}
		r.chunk.Macs = appendMacs(r.macs[:0], &r.chunk, c.rt.Random(), r.Stored)
		offset += slab.StoredLength(to.Code.Share(r.chunk.Length))
		r.placed = catalog.NewChunk{Chunk: &r.chunk, Serial: to.Serial, End: offset, ExcludedShards: to.ExcludedShards}
	}
}

func storedLength(records []*Record) (length int) {
	for _, r := range records {
		length += int(slab.StoredLength(int64(len(r.Stored))))
	}
	return length
}

// growth is how much more some records may take once they are repacked. The stores keep that room free.
func growth(records []*Record) (bytes int) {
	for _, r := range records {
		if r.Primer != nil {
			bytes += r.Primer.PackedBytes(len(r.Plain), len(r.Stored)) - len(r.Stored)
		}
	}
	return bytes
}
