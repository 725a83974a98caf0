package catalog

import (
	"encoding/binary"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A shard can find its slabs by store, and keeps a tally of what each store should
// have. So the loss of a store costs in proportion to its copies, and the return
// of one that lacks nothing costs one comparison.

// place is what one copy adds to its store's tally.
type place struct {
	store string
	hash  uint64
}

// places lists the copies that are wanted or being made.
func (slab *Slab) places() (places []place) {
	if slab == nil || slab.State == SlabState_SLAB_STATE_CONDEMNED {
		return nil
	}
	length := entry.Growing
	if slab.Final() {
		length = slab.Length
	}
	for _, held := range slab.Copies {
		places = append(places, place{held.Store, entry.CopyHash(slab.Id, held.Id, length)})
	}
	if making := slab.Pending; making != nil {
		places = append(places, place{making.Store, entry.CopyHash(slab.Id, making.Id, entry.Reserved)})
	}
	return places
}

// Stores returns the stores under which the shard finds the slab.
func (slab *Slab) Stores() (stores []string) {
	for _, p := range slab.places() {
		stores = append(stores, p.store)
	}
	return stores
}

// movePlaces follows a change of a slab's record.
func (s *Shard) movePlaces(slab uint64, before, after []place) {
	bin := entry.BinOf(slab)
	for _, p := range before {
		if !slices.Contains(after, p) {
			s.addToInventoryDigest(p.store, bin, -p.hash)
		}
		if !slices.ContainsFunc(after, func(kept place) bool { return kept.store == p.store }) {
			s.w.Delete(placeKey(p.store, bin, slab))
		}
	}
	for _, p := range after {
		if !slices.Contains(before, p) {
			s.addToInventoryDigest(p.store, bin, p.hash)
			s.w.Set(placeKey(p.store, bin, slab), nil)
		}
	}
}

func (s *Shard) addToInventoryDigest(store string, bin int, mark uint64) {
	inventoryDigest := entry.InventoryDigestOf(s.inventoryDigest(store).GetSums())
	if inventoryDigest[bin] += mark; inventoryDigest.Empty() {
		s.w.Delete(inventoryDigestKey(store))
	} else {
		save(s.w, inventoryDigestKey(store), &InventoryDigest{Sums: inventoryDigest[:]})
	}
}

func (s *state) inventoryDigest(store string) *InventoryDigest {
	return load[InventoryDigest](s.r, inventoryDigestKey(store))
}

// InventoryDigestQuery asks what a shard has on a store.
func InventoryDigestQuery(store string) *Query { return &Query{Kind: &Query_InventoryDigest{store}} }

// slabsOn returns a page of the records of a store's slabs, bin after bin.
func (v *View) slabsOn(q *SlabsOn) *Answer {
	a, bin, from := &Answer{}, 0, uint64(0)
	if q.GetAfter() != 0 {
		bin, from = entry.BinOf(q.After), q.After+1
	}
	for ; bin < min(len(q.GetBins()), entry.Bins) && !a.More; bin, from = bin+1, 0 {
		if !q.Bins[bin] {
			continue
		}
		for _, key := range firstKeys(v.r, placeKey(q.Store, bin, from), placeKey(q.Store, bin+1, 0), pendingGCPage-len(a.Slabs)) {
			a.LastId = binary.BigEndian.Uint64(key[len(key)-8:])
			a.Slabs = append(a.Slabs, v.slab(a.LastId))
		}
		a.More = len(a.Slabs) == pendingGCPage
	}
	return a
}
