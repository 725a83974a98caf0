package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
)

// A refill is an overwrite whose gateway has shown that the file has had these very bytes, and cannot read them all
// (gateway/files/refill.go). Like a repack it changes only where they lie, so the file keeps its dates, ETag and checksums.

func (c *Change) refills(e *entry.Entry) bool {
	return c.Verb == Verb_VERB_OVERWRITE && c.Conditions != nil && c.Conditions.SameBytesAs != nil &&
		len(c.Chunks) > 0 && c.Offset <= e.GetSize()-totalLength(c.Chunks)
}

func (s *Shard) refill(e *entry.Entry, c *Change, times timeindex.Index) {
	end := c.Offset + totalLength(c.Chunks)
	markDirty(e, c.Offset)
	s.layouts.prepareToGrow(e, len(c.Chunks))
	s.coverExpiry(e)
	laid := s.layouts.lay(e, c.Offset, c.Writer, c.Chunks, e.ModifiedAt)
	entry.Date(laid, times.Cursor(), c.Offset)
	s.layouts.replace(e, c.Offset, end, laid)
	s.summary.WrittenBytes += end - c.Offset
	s.repacks.want(e)
}
