package catalog

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/hashindex"
	"fernhill.example/quarry/internal/base/kv"
)

// RecordCache keeps the names, entries and holds that a shard has used lately, as they are stored.
// It has no pointers, so the garbage collector need not look into it. The shard writes every
// change through it, and its views may read it too.
//
// It has two generations. Those of a node's replicas share nodeBytes, so that its
// memory does not grow with their number. A MiB holds about 1,200 files. Hot ones are not in it.
type RecordCache struct {
	mu                         sync.Mutex
	nodeBytes, generationBytes int
	// What is used goes into young. When that is full it becomes old, and old is forgotten.
	young, old generation
	// completeTo is the log index up to which every change has been written through.
	completeTo uint64

	// These two are here because the shard, its node and its views share nothing else. recent has a lock of its own.
	replicas atomic.Int32
	recent   recentChanges
}

func newRecordCache(memory budget.Memory, replicas int) *RecordCache {
	c := &RecordCache{nodeBytes: int(memory.Of(budget.RecordCache))}
	c.ShareWith(replicas)
	return c
}

// ShareWith sizes the cache, and the table of hot files, for a node that has so many replicas of shards. A smaller size takes effect as the generations change.
func (c *RecordCache) ShareWith(replicas int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replicas.Store(int32(max(replicas, 1)))
	c.generationBytes = c.nodeBytes / 2 / max(replicas, 1)
}

type generation struct {
	index hashindex.Index
	bytes []byte
}

// cachedRecord is the bytes of a generation from a record on. That has a header, its key, its value, and room for a longer value.
// The header has the log index after which the record has not changed, and the lengths of the key, the value and the value's room.
type cachedRecord []byte

const headerBytes, absentLength = 8 + 3*4, math.MaxUint32

func (r cachedRecord) since() uint64 { return binary.LittleEndian.Uint64(r) }
func (r cachedRecord) key() []byte   { return r[headerBytes:][:binary.LittleEndian.Uint32(r[8:])] }
func (r cachedRecord) room() int     { return int(binary.LittleEndian.Uint32(r[16:])) }

func (r cachedRecord) value() (value []byte, exists bool) {
	if length := binary.LittleEndian.Uint32(r[12:]); length != absentLength {
		return r[headerBytes+len(r.key()):][:length], true
	}
	return nil, false
}

func (r cachedRecord) setValue(value []byte, exists bool, since uint64) {
	length := uint32(absentLength)
	if exists {
		length = uint32(copy(r[headerBytes+len(r.key()):], value))
	}
	binary.LittleEndian.PutUint64(r, since)
	binary.LittleEndian.PutUint32(r[12:], length)
}

// find returns a nil record if the generation lacks the key.
func (g *generation) find(hash uint64, key []byte) (cachedRecord, hashindex.Slot) {
	for slot := range g.index.Find(hash) {
		if record := cachedRecord(g.bytes[slot.Place():]); bytes.Equal(record.key(), key) {
			return record, slot
		}
	}
	return nil, hashindex.Slot{}
}

// add doubles the generation's memory when it must, but not beyond what a full one needs.
func (g *generation) add(key []byte, room, fullBytes int) (offset uint32) {
	offset = uint32(len(g.bytes))
	length := len(g.bytes) + headerBytes + len(key) + room
	if length > cap(g.bytes) {
		g.bytes = append(make([]byte, 0, max(min(2*length, fullBytes+fullBytes/16), length)), g.bytes...)
	}
	g.bytes = g.bytes[:length]
	binary.LittleEndian.PutUint32(g.bytes[offset+8:], uint32(copy(g.bytes[offset+headerBytes:], key)))
	binary.LittleEndian.PutUint32(g.bytes[offset+16:], uint32(room))
	return offset
}

// cacheUser is a shard or one of its views. A nil one has no cache.
type cacheUser struct {
	cache *RecordCache
	// index is that of the view, or of the log entry that the shard is applying.
	index   uint64
	isShard bool
}

// read returns a key's value in buffer, from the cache or else from the store.
func (u *cacheUser) read(r kv.Reader, key, buffer []byte) (value []byte, exists bool) {
	if value, exists, known := u.lookUp(key, buffer); known {
		return value, exists
	}
	stored := buffer
	exists = r.Get(key, func(value []byte) { stored = append(stored, value...) })
	u.write(key, stored, exists)
	return stored, exists
}

func (u *cacheUser) lookUp(key, buffer []byte) (value []byte, exists, known bool) {
	if u == nil {
		return nil, false, false
	}
	c, hash := u.cache, xxhash.Sum64(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	record, _ := c.young.find(hash, key)
	isOld := record == nil
	if isOld {
		record, _ = c.old.find(hash, key)
	}
	if record == nil || record.since() == forgotten || !u.isShard && (record.since() > u.index || u.index > c.completeTo) {
		return nil, false, false
	}
	value, exists = record.value()
	if value = append(buffer, value...); isOld {
		c.keep(hash, key, value, exists, record.since())
	}
	return value, exists, true
}

// write notes what a key holds now. Only the shard knows that.
func (u *cacheUser) write(key, value []byte, exists bool) {
	if u != nil && u.isShard {
		u.cache.mu.Lock()
		defer u.cache.mu.Unlock()
		u.cache.keep(xxhash.Sum64(key), key, value, exists, u.index)
	}
}

// forgotten stands for the log index of a record whose changes are not written through.
const forgotten = math.MaxUint64

// forget leaves a key unknown until the next write.
func (c *RecordCache) forget(key []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keep(xxhash.Sum64(key), key, nil, false, forgotten)
}

func (c *RecordCache) keep(hash uint64, key, value []byte, exists bool, since uint64) {
	g := &c.young
	record, slot := g.find(hash, key)
	if record == nil || len(value) > record.room() {
		offset := g.add(key, len(value)*3/2, c.generationBytes) // An entry grows with each append.
		if record == nil {
			g.index.Add(hash, offset)
		} else {
			slot.Move(offset)
		}
		record = g.bytes[offset:]
	}
	if record.setValue(value, exists, since); len(g.bytes) >= c.generationBytes {
		if c.old.index.Clear(); cap(c.old.bytes) > c.generationBytes*3/2 {
			c.old = generation{}
		}
		c.young, c.old = generation{c.old.index, c.old.bytes[:0]}, c.young
	}
}

func (c *RecordCache) complete(index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.completeTo = index
}
