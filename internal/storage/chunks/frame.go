package chunks

import (
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/slab"
)

// frame returns what each of a slab's copies is to get from an offset on, and the pooled buffer that holds it.
func (c *Client) frame(to *catalog.Slab, offset int64, records []*Record) (*[]byte, [][]byte, error) {
	lengthOf := func(r *Record) int64 { return slab.StoredLength(to.Code.Share(int64(len(r.Stored)))) }
	length := 0
	for _, r := range records {
		length += int(lengthOf(r))
	}
	if !to.Code.Striped() {
		buffer := c.buffers.Get(length)
		frames := (*buffer)[:0]
		for _, r := range records {
			frames = slab.AppendChunk(frames, to.Id, offset+int64(len(frames)), r.Stored)
		}
		return buffer, slices.Repeat([][]byte{frames}, len(to.Copies)), nil
	}
	buffer, copies := c.buffers.Get(length*len(to.Copies)), make([][]byte, len(to.Copies))
	for i := range copies {
		copies[i] = (*buffer)[i*length : i*length : (i+1)*length]
	}
	stripe := c.coder.Stripe(to.Code, to.Id)
	for _, r := range records {
		if err := stripe.AppendChunk(copies, offset, r.Stored); err != nil {
			return nil, nil, err
		}
		offset += lengthOf(r)
	}
	return buffer, copies, nil
}
