package catalog

import "fernhill.example/quarry/internal/base/protocol"

// Deleted bytes stay on the disks for as long as their slab has a live one. So a hold records when it first lost a byte,
// and the repacker empties the slab some time later (repack/clean.go). An operator can ask for that to happen now.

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

// DeadBy reports whether a slab may have bytes that were deleted by some time. Nobody knows when those of an older hold were,
// and a staging slab may have those of another shard.
func (h *Hold) DeadBy(time int64) bool {
	if h.Staged {
		return h.MadeAt <= time
	}
	return h.partlyDead() && h.DeadSince <= time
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

func (s *Shard) askToReclaim() {
	s.summary.ReclaimAskedAt, s.summary.ReclaimBefore = s.summary.Now, 0
	s.beginReclaiming()
}

// mayBeginReclaiming waits for the sweeps, as a file that has ended may not have given up its bytes yet.
func (s *state) mayBeginReclaiming() bool {
	return s.summary.ReclaimAskedAt != 0 && s.summary.ReclaimBefore == 0 && s.summary.RuleWalk == nil &&
		len(s.entries.dueExpiries(s.summary.ReclaimAskedAt, 1))+len(s.queued(droppedQueue, 1))+len(s.queued(editQueue, 1)) == 0
}

func (s *Shard) beginReclaiming() {
	if s.mayBeginReclaiming() {
		s.summary.ReclaimBefore = s.summary.Now
	}
}
