package catalog

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// receiptIndex tells which pages may hold a key's receipt. Nearly every key is new,
// and that is then known without a look at the store. It lives in memory only, at
// about 4.5 bytes a receipt, and is rebuilt from the pages.
type receiptIndex struct {
	layers []*indexLayer // Oldest first.
	// touched keeps the compiler from leaving out the reads of prefetch.
	touched uint32
}

// indexLayer is a hash table of fixed size, for a run of pages of one period. A slot
// holds some bits of a key's hash, and its page's distance from the first. Probing is linear and ordered: the slots on
// the way to a receipt's all hold higher values. So the search for a new key ends early, even in a layer that is nearly full.
type indexLayer struct {
	first    receiptPage
	slots    []uint32
	receipts int
	// began is the time of its first receipt, or of its period's start if it was rebuilt.
	began int64
}

const (
	distanceBits = 17
	distanceMask = 1<<distanceBits - 1

	fewestSlots = 1 << 12
	mostSlots   = 1 << 22
	// A layer is made to be filled to plannedPercent, and takes no more than mostPercent.
	plannedPercent, mostPercent = 89, 94
	// mostGrowth keeps a short burst from taking the room for a whole period at its rate.
	mostGrowth = 8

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
	return 100*l.receipts < mostPercent*len(l.slots) && l.first.reaches(page)
}

func (p receiptPage) reaches(later receiptPage) bool {
	return later.period == p.period && later.index-p.index <= distanceMask
}

func (l *indexLayer) add(hash, index uint64) {
	slot, tag := l.place(hash)
	for carried := tag | uint32(index-l.first.index); carried != 0; slot = l.next(slot) {
		l.slots[slot], carried = max(l.slots[slot], carried), min(l.slots[slot], carried)
	}
	l.receipts++
}

// add notes a receipt that is given at a time within its page's period. Pages must come in the order of the log.
func (x *receiptIndex) add(key []byte, page receiptPage, now int64) {
	if len(x.layers) == 0 || !x.layers[len(x.layers)-1].takes(page) {
		x.addLayer(page, x.expected(page, now), now)
	}
	x.layers[len(x.layers)-1].add(xxhash.Sum64(key), page.index)
}

func (x *receiptIndex) addLayer(first receiptPage, receipts int, now int64) *indexLayer {
	l := &indexLayer{first: first, slots: make([]uint32, min(max(receipts*100/plannedPercent, fewestSlots), mostSlots)), began: now}
	x.layers = append(x.layers, l)
	return l
}

// expected guesses how many receipts the next layer will get, from the highest rate since any of the last period's layers began.
// A steady load then just fills one layer a period, which wastes no memory, and a lookup, which probes them all, has few cache misses.
func (x *receiptIndex) expected(page receiptPage, now int64) int {
	var lately, highest float64
	for _, l := range slices.Backward(x.layers) {
		if l.first.period+1 < page.period || l.first.period != x.layers[len(x.layers)-1].first.period {
			break
		}
		lately += float64(l.receipts)
		timeLeft := float64(periodStart(page.period+1)-now) / float64(max(now-l.began, 1))
		pagesLeft := distanceMask / float64(max(page.index-l.first.index, 1))
		highest = max(highest, lately*min(timeLeft, pagesLeft, mostGrowth))
	}
	return int(max(highest, lately/mostGrowth)) // If the guesses keep falling short, the layers must still grow.
}

// indexLoader rebuilds an index. It gathers the receipts of a layer first, to make that as large as they need.
type indexLoader struct {
	index    *receiptIndex
	first    receiptPage
	gathered []hashedReceipt
}

type hashedReceipt struct{ hash, index uint64 }

func (l *indexLoader) add(key []byte, page receiptPage) {
	if len(l.gathered) == 0 || len(l.gathered) >= mostSlots*plannedPercent/100 || !l.first.reaches(page) {
		l.endLayer()
		l.first = page
	}
	l.gathered = append(l.gathered, hashedReceipt{xxhash.Sum64(key), page.index})
}

func (l *indexLoader) endLayer() {
	if len(l.gathered) == 0 {
		return
	}
	layer := l.index.addLayer(l.first, len(l.gathered), periodStart(l.first.period))
	for _, r := range l.gathered {
		layer.add(r.hash, r.index)
	}
	l.gathered = l.gathered[:0]
}

// pages yields every page that has the key, and now and then one that has not.
func (x *receiptIndex) pages(key []byte) iter.Seq[receiptPage] {
	return func(yield func(receiptPage) bool) {
		hash := xxhash.Sum64(key)
		for _, l := range x.layers {
			for slot, tag := l.place(hash); l.slots[slot] >= tag; slot = l.next(slot) {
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
