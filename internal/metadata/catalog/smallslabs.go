package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// FullSlabChunks bounds the work of closing or releasing a slab whose chunks have back-references.
const FullSlabChunks = 4096

// SmallSlabBytes is the weight under which a slab is worth merging with others. No upload is so short.
const SmallSlabBytes = 1 << 20

// Weight is a slab's size as far as merging goes: what it takes on a disk, or more if moving it would
// be much work for so few bytes, because it has very many chunks or they are compressed very well.
func (h *Hold) Weight() int64 {
	const weightOfFraming, leastCompressedShare = 64, 8
	framing := max(h.StoredBytes-h.Code.Share(h.WrittenBytes), 0)
	return max(h.WrittenBytes+weightOfFraming*framing, h.LiveBytes/leastCompressedShare)
}

// ShorterThan reports whether each of a slab's copies is, and the slab has room for many more chunks.
func (h *Hold) ShorterThan(bytes int64) bool {
	return h.StoredBytes < bytes && h.Chunks < FullSlabChunks/2
}

// LiveLength is about how long each of a slab's copies would be without its dead bytes.
func (h *Hold) LiveLength() int64 {
	return int64(float64(h.StoredBytes) * (1 - float64(h.DeadBytes())/float64(max(h.WrittenBytes, 1))))
}

// EndOf is when a file's chunks will die, unless a user changes it: when it expires, or is rewritten for the cold tier.
func EndOf(e *entry.Entry) int64 {
	if e.TransitionCheck != 0 {
		return min(e.ExpiresAt(), e.TransitionCheck)
	}
	return e.ExpiresAt()
}

func (v *View) withEnd(resident *BackRef, e *entry.Entry) *BackRef {
	if v.summary.Allows(protocol.LargeSlabs) {
		resident.EndsAt = EndOf(e)
	}
	return resident
}

// smallHolds returns those of a page of holds whose slabs are small, and can grow no more.
// The last page ends at the newest id, which lies before all slabs that this shard has yet to record.
func (v *View) smallHolds(page *Page) *Answer {
	if v.summary.RepackPaused {
		return answered(Outcome_OUTCOME_PAUSED)
	}
	a := v.packedHolds(page, func(h *Hold) bool { return h.Weight() < SmallSlabBytes || h.ShorterThan(page.GetShorterThan()) })
	if a.Now = v.now; !a.More {
		a.LastId = entry.NewID(v.Shard, v.summary.Ids)
	}
	return a
}
