package chunks

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/slab"
)

// layOut gives each payload its place in a slab, from an offset on.
func (c *Client) layOut(record *catalog.Slab, offset int64, payloads [][]byte) []*catalog.NewChunk {
	chunks := make([]*catalog.NewChunk, len(payloads))
	places, additions := make([]entry.Chunk, len(payloads)), make([]catalog.NewChunk, len(payloads)) // Two allocations for all.
	allEmptiedAt := placement.AllEmptiedAt(c.meta.Roster())
	for i, payload := range payloads {
		places[i] = entry.Chunk{
			Slab: record.Id, Code: record.Code, Offset: offset, Length: int64(len(payload)),
			Checksum: slab.Checksum(0, payload), Staged: record.Kind == catalog.SlabKind_SLAB_KIND_STAGING, AllEmptiedAt: allEmptiedAt,
		}
		places[i].Macs = macsOf(&places[i], c.rt.Random(), payload)
		offset += slab.StoredLength(record.Code.Share(places[i].Length))
		additions[i] = catalog.NewChunk{Chunk: &places[i], Serial: record.Serial, End: offset, ExcludedShards: record.ExcludedShards}
		chunks[i] = &additions[i]
	}
	return chunks
}

// frame returns what each of a slab's copies is to get, and the pooled buffer that holds it.
func (c *Client) frame(record *catalog.Slab, chunks []*catalog.NewChunk, payloads [][]byte) (*[]byte, [][]byte, error) {
	length := 0
	for _, chunk := range chunks {
		length += int(chunk.End - chunk.Chunk.Offset)
	}
	if !record.Code.Striped() {
		buffer := c.buffers.Get(length)
		frames := (*buffer)[:0]
		for i, payload := range payloads {
			frames = slab.AppendChunk(frames, record.Id, chunks[i].Chunk.Offset, payload)
		}
		return buffer, slices.Repeat([][]byte{frames}, len(record.Copies)), nil
	}
	buffer, copies := c.buffers.Get(length*len(record.Copies)), make([][]byte, len(record.Copies))
	for i := range copies {
		copies[i] = (*buffer)[i*length : i*length : (i+1)*length]
	}
	stripe := c.coder.Stripe(record.Code, record.Id)
	for i, payload := range payloads {
		if err := stripe.AppendChunk(copies, chunks[i].Chunk.Offset, payload); err != nil {
			return nil, nil, err
		}
	}
	return buffer, copies, nil
}
