package catalog

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// Evacuation is compaction: the live bytes of a mostly dead slab are moved out, so that it can be deleted.
// Files that were written together tend to be deleted together, so a slab that is half dead often
// becomes empty by itself. Its usage is therefore sampled, and it is evacuated only once it has stopped shrinking.
const (
	usageSampleInterval = 30 * time.Second
	// A slab that loses 1/usageDropShare of its live bytes in one interval gets another interval,
	// but only mostExtensions times.
	usageDropShare = 8
	mostExtensions = 8
	// A slab whose files will all be gone within 1/lastShare of its age is left to empty by itself.
	lastShare = 8
)

// noteUsage is called after every change of a hold's bytes. It takes the first sample once the slab is mostly dead.
func (t *holdTable) noteUsage(hold *Hold) {
	if !hold.Staged && hold.UsageSample == nil && hold.LiveBytes > 0 && hold.mostlyDead() {
		t.sampleUsage(hold, 0, t.summary.Now)
	}
}

// sampleUsage has a slab judged one interval after some time.
func (t *holdTable) sampleUsage(hold *Hold, extensions uint32, from int64) {
	hold.UsageSample = &UsageSample{LiveBytes: hold.LiveBytes, Extensions: extensions}
	t.records.put(hold.Slab, hold)
	t.w.Set(usageSampleQueue.key(uint64(from+int64(usageSampleInterval)), hold.Slab), nil)
}

func (t *holdTable) sweepUsageSamples() {
	for _, key := range t.dueKeys(usageSampleQueue, t.summary.Now, sweepLimit) {
		t.w.Delete(key)
		t.judgeUsage(number(key, 1))
	}
}

// judgeUsage compares a slab with its last sample, and decides whether to wait longer or to evacuate it.
func (t *holdTable) judgeUsage(slab uint64) {
	hold := t.get(slab)
	if hold == nil {
		return
	}
	switch before := hold.UsageSample; {
	case hold.LiveBytes == 0 || !hold.mostlyDead(): // Its writer may still add to it.
		hold.UsageSample = nil
		t.records.put(slab, hold)
	case usageDropShare*(before.LiveBytes-hold.LiveBytes) >= before.LiveBytes && before.Extensions < mostExtensions:
		t.sampleUsage(hold, before.Extensions+1, t.summary.Now)
	case hold.EndsSoon(t.summary.Now):
		t.sampleUsage(hold, before.Extensions, hold.EndsAt)
	default:
		t.w.Set(sparseQueue.key(slab), nil)
	}
}

// EndsSoon reports whether it is better to wait for the files of a mostly dead slab than to move them.
func (h *Hold) EndsSoon(now int64) bool {
	return h.EndsAt > now && h.EndsAt-now <= (now-h.MadeAt)/lastShare
}

// forceEvacuation has a slab emptied however much of it lives.
func (t *holdTable) forceEvacuation(slab uint64) {
	if hold := t.get(slab); hold.GetLiveBytes() > 0 && !hold.Staged && !hold.MustEvacuate {
		hold.MustEvacuate = true
		t.records.put(slab, hold)
		t.w.Set(sparseQueue.key(slab), nil)
	}
}

// wastefulShare says how much of a slab must be dead for a full cluster to empty it: a byte
// of room then costs at most seven bytes of copying.
const wastefulShare = 8

// residentsPage is how many back-references one answer looks at.
const residentsPage = 256

// wasteful returns those of a page of holds whose slabs a full cluster should empty. There are none while repacking is paused.
func (v *View) wasteful(page *Page) *Answer {
	if v.summary.RepackPaused {
		return &Answer{}
	}
	return v.packedHolds(page, func(h *Hold) bool { return wastefulShare*h.DeadBytes() >= h.WrittenBytes })
}

// packedHolds returns the wanted ones of a page of holds. It leaves out slabs that are staged, dead or still being written.
func (v *View) packedHolds(page *Page, wanted func(*Hold) bool) *Answer {
	return v.pageOfHolds(page, func(h *Hold) bool {
		return !h.Staged && h.LiveBytes > 0 && wanted(h) && !v.leases.isOpen(h.Writer, h.Serial)
	})
}

func (v *View) pageOfHolds(page *Page, wanted func(*Hold) bool) *Answer {
	a, seen, leases := &Answer{}, 0, v.leases.all()
	v.r.Scan(holdSpace.key(page.GetAfter()+1), holdSpace.end(), func(key, value []byte) bool {
		if h := decode[Hold](key, value); wanted(h) {
			v.holds.describe(a, h, leases)
		}
		seen++
		a.LastId, a.More = number(key, 0), seen == MaxPage
		return !a.More
	})
	return a
}

// residents returns the hold on a slab, and the ranges of files that may still lie in it.
// There are none while repacking is paused.
func (v *View) residents(q *Residents) *Answer {
	a, seen := v.holds.byIDs([]uint64{q.GetSlab()}), 0
	if v.summary.RepackPaused {
		return a
	}
	v.backRefs.scan(q.GetSlab(), int64(q.GetAfter()), func(_ int64, backRef *BackRef) bool {
		switch e := v.entries.live(backRef.File); {
		case e == nil:
		case e.Assembled: // Its back-references count from the starts of its parts.
			if !slices.ContainsFunc(a.Residents, func(other *BackRef) bool { return other.File == e.Id }) {
				a.Residents = append(a.Residents, v.withEnd(&BackRef{File: e.Id, Length: e.Size}, e))
			}
		case e.EditPending() || v.mayBeIn(q.GetSlab(), e, backRef):
			a.Residents = append(a.Residents, v.withEnd(backRef, e))
		}
		seen++
		a.LastId, a.More = uint64(backRef.End), seen == residentsPage
		return !a.More
	})
	return a
}

// evacuable reports whether a slab in the sparse queue is fenced, so that it can get no further back-references.
func (t *holdTable) evacuable(slab uint64) bool {
	hold := t.get(slab)
	return !t.leases.isOpen(hold.Writer, hold.Serial)
}

// evacuableSlabs looks only at the head of the queue. A slab that it passes over is still
// being written, and holds the others up only until its writer lets go of it.
func (t *holdTable) evacuableSlabs(limit int) (slabs []uint64) {
	seen := 0
	t.r.Scan(sparseQueue.key(), sparseQueue.end(), func(key, _ []byte) bool {
		if slab := number(key, 0); t.evacuable(slab) {
			slabs = append(slabs, slab)
		}
		seen++
		return len(slabs) < limit && seen < 4*sweepLimit
	})
	return slabs
}

// nextToEvacuate returns the next back-references of a slab in the sparse queue, up to limit, and moves the queue past them.
func (t *holdTable) nextToEvacuate(slab uint64, limit int) []*BackRef {
	key := sparseQueue.key(slab)
	hold := t.get(slab)
	if hold.LiveBytes == 0 || !hold.mostlyDead() && !hold.MustEvacuate {
		hold.UsageSample = nil
		t.records.put(slab, hold)
		t.w.Delete(key)
		return nil
	}
	hold.Sparse = true
	t.records.put(slab, hold)
	var backRefs []*BackRef
	t.backRefs.scan(slab, t.loadOffset(key), func(_ int64, backRef *BackRef) bool {
		backRefs = append(backRefs, backRef)
		return len(backRefs) < limit
	})
	if len(backRefs) < limit {
		t.w.Delete(key)
	} else {
		t.saveOffset(key, backRefs[limit-1].End)
	}
	return backRefs
}

// evacuate queues the files that still live in a mostly dead slab for a repack.
// It looks at up to limit back-references, and returns how many.
func (s *Shard) evacuate(slab uint64, limit int) int {
	backRefs := s.holds.nextToEvacuate(slab, limit)
	for _, backRef := range backRefs {
		s.evict(slab, backRef)
	}
	return len(backRefs)
}

// evict queues a back-reference's file for a repack, unless it has certainly left the slab.
func (s *Shard) evict(slab uint64, backRef *BackRef) {
	e := s.entries.live(backRef.File)
	switch {
	case e == nil:
		return
	case e.Assembled:
		markDirty(e, 0)
	case e.EditPending() || s.mayBeIn(slab, e, backRef):
		markDirty(e, backRef.FileOffset)
	default:
		return
	}
	if e.Progress.Due == 0 {
		s.repacks.schedule(e, s.summary.Now) // At once: the sampling has already made it wait.
	}
	s.entries.putUnseen(e)
}

// mayBeIn reports whether a back-reference's range may still have an extent in its slab. Where overwrites
// have cut the range into many, it leaves the search to the repacker.
func (s *state) mayBeIn(slab uint64, e *entry.Entry, backRef *BackRef) (may bool) {
	seen := 0
	s.pages.scanExtents(e, backRef.FileOffset, backRef.FileOffset+backRef.Length, func(x *entry.Extent) bool {
		seen++
		may = x.Chunk.Slab == slab || seen > s.Limits.FreeExtents
		return !may
	})
	return may
}
