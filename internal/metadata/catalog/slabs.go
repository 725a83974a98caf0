package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// ReferringShards returns the shards that may name the slab. All of them must have
// fenced it before it is condemned.
func (slab *Slab) ReferringShards(shards int) []uint32 {
	if slab.Kind == SlabKind_SLAB_KIND_PACK {
		return []uint32{entry.ShardOf(slab.Id)}
	}
	referring := make([]uint32, 0, shards)
	for shard := uint32(1); int(shard) <= shards; shard++ {
		if !slices.Contains(slab.ExcludedShards, shard) {
			referring = append(referring, shard)
		}
	}
	return referring
}

// AwaitedFences returns the shards that are not known to have fenced the slab.
func (slab *Slab) AwaitedFences(shards int) []uint32 {
	if slab.State == SlabState_SLAB_STATE_OPEN {
		return slab.ReferringShards(shards)
	}
	return slab.UnfencedShards
}

// Final reports whether the slab's length is known and its bytes are still wanted.
func (slab *Slab) Final() bool {
	return slab.GetState() == SlabState_SLAB_STATE_CLOSED || slab.GetState() == SlabState_SLAB_STATE_SEALED
}

// Wants reports whether a copy is, or may become, one of the slab's.
func (slab *Slab) Wants(copyID uint32) bool {
	listed := slices.ContainsFunc(slab.Copies, func(c *Copy) bool { return c.Id == copyID })
	making := slab.Pending != nil && slab.Pending.Id == copyID
	return slab.State != SlabState_SLAB_STATE_CONDEMNED && (listed || making || entry.CopyCount(copyID) >= slab.NextCopy)
}

func (s *state) slab(id uint64) *Slab { return load[Slab](s.r, slabSpace.key(id)) }

// deleted reports whether a slab without a record once had one. A record is made
// before the slab's first byte and goes only after its verdict, so this is that verdict.
func (s *state) deleted(id uint64) bool {
	return entry.ShardOf(id) == s.Shard && id <= entry.NewID(s.Shard, s.summary.Ids)
}

func (s *Shard) saveSlab(slab *Slab) {
	held := func(shard uint32) bool { return !slices.Contains(slab.Released, shard) }
	fenced := len(slab.UnfencedShards) == 0
	if slab.Final() && fenced && !slices.ContainsFunc(slab.Holders, held) {
		slab.State = SlabState_SLAB_STATE_CONDEMNED
	}
	s.movePlaces(slab.Id, s.slab(slab.Id).places(), slab.places())
	save(s.w, slabSpace.key(slab.Id), slab)
	if slab.State == SlabState_SLAB_STATE_SEALED && fenced {
		s.w.Delete(slabQueue.key(slab.Id))
	} else {
		s.w.Set(slabQueue.key(slab.Id), nil)
	}
}

func (s *Shard) createSlab(c *Slab) *Result {
	if !s.isOpen(c.Writer, c.Serial) {
		return ended(Outcome_OUTCOME_FENCED)
	}
	if s.cordoned(c.Copies...) {
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	}
	if !c.Code.Known() || c.Code.Striped() && (c.Kind != SlabKind_SLAB_KIND_PACK || len(c.Copies) != c.Code.Width()) {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	slab := &Slab{Id: s.newID(), Kind: c.Kind, Code: c.Code, Writer: c.Writer, Serial: c.Serial, ExcludedShards: c.ExcludedShards}
	for i, place := range c.Copies {
		slab.Copies = append(slab.Copies, &Copy{Store: place.GetStore(), Id: slab.Code.CopyID(i, slab.NextCopy)})
		slab.NextCopy++
	}
	s.saveSlab(slab)
	return &Result{Slab: slab}
}

func (s *Shard) leaveSlab(c *LeaveSlab) {
	if slab := s.slab(c.Slab); slab != nil && slab.State == SlabState_SLAB_STATE_OPEN && slab.Writer == c.Writer {
		slab.WrittenLength = new(c.Length)
		s.saveSlab(slab)
	}
}

// closeSlab gives a slab its length, so that it can be sealed and repaired. That is the end
// of the last committed chunk. A silent shard cannot say what it has committed, so then it
// is all that the writer wrote, and a later command brings that shard's fence and hold.
func (s *Shard) closeSlab(c *CloseSlab) *Result {
	slab := s.slab(c.Slab)
	switch {
	case slab == nil:
		return ended(Outcome_OUTCOME_NOT_FOUND)
	case slab.State != SlabState_SLAB_STATE_OPEN:
		slab.addLateFences(c)
	case len(c.SilentShards) > 0:
		if slab.WrittenLength == nil {
			return ended(Outcome_OUTCOME_STILL_OPEN)
		}
		slab.State, slab.Length = SlabState_SLAB_STATE_CLOSED, max(c.Length, *slab.WrittenLength)
		slab.Holders, slab.UnfencedShards = c.Holders, c.SilentShards
	case slab.Kind == SlabKind_SLAB_KIND_PACK && s.exhausted():
		return ended(Outcome_OUTCOME_BUSY) // Finding its gaps takes a look at each chunk, of some thousands at most.
	default:
		slab.State, slab.Length, slab.Holders = SlabState_SLAB_STATE_CLOSED, c.Length, c.Holders
		if slab.Kind == SlabKind_SLAB_KIND_PACK {
			slab.Gaps = s.gaps(slab.Id)
		}
	}
	slab.WrittenLength = nil
	s.saveSlab(slab)
	return &Result{Slab: slab}
}

// addLateFences takes the answers of shards that were silent when the slab closed.
func (slab *Slab) addLateFences(c *CloseSlab) {
	slab.UnfencedShards = slices.DeleteFunc(slab.UnfencedShards, func(shard uint32) bool {
		answered := !slices.Contains(c.SilentShards, shard)
		if answered && slices.Contains(c.Holders, shard) {
			slab.Holders = append(slab.Holders, shard)
		}
		return answered
	})
}

func (s *Shard) markSealed(c *MarkSealed) {
	if slab := s.slab(c.Slab); slab.GetState() == SlabState_SLAB_STATE_CLOSED {
		slab.State = SlabState_SLAB_STATE_SEALED
		s.saveSlab(slab)
	}
}

func (s *Shard) released(c *Released) {
	if slab := s.slab(c.Slab); slab != nil && !slices.Contains(slab.Released, c.Shard) {
		slab.Released = append(slab.Released, c.Shard)
		s.saveSlab(slab)
	}
}

func (s *Shard) forgetSlab(id uint64) {
	if s.slab(id).GetState() == SlabState_SLAB_STATE_CONDEMNED {
		s.w.Delete(slabSpace.key(id))
		s.w.Delete(slabQueue.key(id))
		s.w.Delete(suspectQueue.key(id))
	}
}

func (s *Shard) suspectSlab(id uint64) {
	if s.slab(id) != nil {
		s.w.Set(suspectQueue.key(id), nil)
	}
}

// slabPage returns the records of the next slabs that have a key in a space.
func (v *View) slabPage(of space, page *Page) *Answer {
	keys := firstKeys(v.r, of.key(page.GetAfter()+1), of.end(), pendingGCPage)
	a := &Answer{More: len(keys) == pendingGCPage}
	for _, key := range keys {
		a.LastId = number(key, 0)
		a.Slabs = append(a.Slabs, v.slab(a.LastId))
	}
	return a
}

func (v *View) slabs(ids []uint64) *Answer {
	a := &Answer{}
	for _, id := range ids {
		if slab := v.slab(id); slab != nil {
			a.Slabs = append(a.Slabs, slab)
		} else if v.deleted(id) {
			a.Deleted = append(a.Deleted, id)
		}
	}
	return a
}
