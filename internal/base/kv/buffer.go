package kv

import (
	"math"
	"sync"
)

// Buffer is a write-back cache in front of a Store, for keys that others write only while it is empty. A key that is written
// a thousand times between two drains reaches the store once. Its batches and snapshots see all that has been
// committed, and the store always holds what some prefix of the batches has left.
//
// It has one open batch at a time. It starts no goroutine, so the seeded simulation can run on it.
type Buffer struct {
	store Store

	mu sync.Mutex
	// young takes the writes. frozen, unless it is nil, lies under that and waits for a Drain.
	young, frozen *layer
	// freezeWanted is set if the open batch has kept Freeze from its work.
	batchOpen, freezeWanted bool
	// epoch rises whenever a snapshot of the store no longer fits under the layers.
	epoch uint64
}

// NewBuffer returns an empty buffer. It is quickest if the byte at kindAt tells the keys that are scanned from those that are not.
func NewBuffer(store Store, kindAt int) *Buffer {
	return &Buffer{store: store, young: newLayer(kindAt)}
}

// Bytes is about the memory of what has been written since the last Freeze.
func (b *Buffer) Bytes() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.young.size()
}

// Empty reports whether the store has all that has been written.
func (b *Buffer) Empty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.empty()
}

func (b *Buffer) empty() bool { return b.frozen == nil && b.young.size() == 0 }

// Frozen reports whether some batches wait for a Drain.
func (b *Buffer) Frozen() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.frozen != nil
}

// Freeze sets all committed batches aside for the next Drain, unless earlier ones still wait for that.
// While a batch is open, it reports false and takes effect with that batch's commit.
func (b *Buffer) Freeze() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freezeWanted = true
	b.freezeIfWanted()
	return !b.batchOpen
}

func (b *Buffer) freezeIfWanted() {
	if b.batchOpen || !b.freezeWanted {
		return
	}
	if b.freezeWanted = false; b.frozen == nil && b.young.size() > 0 {
		b.frozen, b.young = b.young, newLayer(b.young.kindAt)
	}
}

// Drain commits what is frozen to the store, as one batch. Readers and the writer go on meanwhile, but no other Drain may.
func (b *Buffer) Drain() {
	b.mu.Lock()
	frozen := b.frozen
	if b.mu.Unlock(); frozen == nil {
		return
	}
	batch := b.store.NewBatch()
	frozen.writeTo(batch)
	batch.Commit()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.frozen, b.epoch = nil, b.epoch+1
}

// under returns what lies under the young layer. The caller holds the mutex.
func (b *Buffer) under(stored Reader) Reader {
	if b.frozen == nil {
		return stored
	}
	return &layerView{b.frozen, math.MaxUint64, stored}
}

// NewBatch must not be called again before the batch's Commit.
func (b *Buffer) NewBatch() Batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.batchOpen = true; b.empty() {
		b.epoch++
	}
	return &bufferBatch{layerView{b.young, math.MaxUint64, b.under(b.store)}, b}
}

// NewSnapshot returns a view of the committed batches.
func (b *Buffer) NewSnapshot() Snapshot {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		epoch := b.epoch
		b.mu.Unlock() // The store may keep a caller waiting.
		stored := b.store.NewSnapshot()
		if b.mu.Lock(); epoch == b.epoch {
			return &bufferSnapshot{layerView{b.young, b.young.pinCommitted(), b.under(stored)}, stored}
		}
		stored.Close() // It may lack a layer that is gone by now, or what others wrote before the young one.
	}
}

type bufferSnapshot struct {
	layerView
	stored Snapshot
}

func (s *bufferSnapshot) Close() {
	s.layer.unpin(s.at)
	s.stored.Close()
}

type bufferBatch struct {
	layerView
	buffer *Buffer
}

func (b *bufferBatch) Scan(from, to []byte, visit func(key, value []byte) bool) {
	b.SkipScan(from, to, neverSkipping(visit))
}

func (b *bufferBatch) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	view := layerView{b.layer, b.layer.pinWritten(), b.under}
	defer b.layer.unpin(view.at)
	view.SkipScan(from, to, visit)
}

func (b *bufferBatch) Set(key, value []byte) { b.layer.write(key, value, true) }

func (b *bufferBatch) Delete(key []byte) { b.layer.write(key, nil, false) }

func (b *bufferBatch) DeleteRange(from, to []byte) { b.layer.deleteRange(from, to) }

func (b *bufferBatch) Commit() {
	b.layer.commit()
	b.buffer.mu.Lock()
	defer b.buffer.mu.Unlock()
	b.buffer.batchOpen = false
	b.buffer.freezeIfWanted()
}
