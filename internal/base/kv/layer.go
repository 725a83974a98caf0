package kv

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"fernhill.example/quarry/internal/base/hashindex"
)

const (
	// blockBytes of values are allocated at once, so that the collector has few objects to visit.
	blockBytes = 32 << 10
	// keyOverheadBytes is what a key takes in the index and the tree.
	keyOverheadBytes = 64
)

// layer is the writes of some batches. Each write has a number, which rises with every commit and every scan
// of the open batch. A reader pins a number, and sees the newest version of a key that is not beyond it.
// The memory of a version that no reader can see any more serves again, so a hot key does not fill the layer.
type layer struct {
	bytes atomic.Int64
	// skipped counts the deleted keys that scans have met.
	skipped atomic.Int64

	mu sync.Mutex
	// These lead to each key's newest version, which keeps its place in versions.
	// Most keys are never scanned, so each waits in unordered, under its kind, until a scan needs it in the tree.
	byHash    hashindex.Index
	ordered   *btree.BTreeG[orderedKey]
	unordered map[byte][]int32
	kindAt    int

	// versions gets room for the expected number once a few have come.
	versions []version
	expected int
	ranges   []deletedRange

	writing, committed uint64
	pins               []uint64

	// replaced are the versions that have a newer one, oldest first. spare has those that nobody can see, by their room's bits.
	replaced []replacedVersion
	spare    [bits.UintSize + 1][]int32
	block    []byte
}

type orderedKey struct {
	key    []byte
	newest int32
}

type version struct {
	number uint64
	// Only the newest has the key.
	key, value []byte
	// older is a place in versions, or -1. It is stale once every reader can see this version.
	older  int32
	exists bool
}

type replacedVersion struct {
	place int32
	by    uint64
}

// deletedRange hides keys under the layer. The layer's own got a deletion each.
type deletedRange struct {
	from, to []byte
	number   uint64
}

func newLayer(kindAt int) *layer {
	const degree = 16
	return &layer{
		unordered: map[byte][]int32{}, kindAt: kindAt, writing: 1,
		ordered: btree.NewG(degree, func(a, b orderedKey) bool { return bytes.Compare(a.key, b.key) < 0 }),
	}
}

// next returns an empty layer that has room for as many versions, and a few more. Growing the list would take longer than filling it.
func (l *layer) next() *layer {
	next := newLayer(l.kindAt)
	next.expected = len(l.versions) + len(l.versions)/8
	return next
}

func (l *layer) size() int { return int(l.bytes.Load()) }

// find returns the place of a key's newest version, and the key's hash.
func (l *layer) find(key []byte) (newest int32, hash uint64, known bool) {
	hash = xxhash.Sum64(key)
	for slot := range l.byHash.Find(hash) {
		if bytes.Equal(l.versions[slot.Place()].key, key) {
			return int32(slot.Place()), hash, true
		}
	}
	return 0, hash, false
}

// kindOf is zero for a key that is too short to have a kind.
func (l *layer) kindOf(key []byte) byte {
	if len(key) > l.kindAt {
		return key[l.kindAt]
	}
	return 0
}

// ascend visits the places of the keys in [from, to). The caller holds the mutex.
func (l *layer) ascend(from, to []byte, visit func(newest int32) bool) {
	first, last := byte(0), byte(math.MaxUint8)
	if min(len(from), len(to)) > l.kindAt && bytes.Equal(from[:l.kindAt], to[:l.kindAt]) {
		first, last = l.kindOf(from), l.kindOf(to)
	}
	for kind := int(first); kind <= int(last) && len(l.unordered) > 0; kind++ {
		for _, newest := range l.unordered[byte(kind)] {
			l.ordered.ReplaceOrInsert(orderedKey{l.versions[newest].key, newest})
		}
		delete(l.unordered, byte(kind))
	}
	l.ordered.AscendRange(orderedKey{key: from}, orderedKey{key: to}, func(k orderedKey) bool { return visit(k.newest) })
}

func (l *layer) write(key, value []byte, exists bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	newest, hash, known := l.find(key)
	if known {
		l.replace(newest, value, exists)
		return
	}
	both := append(append(l.allocate(len(key)+len(value)), key...), value...)
	newest = l.addVersion(version{l.writing, both[:len(key):len(key)], both[len(key):], -1, exists})
	l.byHash.Add(hash, uint32(newest))
	l.unordered[l.kindOf(key)] = append(l.unordered[l.kindOf(key)], newest)
	l.bytes.Add(keyOverheadBytes)
}

func (l *layer) replace(newest int32, value []byte, exists bool) {
	old := l.versions[newest]
	if old.number == l.writing && len(value) <= cap(old.value) { // No reader has pinned this number.
		l.versions[newest] = version{l.writing, old.key, append(old.value[:0], value...), old.older, exists}
		return
	}
	place := l.takeSpare(len(value))
	l.versions[newest] = version{l.writing, old.key, append(l.versions[place].value[:0], value...), place, exists}
	l.versions[place] = version{old.number, nil, old.value, old.older, old.exists}
	l.replaced = append(l.replaced, replacedVersion{place, l.writing})
}

// addVersion doubles the list when it must. To let append grow it would leave five times its size as garbage.
func (l *layer) addVersion(v version) (place int32) {
	const versionBytes, fewVersions = 64, 256
	if l.bytes.Add(versionBytes); len(l.versions) == cap(l.versions) {
		more := len(l.versions) + 1
		if more > fewVersions {
			more = max(more, l.expected-len(l.versions))
		}
		l.versions = slices.Grow(l.versions, more)
	}
	l.versions = append(l.versions, v)
	return int32(len(l.versions) - 1)
}

// takeSpare returns the place of an unused version that has room for a value.
func (l *layer) takeSpare(length int) int32 {
	room := 0
	if length > 0 {
		room = 1 << bits.Len(uint(length-1))
	}
	if spare := &l.spare[bits.Len(uint(room))]; len(*spare) > 0 {
		place := (*spare)[len(*spare)-1]
		*spare = (*spare)[:len(*spare)-1]
		return place
	}
	return l.addVersion(version{value: l.allocate(room)})
}

// allocate returns an empty slice with so much room. A layer that stays small takes no block.
func (l *layer) allocate(room int) []byte {
	if size := l.bytes.Add(int64(room)); room > blockBytes/4 || size < blockBytes {
		return make([]byte, 0, room)
	}
	if l.block == nil || len(l.block) < room {
		l.block = make([]byte, blockBytes)
	}
	taken := l.block[:0:room]
	l.block = l.block[room:]
	return taken
}

func (l *layer) deleteRange(from, to []byte) {
	if string(from) >= string(to) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ascend(from, to, func(newest int32) bool {
		l.replace(newest, nil, false)
		return true
	})
	l.ranges = append(l.ranges, deletedRange{slices.Clone(from), slices.Clone(to), l.writing})
	l.bytes.Add(int64(keyOverheadBytes + len(from) + len(to)))
}

func (l *layer) commit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.committed, l.writing = l.writing, l.writing+1
	oldestSeen, unseen := l.committed, 0
	for _, pin := range l.pins {
		oldestSeen = min(oldestSeen, pin)
	}
	for ; unseen < len(l.replaced) && l.replaced[unseen].by <= oldestSeen; unseen++ {
		place := l.replaced[unseen].place
		spare := &l.spare[bits.Len(uint(cap(l.versions[place].value)))]
		*spare = append(*spare, place)
	}
	l.replaced = slices.Delete(l.replaced, 0, unseen)
}

func (l *layer) pinCommitted() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pins = append(l.pins, l.committed)
	return l.committed
}

// pinWritten includes the open batch's writes so far.
func (l *layer) pinWritten() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pins, l.writing = append(l.pins, l.writing), l.writing+1
	return l.writing - 1
}

func (l *layer) unpin(number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := slices.Index(l.pins, number); at >= 0 {
		l.pins = slices.Delete(l.pins, at, at+1)
	}
}

// writeTo is for a layer that nobody writes any more.
func (l *layer) writeTo(w Writer) {
	for _, r := range l.ranges {
		w.DeleteRange(r.from, r.to)
	}
	var newest []*version
	for i := range l.versions {
		if l.versions[i].key != nil {
			newest = append(newest, &l.versions[i])
		}
	}
	slices.SortFunc(newest, func(a, b *version) int { return bytes.Compare(a.key, b.key) }) // The store finds a key's place faster from the one before.
	for _, v := range newest {
		if v.exists {
			w.Set(v.key, v.value)
		} else {
			w.Delete(v.key)
		}
	}
}
