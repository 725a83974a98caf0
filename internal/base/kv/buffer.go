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

	companion Companion
	// frozenBeside goes with frozen. failed is the error that it could not be saved for.
	frozenBeside Frozen
	failed       error
}

// Companion is state that changes with a buffer's batches, and is saved outside its store. It is called under the buffer's mutex.
type Companion interface {
	// Commit is part of each batch's commit.
	Commit()
	// Freeze is called between two batches, as those before are set aside.
	Freeze() Frozen
}

// Frozen is a companion's state as of some frozen batches.
type Frozen interface {
	// Save makes it durable. Unless that succeeds, the store never gets those batches.
	Save() error
	// Commit commits the store's batch that has them, and may first add to it.
	Commit(Batch)
}

// Accompany gives an empty buffer a companion, in place of any that it had.
func (b *Buffer) Accompany(companion Companion) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.companion, b.epoch = companion, b.epoch+1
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

// Skipped counts the deleted keys that scans have stepped over since the last Freeze.
func (b *Buffer) Skipped() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int(b.young.skipped.Load())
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
		b.frozen, b.young = b.young, b.young.next()
		if b.companion != nil {
			b.frozenBeside = b.companion.Freeze()
		}
	}
}

// Drain commits what is frozen to the store, as one batch. Readers and the writer go on meanwhile, but no other Drain may.
// If it fails, so does every later one, as a failed fsync may have lost what a second one would not write again.
func (b *Buffer) Drain() error {
	b.mu.Lock()
	frozen, beside, err := b.frozen, b.frozenBeside, b.failed
	if b.mu.Unlock(); frozen == nil || err != nil {
		return err
	}
	commit := Batch.Commit
	if beside != nil {
		commit, err = beside.Commit, beside.Save()
	}
	if err == nil {
		batch := b.store.NewBatch()
		frozen.writeTo(batch)
		commit(batch)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failed = err; err == nil {
		b.frozen, b.frozenBeside, b.epoch = nil, nil, b.epoch+1
	}
	return err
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
	batch := &bufferBatch{layerView{b.young, math.MaxUint64, b.under(b.store)}, b}
	if metered, ok := b.store.(Metered); ok {
		return metered.Meter(batch)
	}
	return batch
}

// Metered is a Store that wraps the batches of the buffers in front of it. Simulated time passes only where something makes it.
type Metered interface{ Meter(Batch) Batch }

// NewSnapshot returns a view of the committed batches.
func (b *Buffer) NewSnapshot() Snapshot { return b.NewSnapshotWith(func(Snapshot, Companion) {}) }

// NewSnapshotWith also calls a function, which must not block, before any further batch commits.
func (b *Buffer) NewSnapshotWith(alongside func(Snapshot, Companion)) Snapshot {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		epoch := b.epoch
		b.mu.Unlock() // The store may keep a caller waiting.
		stored := b.store.NewSnapshot()
		if b.mu.Lock(); epoch == b.epoch {
			snapshot := &bufferSnapshot{layerView{b.young, b.young.pinCommitted(), b.under(stored)}, stored}
			alongside(snapshot, b.companion)
			return snapshot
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
	b.buffer.mu.Lock()
	defer b.buffer.mu.Unlock()
	if b.layer.commit(); b.buffer.companion != nil {
		b.buffer.companion.Commit()
	}
	b.buffer.batchOpen = false
	b.buffer.freezeIfWanted()
}
