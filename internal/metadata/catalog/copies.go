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
	old := slices.IndexFunc(slab.Copies, func(held *Copy) bool { return held.Id == c.Old })
	if old < 0 || slab.Pending == nil || slab.Pending.Id != c.New || entry.FragmentOf(c.New) != entry.FragmentOf(c.Old) {
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	}
	doubled := func(held *Copy) bool { return held.Id != c.Old && held.Store == slab.Pending.Store }
	if slices.ContainsFunc(slab.Copies, doubled) {
		return ended(Outcome_OUTCOME_EXISTS)
	}
	slab.Copies[old], slab.Pending = slab.Pending, nil
	t.save(slab)
	return &Result{Slab: slab}
}
