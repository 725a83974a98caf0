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
	return slab.State != SlabState_SLAB_STATE_CONDEMNED && (listed || making || slab.Keeps(copyID) || entry.CopyCount(copyID) >= slab.NextCopy)
}

// slabTable keeps the records of the slabs whose home is this shard: their state, and where their copies are.
// A slab goes from open to closed, sealed and condemned, and then its record is forgotten.
type slabTable struct {
	*core
	leases      *leaseTable
	backRefs    *backRefTable
	inventories *inventoryIndex
}

func (t *slabTable) get(id uint64) *Slab { return load[Slab](t.r, slabSpace.key(id)) }

// deleted reports whether a slab without a record once had one. A record is made before the slab's
// first byte, and removed only after the slab is condemned. So such a slab's copies may be deleted.
func (t *slabTable) deleted(id uint64) bool {
	return entry.ShardOf(id) == t.Shard && id <= entry.NewID(t.Shard, t.summary.Ids) && !t.skipped(id)
}

// skipTo moves the counter of ids ahead. Newer metadata, which may yet be put back, may have given out those between.
func (t *slabTable) skipTo(floor uint64) {
	if floor > t.summary.Ids {
		t.w.Set(skippedSpace.key(entry.NewID(t.Shard, floor), entry.NewID(t.Shard, t.summary.Ids+1)), nil)
		t.summary.Ids = floor
	}
}

// skipped reports whether this shard has passed over an id. Those of the other shards lie between its own.
func (t *slabTable) skipped(id uint64) bool {
	next := firstKeys(t.r, skippedSpace.key(id), skippedSpace.end(), 1)
	return entry.ShardOf(id) == t.Shard && len(next) > 0 && number(next[0], 1) <= id
}

// save also makes the decision to delete: it condemns a slab that every shard has fenced, and every holder has released.
func (t *slabTable) save(slab *Slab) {
	held := func(shard uint32) bool { return !slices.Contains(slab.Released, shard) }
	fenced := len(slab.UnfencedShards) == 0
	if slab.Final() && fenced && !slices.ContainsFunc(slab.Holders, held) {
		slab.State = SlabState_SLAB_STATE_CONDEMNED
	}
	t.inventories.movePlaces(slab.Id, t.get(slab.Id).places(), slab.places())
	save(t.w, slabSpace.key(slab.Id), slab)
	if slab.State == SlabState_SLAB_STATE_SEALED && fenced {
		t.w.Delete(slabQueue.key(slab.Id))
	} else {
		t.w.Set(slabQueue.key(slab.Id), nil)
	}
	if slab.State == SlabState_SLAB_STATE_CONDEMNED && t.skipped(slab.Id) {
		t.forget(slab.Id) // Its copies stay, as files in the lost part of the log may need them.
	}
}

func (t *slabTable) create(c *Slab) *Result {
	if !t.leases.isOpen(c.Writer, c.Serial) {
		return ended(Outcome_OUTCOME_FENCED)
	}
	if t.cordoned(c.Copies...) {
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	}
	if !c.Code.Known() || c.Code.Striped() && (c.Kind != SlabKind_SLAB_KIND_PACK || len(c.Copies) != c.Code.Width()) {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	slab := firstRecord(t.newID(), c.Writer, c)
	t.save(slab)
	return &Result{Slab: slab}
}

func firstRecord(id, writer uint64, c *Slab) *Slab {
	slab := &Slab{Id: id, Kind: c.Kind, Code: c.Code, Writer: writer, Serial: c.Serial, ExcludedShards: c.ExcludedShards, Incarnations: c.Incarnations}
	for i, place := range c.Copies {
		slab.Copies = append(slab.Copies, &Copy{Store: place.GetStore(), Id: slab.Code.CopyID(i, slab.NextCopy)})
		slab.NextCopy++
	}
	return slab
}

// leave also makes a record again that was lost with the end of the log, as shards that have not gone back may name the slab.
func (t *slabTable) leave(c *LeaveSlab) {
	slab := t.get(c.Slab)
	if r := c.Record; slab == nil && r != nil && r.Kind != SlabKind_SLAB_KIND_PACK && r.Code.Known() && !r.Code.Striped() && t.skipped(c.Slab) {
		slab = firstRecord(c.Slab, c.Writer, r)
	}
	if slab == nil || slab.Writer != c.Writer {
		return
	}
	open := slab.State == SlabState_SLAB_STATE_OPEN
	if open {
		slab.WrittenLength = new(c.Length)
	}
	if open || slab.Final() && c.GrowthBytes != nil { // Repair may have closed it first.
		slab.GrowthBytes = c.GrowthBytes
		t.save(slab)
	}
}

// close gives a slab its length, so that it can be sealed and repaired. That is the end
// of the last committed chunk. A silent shard cannot say what it has committed, so then it
// is all that the writer wrote, and a later command brings that shard's fence and hold.
func (t *slabTable) close(c *CloseSlab) *Result {
	slab := t.get(c.Slab)
	switch {
	case slab == nil:
		return ended(Outcome_OUTCOME_NOT_FOUND)
	case slab.State != SlabState_SLAB_STATE_OPEN:
		slab.addLateFences(c)
	case len(c.SilentShards) > 0:
		if slab.WrittenLength == nil && c.MeasuredLength != nil {
			slab.WrittenLength = c.MeasuredLength
		}
		if slab.WrittenLength == nil {
			return ended(Outcome_OUTCOME_STILL_OPEN)
		}
		slab.State, slab.Length = SlabState_SLAB_STATE_CLOSED, max(c.Length, *slab.WrittenLength)
		slab.Holders, slab.UnfencedShards = c.Holders, c.SilentShards
	case slab.Kind == SlabKind_SLAB_KIND_PACK && t.exhausted():
		return ended(Outcome_OUTCOME_BUSY) // Finding its gaps takes a look at each chunk, of some thousands at most.
	default:
		slab.State, slab.Length, slab.Holders = SlabState_SLAB_STATE_CLOSED, c.Length, c.Holders
		if slab.Kind == SlabKind_SLAB_KIND_PACK {
			slab.Gaps = t.backRefs.gaps(slab.Id)
		} else if t.skipped(slab.Id) { // The chunks of lost files may come last.
			slab.Length = max(slab.Length, slab.GetWrittenLength())
		}
	}
	slab.WrittenLength, slab.Incarnations = nil, nil
	t.save(slab)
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

func (t *slabTable) markSealed(c *MarkSealed) {
	if slab := t.get(c.Slab); slab.GetState() == SlabState_SLAB_STATE_CLOSED {
		slab.State = SlabState_SLAB_STATE_SEALED
		t.save(slab)
	}
}

func (t *slabTable) released(c *Released) {
	if slab := t.get(c.Slab); slab != nil && !slices.Contains(slab.Released, c.Shard) {
		slab.Released = append(slab.Released, c.Shard)
		t.save(slab)
	}
}

func (t *slabTable) forget(id uint64) {
	if t.get(id).GetState() == SlabState_SLAB_STATE_CONDEMNED {
		t.w.Delete(slabSpace.key(id))
		t.w.Delete(slabQueue.key(id))
		t.w.Delete(suspectQueue.key(id))
		t.w.Delete(keepingQueue.key(id))
	}
}

func (t *slabTable) suspect(id uint64) {
	if t.get(id) != nil {
		t.w.Set(suspectQueue.key(id), nil)
	}
}

func (t *slabTable) clearSuspect(id uint64) { t.w.Delete(suspectQueue.key(id)) }

// page returns the records of the next slabs that have a key in a space.
func (t *slabTable) page(of space, page *Page) *Answer {
	keys := firstKeys(t.r, of.key(page.GetAfter()+1), of.end(), pendingGCPage)
	a := &Answer{More: len(keys) == pendingGCPage}
	for _, key := range keys {
		a.LastId = number(key, 0)
		a.Slabs = append(a.Slabs, t.get(a.LastId))
	}
	return a
}

func (t *slabTable) byIDs(ids []uint64) *Answer {
	a := &Answer{}
	for _, id := range ids {
		if slab := t.get(id); slab != nil {
			a.Slabs = append(a.Slabs, slab)
			if t.r.Get(suspectQueue.key(id), func([]byte) {}) {
				a.Suspects = append(a.Suspects, id)
			}
		} else if t.deleted(id) {
			a.Deleted = append(a.Deleted, id)
		}
	}
	return a
}
