package slab

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"fernhill.example/quarry/internal/base/entry"
)

// rememberedCopies bounds each of the index's two memories. A copy that drops
// out of the growing ones refuses its next append. One that drops out of the
// closed ones can be created again by a very late writer, and is then swept.
const rememberedCopies = 1 << 16

// indexedCopy is one copy in the index.
type indexedCopy struct {
	id ID
	// length is entry.Growing from the copy's first append until it is sealed, or after a
	// restart entry.Interrupted if it is padded. Meanwhile storedBytes is where its frames end.
	length, storedBytes int64
}

func (c indexedCopy) unsealed() bool {
	return c.length == entry.Growing || c.length == entry.Interrupted
}

// framesEnd leaves an unsealed copy's padding out of the size of its file.
func (c indexedCopy) framesEnd(fileBytes int64) int64 {
	if c.unsealed() {
		return min(fileBytes, c.storedBytes)
	}
	return fileBytes
}

func (c indexedCopy) before(other indexedCopy) bool {
	return c.id.Slab < other.id.Slab || c.id.Slab == other.id.Slab && c.id.Copy < other.id.Copy
}

// index is what the engine knows of its copies without asking the disk.
type index struct {
	mu          sync.Mutex
	copies      *btree.BTreeG[indexedCopy]
	storedBytes int64
	// reservations has one for each staging copy, and reservedBytes is their sum.
	reservations  map[ID]Reservation
	reservedBytes int64
	// unsearched has, by their homes, the bytes that the engine started with and that may be staged for all it knows.
	unsearched   map[uint32]int64
	startedBytes int64
	// inventoryDigests has one for each shard that is home to some of the copies.
	inventoryDigests map[uint32]*entry.InventoryDigest
	// growing holds the end of each copy that takes appends. A restart empties
	// it on purpose: a crash may have torn a copy's deferred appends and kept
	// its size, and a synced append behind them would make them pass for durable.
	growing *simplelru.LRU[ID, int64]
	closed  *simplelru.LRU[ID, struct{}]
	// obscured are files that the disk cannot describe. They count as no copies, but the error may pass.
	obscured map[ID]bool
}

func newIndex() *index {
	// Only a size below one is an error.
	growing, _ := simplelru.NewLRU[ID, int64](rememberedCopies, nil)
	closed, _ := simplelru.NewLRU[ID, struct{}](rememberedCopies, nil)
	return &index{
		copies: btree.NewG(32, indexedCopy.before), reservations: map[ID]Reservation{}, inventoryDigests: map[uint32]*entry.InventoryDigest{},
		growing: growing, closed: closed, obscured: map[ID]bool{},
	}
}

// appendable reports whether a copy takes an append at offset, and whether that
// append has to create it.
func (i *index) appendable(id ID, offset int64) (accepted, fresh bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if end, ok := i.growing.Get(id); ok {
		return offset == end, false
	}
	return offset == 0 && !i.copies.Has(indexedCopy{id: id}) && !i.closed.Contains(id), true
}

func (i *index) unbegun(id ID) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return !i.copies.Has(indexedCopy{id: id}) && !i.closed.Contains(id)
}

func (i *index) grow(id ID, end int64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.growing.Add(id, end)
	i.put(indexedCopy{id, entry.Growing, end})
}

func (i *index) beginSearch() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.unsearched, i.startedBytes = map[uint32]int64{}, i.storedBytes
	i.copies.Ascend(func(held indexedCopy) bool {
		i.unsearched[entry.ShardOf(held.id.Slab)] += held.storedBytes
		return true
	})
}

func (i *index) endSearch(home uint32) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.unsearched, home)
}

// mayOwe returns how many more bytes might have to be reserved, or zero until the copies have grown by grace.
func (i *index) mayOwe(grace int64) (bytes int64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.storedBytes-i.startedBytes < grace {
		return 0
	}
	for _, homeBytes := range i.unsearched {
		bytes += homeBytes
	}
	return bytes
}

func (i *index) close(id ID) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.growing.Remove(id)
	i.closed.Add(id, struct{}{})
}

func (i *index) record(h indexedCopy) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.put(h)
}

func (i *index) put(h indexedCopy) {
	delete(i.obscured, h.id)
	old, known := i.copies.ReplaceOrInsert(h)
	if i.storedBytes += h.storedBytes - old.storedBytes; known && old.length == h.length {
		return
	}
	if known {
		i.addToInventoryDigest(h.id, -old.hash())
	}
	i.addToInventoryDigest(h.id, h.hash())
}

func (i *index) forget(id ID) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.reservedBytes -= i.reservations[id].bytes()
	delete(i.reservations, id)
	if old, known := i.copies.Delete(indexedCopy{id: id}); known {
		i.storedBytes -= old.storedBytes
		i.addToInventoryDigest(id, -old.hash())
	}
}

func (i *index) setObscured(id ID, obscured bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if delete(i.obscured, id); obscured {
		i.obscured[id] = true
	}
}

func (i *index) allObscured() []ID {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.SortedFunc(maps.Keys(i.obscured), func(a, b ID) int { return cmp.Or(cmp.Compare(a.Slab, b.Slab), cmp.Compare(a.Copy, b.Copy)) })
}

func (c indexedCopy) hash() uint64 { return entry.CopyHash(c.id.Slab, c.id.Copy, c.length) }

func (i *index) addToInventoryDigest(id ID, mark uint64) {
	home := entry.ShardOf(id.Slab)
	if i.inventoryDigests[home] == nil {
		i.inventoryDigests[home] = &entry.InventoryDigest{}
	}
	if i.inventoryDigests[home][entry.BinOf(id.Slab)] += mark; i.inventoryDigests[home].Empty() {
		delete(i.inventoryDigests, home)
	}
}

func (i *index) inventoryDigest(home uint32) entry.InventoryDigest {
	i.mu.Lock()
	defer i.mu.Unlock()
	if inventoryDigest := i.inventoryDigests[home]; inventoryDigest != nil {
		return *inventoryDigest
	}
	return entry.InventoryDigest{}
}

func (i *index) homes() []uint32 {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Sorted(maps.Keys(i.inventoryDigests))
}

func (i *index) find(id ID) (h indexedCopy, known bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.copies.Get(indexedCopy{id: id})
}

// from yields the copies that there are now, in order and from an id on. Nobody
// waits for it: the tree is copied only where it changes meanwhile.
func (i *index) from(first ID) iter.Seq[ID] {
	i.mu.Lock()
	defer i.mu.Unlock()
	copies := i.copies.Clone()
	return func(yield func(ID) bool) {
		copies.AscendGreaterOrEqual(indexedCopy{id: first}, func(h indexedCopy) bool { return yield(h.id) })
	}
}

func (i *index) totals() (storedBytes, copies int64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.storedBytes, int64(i.copies.Len())
}
