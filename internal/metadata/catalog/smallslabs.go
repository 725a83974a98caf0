package catalog

import "fernhill.example/quarry/internal/base/entry"

// SmallSlabBytes is the weight under which a slab is worth merging with others. No upload is so short.
const SmallSlabBytes = 1 << 20

// Weight is a slab's size as far as merging goes: what it takes on a disk, or more if moving it would
// be much work for so few bytes, because it has very many chunks or they are compressed very well.
func (h *Hold) Weight() int64 {
	const weightOfFraming, leastCompressedShare = 64, 8
	framing := max(h.StoredBytes-h.Code.Share(h.WrittenBytes), 0)
	return max(h.WrittenBytes+weightOfFraming*framing, h.LiveBytes/leastCompressedShare)
}

// smallHolds returns those of a page of holds whose slabs are small, and can grow no more.
// The last page ends at the newest id, which lies before all slabs that this shard has yet to record.
func (v *View) smallHolds(page *Page) *Answer {
	if v.summary.RepackPaused {
		return answered(Outcome_OUTCOME_PAUSED)
	}
	a := v.packedHolds(page, func(h *Hold) bool { return h.Weight() < SmallSlabBytes })
	if a.Now = v.now; !a.More {
		a.LastId = entry.NewID(v.Shard, v.summary.Ids)
	}
	return a
}
