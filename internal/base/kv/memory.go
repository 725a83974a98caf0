package kv

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

// Memory is a Store in a copy-on-write tree. It starts no goroutine and never
// blocks, so the seeded simulation can run on it.
type Memory struct {
	mu      sync.Mutex
	current tree
	flushed tree
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{current: newTree(), flushed: newTree()} }

// Crash returns what a power cut would leave: the state at the last Flush.
func (m *Memory) Crash() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{current: m.flushed.clone(), flushed: m.flushed.clone()}
}

// Clone returns an independent copy, flushed as far as the original is.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{current: m.current.clone(), flushed: m.flushed.clone()}
}

func (m *Memory) view() tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current.clone()
}

// Get implements Reader.
func (m *Memory) Get(key []byte, use func(value []byte)) bool { return m.view().Get(key, use) }

// Scan implements Reader.
func (m *Memory) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.view().Scan(from, to, visit)
}

// SkipScan implements Reader.
func (m *Memory) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	m.view().SkipScan(from, to, visit)
}

// NewSnapshot implements Store.
func (m *Memory) NewSnapshot() Snapshot { return m.view() }

// NewBatch implements Store. The batch reads the store as it was at this call,
// under its own writes.
func (m *Memory) NewBatch() Batch { return &memoryBatch{store: m, view: m.view()} }

// Flush implements Store.
func (m *Memory) Flush() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.flushed = m.current.clone()
}

// Close implements Store.
func (*Memory) Close() error { return nil }

type memoryBatch struct {
	store  *Memory
	view   tree
	writes []func(tree)
}

func (b *memoryBatch) Get(key []byte, use func(value []byte)) bool { return b.view.Get(key, use) }

func (b *memoryBatch) Scan(from, to []byte, visit func(key, value []byte) bool) {
	b.view.clone().Scan(from, to, visit)
}

func (b *memoryBatch) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	b.view.clone().SkipScan(from, to, visit)
}

func (b *memoryBatch) Set(key, value []byte) {
	item := pair{key: bytes.Clone(key), value: bytes.Clone(value)}
	b.write(func(t tree) { t.pairs.ReplaceOrInsert(item) })
}

func (b *memoryBatch) Delete(key []byte) {
	item := pair{key: bytes.Clone(key)}
	b.write(func(t tree) { t.pairs.Delete(item) })
}

func (b *memoryBatch) DeleteRange(from, to []byte) {
	from, to = bytes.Clone(from), bytes.Clone(to)
	b.write(func(t tree) {
		t.clone().Scan(from, to, func(key, _ []byte) bool {
			t.pairs.Delete(pair{key: key})
			return true
		})
	})
}

func (b *memoryBatch) write(change func(tree)) {
	change(b.view)
	b.writes = append(b.writes, change)
}

func (b *memoryBatch) Commit() {
	b.store.mu.Lock()
	defer b.store.mu.Unlock()
	for _, change := range b.writes {
		change(b.store.current)
	}
	b.writes = nil
}

type pair struct{ key, value []byte }

type tree struct{ pairs *btree.BTreeG[pair] }

func newTree() tree {
	const degree = 8 // Small nodes, because the first write after a clone copies them.
	return tree{btree.NewG(degree, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

func (t tree) clone() tree { return tree{t.pairs.Clone()} }

func (t tree) Get(key []byte, use func(value []byte)) bool {
	item, found := t.pairs.Get(pair{key: key})
	if found {
		use(item.value)
	}
	return found
}

func (t tree) Scan(from, to []byte, visit func(key, value []byte) bool) {
	t.pairs.AscendRange(pair{key: from}, pair{key: to}, func(item pair) bool { return visit(item.key, item.value) })
}

func (t tree) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	for more := true; more; {
		more = false
		t.Scan(from, to, func(key, value []byte) bool {
			skipTo, goOn := visit(key, value)
			from, more = skipTo, goOn && skipTo != nil
			return goOn && skipTo == nil
		})
	}
}

func (tree) Close() {}
