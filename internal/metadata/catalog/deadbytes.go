package catalog

import "fernhill.example/quarry/internal/base/protocol"

// Deleted bytes stay on the disks for as long as their slab has a live one. So a hold records when it first lost a byte,
// and the repacker empties the slab some time later (repack/clean.go). An operator can ask for that to happen now (reclaim.go).

func (t *holdTable) date(hold *Hold) {
	if t.summary.Allows(protocol.LargeSlabs) {
		hold.MadeAt = t.summary.Now
	}
}

// noteLoss is called before a hold loses bytes.
func (t *holdTable) noteLoss(hold *Hold) {
	if !hold.Staged && !hold.partlyDead() && t.summary.Allows(protocol.LargeSlabs) {
		hold.DeadSince = t.summary.Now
	}
}

func (h *Hold) partlyDead() bool { return h.DeadSince != 0 || h.DeadBytes() > 0 || h.LiveBytes == 0 }

// DeadBy reports whether a slab that is not staged may have bytes that were deleted by some time. Nobody knows when those of an older hold were.
func (h *Hold) DeadBy(time int64) bool { return !h.Staged && h.partlyDead() && h.DeadSince <= time }

// Reclaims reports whether the last reclaim needs a hold to go. The repacker, the status and the confirmation all go by it.
func (s *Summary) Reclaims(h *Hold) bool {
	return s.GetReclaimAskedAt() != 0 && h.DeadBy(max(s.ReclaimBefore, s.ReclaimAskedAt))
}

// PartlyDeadQuery asks for the next of a shard's holds that are staged or have lost a byte.
func PartlyDeadQuery(after uint64) *Query {
	return &Query{Kind: &Query_PartlyDeadHolds{PartlyDeadHolds: &Page{After: after}}}
}

// partlyDeadHolds returns those of a page of holds whose slabs may have deleted bytes.
func (v *View) partlyDeadHolds(page *Page) *Answer {
	var held int64
	a := v.pageOfHolds(page, func(h *Hold) bool {
		if !h.Staged && h.LiveBytes > 0 {
			held += h.WrittenBytes
		}
		return h.Staged || h.partlyDead()
	})
	a.HeldBytes, a.Summary, a.Now = held, v.summary, v.now
	return a
}
