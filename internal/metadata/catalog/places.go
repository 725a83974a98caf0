package catalog

import (
	"encoding/binary"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// inventoryIndex finds a shard's slabs by store, and keeps an inventory digest of what each store should
// have, for anti-entropy. So the loss of a store costs in proportion to its copies, and the return
// of one that lacks nothing costs one comparison.
type inventoryIndex struct{ *core }

// place is what one copy adds to its store's inventory digest.
type place struct {
	store string
	hash  uint64
	bytes int64
}

// CopyBytes returns the room that each of a slab's copies takes. It is zero while the slab is open.
func (slab *Slab) CopyBytes() int64 {
	bytes := slab.Length
	for _, gap := range slab.Gaps {
		bytes -= gap.Length
	}
	return bytes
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
		places = append(places, place{held.Store, entry.CopyHash(slab.Id, held.Id, length), slab.CopyBytes()})
	}
	if making := slab.Pending; making != nil {
		places = append(places, place{making.Store, entry.CopyHash(slab.Id, making.Id, entry.Reserved), 0})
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

// movePlaces updates the index and the digests after a change of a slab's record.
func (x *inventoryIndex) movePlaces(slab uint64, before, after []place) {
	bin := entry.BinOf(slab)
	for _, p := range before {
		if !slices.Contains(after, p) {
			x.addToDigest(p.store, bin, -p.hash, -p.bytes)
		}
		if !slices.ContainsFunc(after, func(kept place) bool { return kept.store == p.store }) {
			x.w.Delete(placeKey(p.store, bin, slab))
		}
	}
	for _, p := range after {
		if !slices.Contains(before, p) {
			x.addToDigest(p.store, bin, p.hash, p.bytes)
			x.w.Set(placeKey(p.store, bin, slab), nil)
		}
	}
}

func (x *inventoryIndex) addToDigest(store string, bin int, hash uint64, bytes int64) {
	stored := x.digest(store)
	inventoryDigest := entry.InventoryDigestOf(stored.GetSums())
	if inventoryDigest[bin] += hash; inventoryDigest.Empty() {
		x.w.Delete(inventoryDigestKey(store))
	} else {
		save(x.w, inventoryDigestKey(store), &InventoryDigest{Sums: inventoryDigest[:], CopyBytes: stored.GetCopyBytes() + bytes})
	}
}

func (x *inventoryIndex) digest(store string) *InventoryDigest {
	return load[InventoryDigest](x.r, inventoryDigestKey(store))
}

// InventoryDigestQuery asks what a shard has on a store.
func InventoryDigestQuery(store string) *Query { return &Query{Kind: &Query_InventoryDigest{store}} }

// onStore returns a page of the records of a store's slabs, bin after bin.
func (t *slabTable) onStore(q *SlabsOn) *Answer {
	a, bin, from := &Answer{}, 0, uint64(0)
	if q.GetAfter() != 0 {
		bin, from = entry.BinOf(q.After), q.After+1
	}
	for ; bin < min(len(q.GetBins()), entry.Bins) && !a.More; bin, from = bin+1, 0 {
		if !q.Bins[bin] {
			continue
		}
		for _, key := range firstKeys(t.r, placeKey(q.Store, bin, from), placeKey(q.Store, bin+1, 0), pendingGCPage-len(a.Slabs)) {
			a.LastId = binary.BigEndian.Uint64(key[len(key)-8:])
			a.Slabs = append(a.Slabs, t.get(a.LastId))
		}
		a.More = len(a.Slabs) == pendingGCPage
	}
	return a
}
