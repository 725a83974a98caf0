package slab

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// rememberedCopies bounds each of the ledger's two memories. A copy that drops
// out of the growing ones refuses its next append. One that drops out of the
// closed ones can be created again by a very late writer, and is then swept.
const rememberedCopies = 1 << 16

// ledger is what the engine knows of its copies without asking the disk.
type ledger struct {
	mu          sync.Mutex
	bytesByID   map[ID]int64
	storedBytes int64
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
	return &ledger{bytesByID: map[ID]int64{}, growing: growing, closed: closed}
}

// appendable reports whether a copy takes an append at offset, and whether that
// append has to create it.
func (l *ledger) appendable(id ID, offset int64) (accepted, fresh bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if end, ok := l.growing.Get(id); ok {
		return offset == end, false
	}
	_, exists := l.bytesByID[id]
	return offset == 0 && !exists && !l.closed.Contains(id), true
}

func (l *ledger) grow(id ID, end int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.growing.Add(id, end)
	l.storedBytes += end - l.bytesByID[id]
	l.bytesByID[id] = end
}

func (l *ledger) close(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.growing.Remove(id)
	l.closed.Add(id, struct{}{})
}

func (l *ledger) record(id ID, storedBytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.storedBytes += storedBytes - l.bytesByID[id]
	l.bytesByID[id] = storedBytes
}

func (l *ledger) forget(id ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.storedBytes -= l.bytesByID[id]
	delete(l.bytesByID, id)
}

func (l *ledger) totals() (storedBytes, copies int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.storedBytes, int64(len(l.bytesByID))
}
