package slab

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"fernhill.example/quarry/internal/base/entry"
)

// rememberedCopies bounds each of the ledger's two memories. A copy that drops
// out of the growing ones refuses its next append. One that drops out of the
// closed ones can be created again by a very late writer, and is then swept.
const rememberedCopies = 1 << 16

// holding is one copy in the ledger.
type holding struct {
	id ID
	// length is entry.Growing from the copy's first append until it is sealed, or after a
	// restart entry.Interrupted if it is padded. Meanwhile storedBytes is where its frames end.
	length, storedBytes int64
}

func (h holding) unsealed() bool { return h.length == entry.Growing || h.length == entry.Interrupted }

// framesEnd leaves an unsealed copy's padding out of the size of its file.
func (h holding) framesEnd(fileBytes int64) int64 {
	if h.unsealed() {
		return min(fileBytes, h.storedBytes)
	}
	return fileBytes
}

func (h holding) before(other holding) bool {
	return h.id.Slab < other.id.Slab || h.id.Slab == other.id.Slab && h.id.Copy < other.id.Copy
}

// ledger is what the engine knows of its copies without asking the disk.
type ledger struct {
	mu          sync.Mutex
	copies      *btree.BTreeG[holding]
	storedBytes int64
	// bookings has the staging copies' bytes, and bookedBytes their sum.
	bookings    map[ID]int64
	bookedBytes int64
	// tallies has one for each shard that is home to some of the copies.
	tallies map[uint32]*entry.Tally
	// growing holds the end of each copy that takes appends. A restart empties
	// it on purpose: a crash may have torn a copy's deferred appends and kept
	// its size, and a synced append behind them would vouch for the lot.
	growing *simplelru.LRU[ID, int64]
	closed  *simplelru.LRU[ID, struct{}]
}

func newLedger() *ledger {
	// Only a size below one is an error.
	growing, _ := simplelru.NewLRU[ID, int64](rememberedCopies, nil)
	closed, _ := simplelru.NewLRU[ID, struct{}](rememberedCopies, nil)
	return &ledger{
		copies: btree.NewG(32, holding.before), bookings: map[ID]int64{}, tallies: map[uint32]*entry.Tally{},
		growing: growing, closed: closed,
	}
}

// appendable reports whether a copy takes an append at offset, and whether that
// append has to create it.
func (l *ledger) appendable(id ID, offset int64) (accepted, fresh bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end, ok := l.growing.Get(id); ok {
		return offset == end, false
	}
	return offset == 0 && !l.copies.Has(holding{id: id}) && !l.closed.Contains(id), true
}

func (l *ledger) grow(id ID, end int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.growing.Add(id, end)
	l.put(holding{id, entry.Growing, end})
}

func (l *ledger) book(id ID, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bookings[id] += bytes
	l.bookedBytes += bytes
}

func (l *ledger) rebook(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held, known := l.copies.Get(holding{id: id}); known {
		l.bookedBytes += held.storedBytes - l.bookings[id]
		l.bookings[id] = held.storedBytes
	}
}

func (l *ledger) staged(id ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bookings[id] > 0
}

func (l *ledger) booked() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bookedBytes
}

func (l *ledger) close(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.growing.Remove(id)
	l.closed.Add(id, struct{}{})
}

func (l *ledger) record(h holding) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.put(h)
}

func (l *ledger) put(h holding) {
	old, known := l.copies.ReplaceOrInsert(h)
	if l.storedBytes += h.storedBytes - old.storedBytes; known && old.length == h.length {
		return
	}
	if known {
		l.addToTally(h.id, -old.mark())
	}
	l.addToTally(h.id, h.mark())
}

func (l *ledger) forget(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bookedBytes -= l.bookings[id]
	delete(l.bookings, id)
	if old, known := l.copies.Delete(holding{id: id}); known {
		l.storedBytes -= old.storedBytes
		l.addToTally(id, -old.mark())
	}
}

func (h holding) mark() uint64 { return entry.Mark(h.id.Slab, h.id.Copy, h.length) }

func (l *ledger) addToTally(id ID, mark uint64) {
	home := entry.ShardOf(id.Slab)
	if l.tallies[home] == nil {
		l.tallies[home] = &entry.Tally{}
	}
	if l.tallies[home][entry.BinOf(id.Slab)] += mark; l.tallies[home].Empty() {
		delete(l.tallies, home)
	}
}

func (l *ledger) tally(home uint32) entry.Tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	if tally := l.tallies[home]; tally != nil {
		return *tally
	}
	return entry.Tally{}
}

func (l *ledger) homes() []uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.tallies))
}

func (l *ledger) find(id ID) (h holding, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.copies.Get(holding{id: id})
}

// from yields the copies that there are now, in order and from an id on. Nobody
// waits for it: the tree is copied only where it changes meanwhile.
func (l *ledger) from(first ID) iter.Seq[ID] {
	l.mu.Lock()
	defer l.mu.Unlock()
	copies := l.copies.Clone()
	return func(yield func(ID) bool) {
		copies.AscendGreaterOrEqual(holding{id: first}, func(h holding) bool { return yield(h.id) })
	}
}

func (l *ledger) totals() (storedBytes, copies int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.storedBytes, int64(l.copies.Len())
}
