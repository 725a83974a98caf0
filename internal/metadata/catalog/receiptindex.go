package catalog

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// receiptIndex tells which pages may hold a key's receipt. Nearly every key is new,
// and that is then known without a look at the store. It lives in memory only, at
// about six bytes a receipt, and is rebuilt from the pages.
type receiptIndex struct {
	layers []*indexLayer // Oldest first.
	// touched keeps the compiler from leaving out the reads of prefetch.
	touched uint32
}

// indexLayer is a hash table of fixed size, for a run of pages of one period. A slot
// holds some bits of a key's hash, and its page's distance from the first.
type indexLayer struct {
	first    receiptPage
	slots    []uint32
	receipts int
}

const (
	distanceBits = 17
	distanceMask = 1<<distanceBits - 1

	fewestSlots = 1 << 12
	mostSlots   = 1 << 21
	// fewReceipts are so few that a layer for many times as many wastes little.
	fewReceipts = 1 << 15

	// usualProbe is how many slots most lookups stay within.
	usualProbe = 8
)

// place returns where a hash's probing starts, and its tag, which is never zero.
func (l *indexLayer) place(hash uint64) (slot int, tag uint32) {
	return int(hash >> 32 * uint64(len(l.slots)) >> 32), max(uint32(hash)>>distanceBits, 1) << distanceBits
}

func (l *indexLayer) next(slot int) int {
	if slot++; slot == len(l.slots) {
		return 0
	}
	return slot
}

func (l *indexLayer) takes(page receiptPage) bool {
	return 5*l.receipts < 4*len(l.slots) && page.period == l.first.period && page.index-l.first.index <= distanceMask
}

// add notes a receipt. Pages must come in the order of the log.
func (x *receiptIndex) add(key []byte, page receiptPage) {
	if len(x.layers) == 0 || !x.layers[len(x.layers)-1].takes(page) {
		x.addLayer(page)
	}
	l := x.layers[len(x.layers)-1]
	slot, tag := l.place(xxhash.Sum64(key))
	for l.slots[slot] != 0 {
		slot = l.next(slot)
	}
	l.slots[slot] = tag | uint32(page.index-l.first.index)
	l.receipts++
}

// addLayer makes room for a little more than came lately. A steady load then fills
// one layer a period, and a lookup, which probes them all, has few cache misses. A load that is only beginning gets far more room.
func (x *receiptIndex) addLayer(first receiptPage) {
	lately := 0
	for _, l := range x.layers {
		if l.first.period+1 >= first.period {
			lately += l.receipts
		}
	}
	slots := lately * 3 / 2
	if lately > 0 && lately < fewReceipts && x.layers[len(x.layers)-1].first.period == first.period {
		slots = lately * 8
	}
	x.layers = append(x.layers, &indexLayer{first: first, slots: make([]uint32, min(max(slots, fewestSlots), mostSlots))})
}

// pages yields every page that has the key, and now and then one that has not.
func (x *receiptIndex) pages(key []byte) iter.Seq[receiptPage] {
	return func(yield func(receiptPage) bool) {
		hash := xxhash.Sum64(key)
		for _, l := range x.layers {
			for slot, tag := l.place(hash); l.slots[slot] != 0; slot = l.next(slot) {
				if found := l.slots[slot]; found&^distanceMask == tag &&
					!yield(receiptPage{l.first.period, l.first.index + uint64(found&distanceMask)}) {
					return
				}
			}
		}
	}
}

// prefetch touches the slots at which a key's probing starts. It does not wait for them, so the cache
// misses of many keys overlap. Probing one layer after another would wait for each.
func (x *receiptIndex) prefetch(key []byte) {
	hash := xxhash.Sum64(key)
	for _, l := range x.layers {
		slot, _ := l.place(hash)
		x.touched |= l.slots[slot] | l.slots[min(slot+usualProbe, len(l.slots)-1)]
	}
}

func (x *receiptIndex) dropBefore(period uint32) {
	x.layers = slices.DeleteFunc(x.layers, func(l *indexLayer) bool { return l.first.period < period })
}
