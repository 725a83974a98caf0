package scratch

import (
	"iter"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
)

// Codec says how a table's values leave the memory.
type Codec[V any] struct {
	// Weigh returns about how many bytes of memory a value points to. It may be nil.
	Weigh func(V) int
	// Append encodes a value, which the table then drops.
	Append func(to []byte, value V) ([]byte, error)
	// Decode must keep none of the bytes.
	Decode func([]byte) (V, error)
}

// Table is a sorted map, whose keys are not empty. It keeps its latest changes in memory, and moves them to a disk once they outweigh a limit.
// So whoever changes what a value points to must put it again. It is safe for concurrent use.
type Table[V any] struct {
	space *Space
	codec Codec[V]
	limit int

	mu     sync.Mutex
	recent *btree.BTreeG[row[V]]
	weight int
	disk   *disk
	// seeker serves Get until the disk changes. Keys that come in order cost it little.
	seeker *pebble.Iterator
}

type row[V any] struct {
	key     string
	value   V
	weight  int
	deleted bool
}

// NewTable returns an empty one.
func NewTable[V any](space *Space, memoryBytes int, codec Codec[V]) *Table[V] {
	return &Table[V]{space: space, codec: codec, limit: memoryBytes, recent: btree.NewG(16, func(a, b row[V]) bool { return a.key < b.key })}
}

// Set is a table of keys alone.
type Set = Table[struct{}]

// NewSet returns an empty one.
func NewSet(space *Space, memoryBytes int) *Set {
	return NewTable(space, memoryBytes, Codec[struct{}]{
		Append: func(to []byte, _ struct{}) ([]byte, error) { return to, nil },
		Decode: func([]byte) (struct{}, error) { return struct{}{}, nil },
	})
}

// Get returns the zero value for a key that is missing.
func (t *Table[V]) Get(key string) (value V, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r, found := t.recent.Get(row[V]{key: key}); found || t.disk == nil {
		return r.value, found && !r.deleted
	}
	if t.seeker == nil {
		if t.seeker = t.openIterator(); t.seeker == nil {
			return value, false
		}
	}
	// The limit keeps a miss from stepping over all the deleted keys behind it.
	if bounds := []byte(key + "\x00"); t.seeker.SeekGEWithLimit(bounds[:len(key)], bounds) != pebble.IterValid || string(t.seeker.Key()) != key {
		t.space.note(t.seeker.Error())
		return value, false
	}
	return t.decode(t.seeker)
}

// Has is Get without the value.
func (t *Table[V]) Has(key string) bool {
	_, found := t.Get(key)
	return found
}

// Add is Put with the zero value.
func (t *Table[V]) Add(key string) { t.change(row[V]{key: key}) }

// Put sets a key's value.
func (t *Table[V]) Put(key string, value V) {
	r := row[V]{key: key, value: value}
	if t.codec.Weigh != nil {
		r.weight = t.codec.Weigh(value)
	}
	t.change(r)
}

// Delete does nothing to a key that is missing.
func (t *Table[V]) Delete(key string) { t.change(row[V]{key: key, deleted: true}) }

func (t *Table[V]) change(r row[V]) {
	const rowBytes = 96 // In a tree whose nodes are half full.
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.deleted && t.disk == nil {
		old, _ := t.recent.Delete(r)
		t.weight -= old.weight
		return
	}
	r.weight += rowBytes + len(r.key)
	old, _ := t.recent.ReplaceOrInsert(r)
	if t.weight += r.weight - old.weight; t.weight > t.limit {
		t.spill()
	}
}

// Settle frees the memory of a table that has a disk, for when its changes have ended.
func (t *Table[V]) Settle() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.disk != nil && t.recent.Len() > 0 {
		t.spill()
	}
}

func (t *Table[V]) spill() {
	if t.space.Err() != nil {
		return
	} else if t.disk == nil {
		var err error
		if t.disk, err = openDisk(t.space); !t.space.note(err) {
			return
		}
		t.space.track(t)
	}
	t.closeSeeker()
	t.space.note(t.disk.add(func(yield func(key, value []byte) bool) {
		key, value := []byte{}, []byte{}
		t.recent.Ascend(func(r row[V]) bool {
			if key = append(key[:0], r.key...); r.deleted {
				return yield(key, nil)
			}
			var err error
			value, err = t.codec.Append(value[:0], r.value)
			return t.space.note(err) && yield(key, value)
		})
	}))
	if t.space.Err() == nil {
		t.recent.Clear(false)
		t.weight = 0
	}
}

func (t *Table[V]) closeSeeker() {
	if t.seeker != nil {
		t.space.note(t.seeker.Close())
		t.seeker = nil
	}
}

func (t *Table[V]) openIterator() *pebble.Iterator {
	stored, err := t.disk.db.NewIter(nil)
	t.space.note(err)
	return stored
}

func (t *Table[V]) decode(stored *pebble.Iterator) (value V, ok bool) {
	encoded, err := stored.ValueAndErr()
	if err == nil {
		value, err = t.codec.Decode(encoded)
	}
	return value, t.space.note(err)
}

// All yields the keys that there are when it begins, in order. It ends early if the space fails.
func (t *Table[V]) All() iter.Seq2[string, V] { return t.Within("") }

// Within is All for the keys with a prefix.
func (t *Table[V]) Within(prefix string) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		t.mu.Lock()
		recent := t.recent.Clone()
		var stored *pebble.Iterator
		if t.disk != nil {
			stored = t.openIterator()
		}
		t.mu.Unlock()
		if stored != nil {
			defer func() { t.space.note(stored.Close()) }()
		}
		valid, more := stored != nil && seek(stored, prefix), true
		emit := func(key string, value V) {
			more = t.space.Err() == nil && strings.HasPrefix(key, prefix) && yield(key, value)
		}
		emitStored := func() {
			value, _ := t.decode(stored)
			emit(string(stored.Key()), value)
			valid = stored.Next()
		}
		recent.AscendGreaterOrEqual(row[V]{key: prefix}, func(r row[V]) bool {
			for more && valid && string(stored.Key()) < r.key {
				emitStored()
			}
			if valid && string(stored.Key()) == r.key {
				valid = stored.Next()
			}
			if stored != nil && !valid {
				t.space.note(stored.Error())
			}
			if more && !r.deleted {
				emit(r.key, r.value)
			}
			return more
		})
		for more && valid {
			emitStored()
		}
	}
}

// seek avoids an empty key, at which Pebble's own checks panic under the race detector.
func seek(stored *pebble.Iterator, key string) bool {
	if key == "" {
		return stored.First()
	}
	return stored.SeekGE([]byte(key))
}

// Clear empties the table, and frees its disk. Nobody may be in [Table.All].
func (t *Table[V]) Clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recent.Clear(false)
	if t.weight = 0; t.disk != nil {
		t.closeSeeker()
		t.space.forget(t)
		_ = t.disk.close() // The next program removes what is left.
		t.disk = nil
	}
}
