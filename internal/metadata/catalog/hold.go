package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// holdTable keeps a hold on each slab that this shard's files use: a reference count, in bytes.
// It also queues the slabs that are dead, or mostly so (evacuation.go).
type holdTable struct {
	*core
	records  table[uint64, Hold, *Hold]
	leases   *leaseTable
	backRefs *backRefTable
}

func (t *holdTable) get(slab uint64) *Hold { return t.records.get(t.r, slab) }

// take counts a new chunk of a file into the hold on its slab.
func (t *holdTable) take(writer uint64, c *NewChunk, e *entry.Entry, fileOffset int64) {
	chunk := c.Chunk
	hold := t.get(chunk.Slab)
	if hold == nil {
		hold = &Hold{Slab: chunk.Slab, Writer: writer, Serial: c.Serial}
		t.date(hold)
	} else if hold.LiveBytes == 0 {
		t.w.Delete(deadQueue.key(chunk.Slab))
	}
	hold.LiveBytes += chunk.PlainLength()
	hold.SavedBytes += chunk.PlainLength() - chunk.DataLength()
	t.summary.SavedBytes += chunk.PlainLength() - chunk.DataLength()
	hold.WrittenBytes += chunk.DataLength() // A time index counts as framing.
	hold.StoredBytes += c.End - chunk.Offset
	hold.End = max(hold.End, c.End)
	hold.Until = max(hold.Until, heldUntil(e))
	hold.Staged, hold.Code = chunk.Staged, chunk.Code
	if hold.Code.Striped() {
		t.summary.StripedBytes += chunk.DataLength()
	}
	if !chunk.Staged && hold.MadeAt != 0 {
		hold.Chunks, hold.EndsAt = hold.Chunks+1, max(hold.EndsAt, EndOf(e))
	}
	t.records.put(chunk.Slab, hold)
	if !chunk.Staged {
		t.backRefs.add(chunk, &BackRef{File: e.Id, FileOffset: fileOffset, Length: chunk.PlainLength(), End: c.End})
	}
	t.noteUsage(hold) // All that it had may have died, and then nobody was watching.
}

func (t *holdTable) extend(slab uint64, until int64) {
	if hold := t.get(slab); hold.Until < until {
		hold.Until = until
		t.records.put(slab, hold)
	}
}

// loss is what an extent counts for in its slab's hold.
type loss struct {
	slab          uint64
	length, saved int64
}

func lossOf(x *entry.Extent) loss { return loss{x.Chunk.Slab, x.Length, x.SavedBytes()} }

// loseBytes takes an extent's bytes out of its slab's hold, in the same commit that removes the extent.
func (t *holdTable) loseBytes(x loss) {
	slab, hold := x.slab, t.get(x.slab)
	t.noteLoss(hold)
	hold.LiveBytes -= x.length
	hold.SavedBytes -= x.saved
	t.summary.SavedBytes -= x.saved
	t.summary.GarbageBytes += x.length - x.saved
	if hold.Code.Striped() {
		t.summary.StripedBytes -= x.length - x.saved
	}
	t.records.put(slab, hold)
	if hold.LiveBytes == 0 {
		hold.DiedAt, t.summary.LastHoldDiedAt = t.index, t.index
		t.w.Set(deadQueue.key(slab), nil)
	}
	t.noteUsage(hold)
}

// DeadBytes is the space that the hold's chunks take and no file needs.
func (h *Hold) DeadBytes() int64 { return h.GetWrittenBytes() - (h.GetLiveBytes() - h.GetSavedBytes()) }

func (h *Hold) mostlyDead() bool { return 2*h.DeadBytes() > h.WrittenBytes }

// describe adds a hold to an answer, and whose long reads pin its slab.
func (t *holdTable) describe(a *Answer, hold *Hold, leases []*Lease) {
	a.Holds = append(a.Holds, hold)
	pinned := false
	for _, l := range leases {
		if !l.pinned(hold.Slab) {
			continue
		}
		if pinned = true; t.summary.Allows(protocol.ConfirmedReclaims) && !slices.Contains(a.Pinners, l.Holder) {
			a.Pinners = append(a.Pinners, l.Holder)
		}
	}
	if pinned {
		a.Pinned = append(a.Pinned, hold.Slab)
	}
}

// Pins reports whether a long read pins the slab of one of an answer's holds. Emptying that would free nothing until the read ends.
func (a *Answer) Pins(hold *Hold) bool { return slices.Contains(a.GetPinned(), hold.GetSlab()) }

// releasable reports whether no file, no commit to come and no reader can need
// the slab. It does not depend on any clock.
func (t *holdTable) releasable(hold *Hold, leases []*Lease) bool {
	mayRead := func(l *Lease) bool { return l.Watermark < hold.DiedAt || l.pinned(hold.Slab) }
	return hold != nil && hold.LiveBytes == 0 && !t.leases.isOpen(hold.Writer, hold.Serial) &&
		!slices.ContainsFunc(leases, mayRead)
}

// release ends a hold if it is releasable, and reports whether it did.
func (t *holdTable) release(slab uint64) bool {
	hold := t.get(slab)
	if !t.releasable(hold, t.leases.all()) {
		return false
	}
	t.records.put(slab, nil)
	t.summary.GarbageBytes -= hold.WrittenBytes
	t.w.Delete(deadQueue.key(slab))
	if !hold.Staged {
		t.w.Delete(sparseQueue.key(slab))
		t.w.Set(vacatedQueue.key(slab), nil)
	}
	return true
}

// releaseHold tells the slab's home when this shard has let go of the slab.
func (s *Shard) releaseHold(slab uint64) {
	if s.holds.release(slab) {
		s.notify(entry.ShardOf(slab), &Command{Kind: &Command_Released{&Released{Slab: slab, Shard: s.Shard}}})
	}
}

// fence answers with the hold on a slab, once no further commit can add to it.
func (s *Shard) fence(c *Fence) *Result {
	if c.Forced {
		s.leases.closeSerial(c.Writer, c.Serial)
	}
	if !s.leases.fence(c.Writer, c.Serial) {
		return ended(Outcome_OUTCOME_STILL_OPEN)
	}
	return &Result{Hold: s.holds.get(c.Slab).CloneVT()}
}
