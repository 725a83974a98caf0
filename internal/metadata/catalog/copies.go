package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A copy is replaced in two commits: one reserves the new copy's id, and one, after the
// copy is made, compares and swaps.

// reserveCopy gives a new copy its id before its first byte. An earlier
// reservation lapses, and whatever was made of it is swept.
func (t *slabTable) reserveCopy(c *ReserveCopy) *Result {
	slab := t.get(c.Slab)
	if !slab.Final() {
		return ended(Outcome_OUTCOME_NOT_FOUND)
	}
	if t.cordoned(&Copy{Store: c.Store}) {
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	}
	slab.Pending = &Copy{Store: c.Store, Id: slab.Code.CopyID(entry.FragmentOf(c.Old), slab.NextCopy)}
	slab.NextCopy++
	t.save(slab)
	return &Result{Slab: slab}
}

func (t *slabTable) abandonCopy(c *AbandonCopy) {
	if slab := t.get(c.Slab); slab.GetPending() != nil && slab.Pending.Id == c.Copy {
		slab.Pending = nil
		t.save(slab)
	}
}

func (t *slabTable) replaceCopy(c *ReplaceCopy) *Result {
	slab := t.get(c.Slab)
	if !slab.Final() {
		return ended(Outcome_OUTCOME_NOT_FOUND)
	}
	old := indexOfCopy(slab.Copies, c.Old)
	if old < 0 || slab.Pending == nil || slab.Pending.Id != c.New || entry.FragmentOf(c.New) != entry.FragmentOf(c.Old) {
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	}
	doubled := func(held *Copy) bool { return held.Id != c.Old && held.Store == slab.Pending.Store }
	if slices.ContainsFunc(slab.Copies, doubled) {
		return ended(Outcome_OUTCOME_EXISTS)
	}
	if c.Unconfirmed {
		slab.LastUnconfirmed = entry.CopyCount(c.New)
	}
	if entry.CopyCount(c.Old) < slab.LastUnconfirmed {
		slab.Kept = append(slab.Kept, slab.Copies[old])
		t.w.Set(keepingQueue.key(slab.Id), nil)
	}
	slab.Copies[old], slab.Pending = slab.Pending, nil
	t.save(slab)
	return &Result{Slab: slab}
}

// Keeps reports whether a replaced copy must stay, because the listed ones may all repeat a forgery.
func (slab *Slab) Keeps(copyID uint32) bool { return indexOfCopy(slab.GetKept(), copyID) >= 0 }

// KeepsOn reports whether a slab that is still wanted keeps a copy on one of some stores.
func (slab *Slab) KeepsOn(chosen func(store string) bool) bool {
	return slab.Final() && slices.ContainsFunc(slab.Kept, func(kept *Copy) bool { return chosen(kept.Store) })
}

func indexOfCopy(copies []*Copy, id uint32) int {
	return slices.IndexFunc(copies, func(held *Copy) bool { return held.Id == id })
}

// releaseCopy has each listed copy kept in its turn. One that was out of reach may be forged,
// and would later confirm its forger against those that have vouched for the released one.
func (t *slabTable) releaseCopy(c *KeptCopy) {
	slab := t.get(c.Slab)
	if !slab.Keeps(c.Copy) {
		return
	}
	slab.LastUnconfirmed = slab.NextCopy
	if slab.Kept = slices.DeleteFunc(slab.Kept, func(held *Copy) bool { return held.Id == c.Copy }); len(slab.Kept) == 0 {
		t.w.Delete(keepingQueue.key(slab.Id))
	}
	t.save(slab)
}

// waiveCopy takes a gateway's word only for a copy that the operator is about to throw away.
func (t *slabTable) waiveCopy(c *KeptCopy) {
	if slab := t.get(c.Slab); slab.Keeps(c.Copy) && t.cordoned(slab.Kept[indexOfCopy(slab.Kept, c.Copy)]) {
		t.releaseCopy(c)
	}
}

// restoreCopy lists a kept copy again, so that reads find it. The one that makes way is kept
// in turn, so a store that disputes in bad faith has nothing deleted.
func (t *slabTable) restoreCopy(c *KeptCopy) *Result {
	slab := t.get(c.Slab)
	if !slab.Final() || !slab.Keeps(c.Copy) {
		return ended(Outcome_OUTCOME_NOT_FOUND)
	}
	kept := indexOfCopy(slab.Kept, c.Copy)
	if place := slab.placeFor(slab.Kept[kept]); place >= 0 {
		slab.Copies[place], slab.Kept[kept] = slab.Kept[kept], slab.Copies[place]
		t.save(slab)
	}
	return &Result{Slab: slab}
}

// placeFor returns the position of the newest listed copy that can make way for a kept one, or -1.
// Only a newer one does, or two that differ would take turns. No store is listed twice.
func (slab *Slab) placeFor(kept *Copy) int {
	place, newest := -1, entry.CopyCount(kept.Id)
	onItsStore := slices.Index(slab.Stores(), kept.Store)
	for i, held := range slab.Copies {
		fits := entry.FragmentOf(held.Id) == entry.FragmentOf(kept.Id) && (onItsStore < 0 || onItsStore == i)
		if fits && entry.CopyCount(held.Id) > newest {
			place, newest = i, entry.CopyCount(held.Id)
		}
	}
	return place
}
