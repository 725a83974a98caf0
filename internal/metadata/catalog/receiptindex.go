package catalog

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/offheap"
)

// receiptIndex tells which pages may hold a key's receipt. Nearly every key is new,
// and that is then known without a look at the store. It lives in memory, at about 4.5 bytes a receipt.
type receiptIndex struct {
	layers []*indexLayer // Oldest first. The list is only appended to, or replaced.
	tables *offheap.Pool
	// touched keeps the compiler from leaving out the reads of prefetch.
	touched uint32
}

// indexLayer is a hash table of fixed size, for a run of pages of one period. A slot
// holds some bits of a key's hash, and its page's distance from the first. Probing is linear and ordered: the slots on
// the way to a receipt's all hold higher values. So the search for a new key ends early, even in a layer that is nearly full.
// Layers are saved, so the hash and this layout are part of the disk's format.
type indexLayer struct {
	first    receiptPage
	slots    []uint32
	memory   *offheap.Words // It has the slots.
	receipts int
	// file has its pages. If that is nil, they are in the store.
	file *receiptFile
	// began is the time of its first receipt, or of its period's start if it was rebuilt from the store.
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

// add notes a receipt in the store that is given at a time within its page's period. Pages must come in the order of the log.
func (x *receiptIndex) add(key []byte, page receiptPage, now int64) {
	if l := x.last(); l == nil || !l.takes(page) {
		x.addLayer(page, x.expected(page, now), now, nil)
	}
	x.last().add(xxhash.Sum64(key), page.index)
}

// addToFile is add for a receipt that is to lie in a file. It returns the place for its record.
func (x *receiptIndex) addToFile(key []byte, recordBytes int, now int64) (record []byte) {
	l, page := x.last(), receiptPage{period: receiptPeriod(now)}
	f := l.pageFile()
	if f != nil {
		if len(f.open) >= filePageBytes {
			f.closePage()
		}
		page.index = uint64(f.closed)
	}
	if f == nil || f.finished || !l.takes(page) {
		if f != nil {
			f.closePage()
			f.finished = true
		}
		page.index, f = 0, &receiptFile{}
		l = x.addLayer(page, x.expected(page, now), now, f)
	}
	l.add(xxhash.Sum64(key), page.index)
	return f.room(key, recordBytes)
}

// last returns nil if there is no layer.
func (x *receiptIndex) last() *indexLayer {
	if len(x.layers) == 0 {
		return nil
	}
	return x.layers[len(x.layers)-1]
}

func (l *indexLayer) pageFile() *receiptFile {
	if l == nil {
		return nil
	}
	return l.file
}

func slotsFor(receipts int) int { return min(max(receipts*100/plannedPercent, fewestSlots), mostSlots) }

func (x *receiptIndex) newLayer(first receiptPage, slots int, began int64, file *receiptFile) *indexLayer {
	memory := x.tables.NewWords(slots)
	return &indexLayer{first: first, slots: memory.All, memory: memory, file: file, began: began}
}

func (x *receiptIndex) addLayer(first receiptPage, receipts int, now int64, file *receiptFile) *indexLayer {
	x.layers = append(x.layers, x.newLayer(first, slotsFor(receipts), now, file))
	return x.last()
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
		if page.index == 0 { // The next layer has a file, whose pages do not run out before its slots.
			pagesLeft = mostGrowth
		}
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
	layer := l.index.addLayer(l.first, len(l.gathered), periodStart(l.first.period), nil)
	for _, r := range l.gathered {
		layer.add(r.hash, r.index)
	}
	l.gathered = l.gathered[:0]
}

// pages yields every page that has the key, and now and then one that has not. Within a layer, the latest comes first.
func (x *receiptIndex) pages(key []byte) iter.Seq2[*indexLayer, receiptPage] {
	return func(yield func(*indexLayer, receiptPage) bool) {
		hash := xxhash.Sum64(key)
		for _, l := range x.layers {
			for slot, tag := l.place(hash); l.slots[slot] >= tag; slot = l.next(slot) {
				if found := l.slots[slot]; found&^distanceMask == tag &&
					!yield(l, receiptPage{l.first.period, l.first.index + uint64(found&distanceMask)}) {
					return
				}
			}
		}
	}
}

// prefetch touches the slots at which the probing for some hashes starts. The loop is short, so the cache
// misses of many overlap. Probing one layer after another would wait for each.
func (x *receiptIndex) prefetch(hashes []uint64) {
	touched := x.touched
	for _, l := range x.layers {
		for _, hash := range hashes {
			slot, _ := l.place(hash)
			touched |= l.slots[slot] | l.slots[min(slot+usualProbe, len(l.slots)-1)]
		}
	}
	x.touched = touched
}

func (x *receiptIndex) dropBefore(period uint32) (hadFiles bool) {
	x.layers = slices.DeleteFunc(slices.Clone(x.layers), func(l *indexLayer) bool {
		hadFiles = hadFiles || l.first.period < period && l.file != nil
		return l.first.period < period
	})
	return hadFiles
}
