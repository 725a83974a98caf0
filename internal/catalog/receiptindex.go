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
	buckets  []indexBucket
	receipts int
}

// indexBucket is one cache line. It fills from the front, and then overflows into the next.
type indexBucket [bucketSlots]uint32

func (b *indexBucket) full() bool { return b[bucketSlots-1] != 0 }

// has looks at all slots without a branch: where the filled ones end is too hard for a CPU to guess.
func (b *indexBucket) has(tag uint32) bool {
	var found uint64
	for i := 0; i < bucketSlots; i += 4 {
		// Only a slot with the tag is below 1<<distanceBits after the xor, and then the difference is negative.
		found |= (uint64(b[i]^tag) - 1<<distanceBits) | (uint64(b[i+1]^tag) - 1<<distanceBits) |
			(uint64(b[i+2]^tag) - 1<<distanceBits) | (uint64(b[i+3]^tag) - 1<<distanceBits)
	}
	return int64(found) < 0
}

const (
	distanceBits = 17
	distanceMask = 1<<distanceBits - 1

	fewestSlots = 1 << 12
	mostSlots   = 1 << 21

	bucketSlots = 16
)

// place returns the bucket at which a hash's probing starts, and its tag, which is never zero.
func (l *indexLayer) place(hash uint64) (bucket int, tag uint32) {
	return int(hash >> 32 * uint64(len(l.buckets)) >> 32), max(uint32(hash)>>distanceBits, 1) << distanceBits
}

func (l *indexLayer) next(bucket int) int {
	if bucket++; bucket == len(l.buckets) {
		return 0
	}
	return bucket
}

func (l *indexLayer) takes(page receiptPage) bool {
	return 5*l.receipts < 4*bucketSlots*len(l.buckets) && page.period == l.first.period && page.index-l.first.index <= distanceMask
}

// add notes a receipt. Pages must come in the order of the log.
func (x *receiptIndex) add(key []byte, page receiptPage) {
	if len(x.layers) == 0 || !x.layers[len(x.layers)-1].takes(page) {
		x.addLayer(page)
	}
	l := x.layers[len(x.layers)-1]
	at, tag := l.place(xxhash.Sum64(key))
	for l.buckets[at].full() {
		at = l.next(at)
	}
	b := &l.buckets[at]
	b[slices.Index(b[:], 0)] = tag | uint32(page.index-l.first.index)
	l.receipts++
}

// addLayer makes room for a little more than came lately. A steady load then fills
// one layer a period, and a lookup, which probes them all, has few cache misses.
func (x *receiptIndex) addLayer(first receiptPage) {
	lately := 0
	for _, l := range x.layers {
		if l.first.period+1 >= first.period {
			lately += l.receipts
		}
	}
	slots := min(max(lately*3/2, fewestSlots), mostSlots)
	x.layers = append(x.layers, &indexLayer{first: first, buckets: make([]indexBucket, slots/bucketSlots)})
}

// pages yields every page that has the key, and now and then one that has not.
func (x *receiptIndex) pages(key []byte) iter.Seq[receiptPage] {
	return func(yield func(receiptPage) bool) {
		hash := xxhash.Sum64(key)
		for _, l := range x.layers {
			for at, tag := l.place(hash); ; at = l.next(at) {
				b := &l.buckets[at]
				if b.has(tag) && !l.yieldPages(b, tag, yield) {
					return
				}
				if !b.full() {
					break
				}
			}
		}
	}
}

func (l *indexLayer) yieldPages(b *indexBucket, tag uint32, yield func(receiptPage) bool) bool {
	for _, slot := range b {
		if slot&^distanceMask == tag && !yield(receiptPage{l.first.period, l.first.index + uint64(slot&distanceMask)}) {
			return false
		}
	}
	return true
}

// prefetch touches the buckets at which a key's probing starts. It does not wait for them, so the cache
// misses of many keys overlap. Probing one layer after another would wait for each.
func (x *receiptIndex) prefetch(key []byte) {
	hash := xxhash.Sum64(key)
	for _, l := range x.layers {
		at, _ := l.place(hash)
		x.touched |= l.buckets[at][0]
	}
}

func (x *receiptIndex) dropBefore(period uint32) {
	x.layers = slices.DeleteFunc(x.layers, func(l *indexLayer) bool { return l.first.period < period })
}
