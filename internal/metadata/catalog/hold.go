package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// takeHold counts a new chunk of a file into the hold on its slab.
func (s *Shard) takeHold(writer uint64, c *NewChunk, e *entry.Entry, fileOffset int64) {
	chunk := c.Chunk
	hold := s.holds.get(s.r, chunk.Slab)
	if hold == nil {
		hold = &Hold{Slab: chunk.Slab, Writer: writer, Serial: c.Serial}
	} else if hold.LiveBytes == 0 {
		s.w.Delete(deadQueue.key(chunk.Slab))
	}
	hold.LiveBytes += chunk.PlainLength()
	hold.SavedBytes += chunk.PlainLength() - chunk.Length
	s.summary.SavedBytes += chunk.PlainLength() - chunk.Length
	hold.WrittenBytes += chunk.Length
	hold.StoredBytes += c.End - chunk.Offset
	hold.End = max(hold.End, c.End)
	hold.Until = max(hold.Until, heldUntil(e))
	hold.Staged, hold.Code = chunk.Staged, chunk.Code
	if hold.Code.Striped() {
		s.summary.StripedBytes += chunk.Length
	}
	s.holds.put(chunk.Slab, hold)
	if !chunk.Staged {
		save(s.w, backRefSpace.key(chunk.Slab, uint64(chunk.Offset)),
			&BackRef{File: e.Id, FileOffset: fileOffset, Length: chunk.PlainLength(), End: c.End})
	}
	s.noteUsage(hold) // All that it had may have died, and then nobody was watching.
}

func (s *Shard) extendHold(slab uint64, until int64) {
	if hold := s.holds.get(s.r, slab); hold.Until < until {
		hold.Until = until
		s.holds.put(slab, hold)
	}
}

// loseBytes records garbage, in the commit that made it.
func (s *Shard) loseBytes(x *entry.Extent) {
	slab, saved := x.Chunk.Slab, x.SavedBytes()
	hold := s.holds.get(s.r, slab)
	hold.LiveBytes -= x.Length
	hold.SavedBytes -= saved
	s.summary.SavedBytes -= saved
	s.summary.GarbageBytes += x.Length - saved
	if hold.Code.Striped() {
		s.summary.StripedBytes -= x.Length - saved
	}
	s.holds.put(slab, hold)
	if hold.LiveBytes == 0 {
		hold.DiedAt, s.summary.LastHoldDiedAt = s.index, s.index
		s.w.Set(deadQueue.key(slab), nil)
	}
	s.noteUsage(hold)
}

// DeadBytes is the room that the hold's chunks take and no file needs.
func (h *Hold) DeadBytes() int64 { return h.GetWrittenBytes() - (h.GetLiveBytes() - h.GetSavedBytes()) }

func (h *Hold) mostlyDead() bool { return 2*h.DeadBytes() > h.WrittenBytes }

// releasable reports whether no file, no commit to come and no reader can need
// the slab. No clock has a say in it.
func (s *state) releasable(hold *Hold, leases []*Lease) bool {
	mayRead := func(l *Lease) bool { return l.Watermark < hold.DiedAt || l.pinned(hold.Slab) }
	return hold != nil && hold.LiveBytes == 0 && !s.isOpen(hold.Writer, hold.Serial) &&
		!slices.ContainsFunc(leases, mayRead)
}

func (s *Shard) releaseHold(slab uint64) {
	hold := s.holds.get(s.r, slab)
	if !s.releasable(hold, s.allLeases()) {
		return
	}
	s.holds.put(slab, nil)
	s.summary.GarbageBytes -= hold.WrittenBytes
	s.w.Delete(deadQueue.key(slab))
	if !hold.Staged {
		s.w.Delete(sparseQueue.key(slab))
		s.w.Set(vacatedQueue.key(slab), nil)
	}
	s.notify(entry.ShardOf(slab), &Command{Kind: &Command_Released{&Released{Slab: slab, Shard: s.Shard}}})
}
