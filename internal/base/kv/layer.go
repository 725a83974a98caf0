package kv

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"
)

const (
	// blockBytes of values are allocated at once, so that the collector has few objects to visit.
	blockBytes = 32 << 10
	// keyOverheadBytes is what a key takes in the map, the tree and the list of versions.
	keyOverheadBytes = 160
)

// layer is the writes of some batches. Each write has a number, which rises with every commit and every scan
// of the open batch. A reader pins a number, and sees the newest version of a key that is not beyond it.
// The memory of a version that no reader can see any more serves again, so a hot key does not fill the layer.
type layer struct {
	bytes atomic.Int64

	mu sync.Mutex
	// byKey and ordered lead to each key's newest version, which keeps its place in versions.
	byKey    map[string]int32
	ordered  *btree.BTreeG[orderedKey]
	versions []version
	ranges   []deletedRange

	writing, committed uint64
	pins               []uint64

	// replaced are the versions that have a newer one, oldest first. spare has those that nobody can see, by their room's bits.
	replaced []replacedVersion
	spare    [bits.UintSize + 1][]int32
	block    []byte
}

type orderedKey struct {
	key    string
	newest int32
}

type version struct {
	number uint64
	value  []byte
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

func newLayer(expectedKeys int) *layer {
	const degree = 16
	return &layer{
		byKey: make(map[string]int32, expectedKeys), versions: make([]version, 0, expectedKeys), writing: 1,
		ordered: btree.NewG(degree, func(a, b orderedKey) bool { return a.key < b.key }),
	}
}

func (l *layer) size() int { return int(l.bytes.Load()) }

func (l *layer) write(key, value []byte, exists bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest, known := l.byKey[string(key)]; known {
		l.replace(newest, value, exists)
		return
	}
	added := orderedKey{string(key), int32(len(l.versions))}
	l.versions = append(l.versions, version{l.writing, append(l.allocate(len(value)), value...), -1, exists})
	l.byKey[added.key] = added.newest
	l.ordered.ReplaceOrInsert(added)
	l.bytes.Add(int64(keyOverheadBytes + len(key)))
}

func (l *layer) replace(newest int32, value []byte, exists bool) {
	old := l.versions[newest]
	if old.number == l.writing && len(value) <= cap(old.value) { // No reader has pinned this number.
		l.versions[newest] = version{l.writing, append(old.value[:0], value...), old.older, exists}
		return
	}
	place := l.takeSpare(len(value))
	l.versions[place], l.versions[newest] = old, version{l.writing, append(l.versions[place].value[:0], value...), place, exists}
	l.replaced = append(l.replaced, replacedVersion{place, l.writing})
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
	const versionBytes = 48
	l.bytes.Add(versionBytes)
	l.versions = append(l.versions, version{value: l.allocate(room)})
	return int32(len(l.versions) - 1)
}

// allocate returns an empty slice with so much room. A layer that stays small takes no block.
func (l *layer) allocate(room int) []byte {
	if size := l.bytes.Add(int64(room)); room > blockBytes/4 || size < blockBytes {
		return make([]byte, 0, room)
	}
	if len(l.block) < room {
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
	l.ordered.AscendRange(orderedKey{key: string(from)}, orderedKey{key: string(to)}, func(k orderedKey) bool {
		l.replace(k.newest, nil, false)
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
	var key []byte
	l.ordered.Ascend(func(k orderedKey) bool {
		if key = append(key[:0], k.key...); l.versions[k.newest].exists {
			w.Set(key, l.versions[k.newest].value)
		} else {
			w.Delete(key)
		}
		return true
	})
}
