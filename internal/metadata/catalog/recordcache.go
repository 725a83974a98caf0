package catalog

import (
	"bytes"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/kv"
)

// A RecordCache has two generations. Those of a node's replicas share nodeGenerationBytes, so that its
// memory does not grow with their number. A MiB holds about 1,200 files that are being appended to.
const nodeGenerationBytes, leastGenerationBytes, mostGenerationBytes = 80 << 20, 128 << 10, 32 << 20

// RecordCache keeps the names, entries and holds that a shard has used lately, as they are stored.
// It has no pointers, so the garbage collector need not look into it. The shard writes every
// change through it, and its views may read it too.
type RecordCache struct {
	mu              sync.Mutex
	generationBytes int
	// What is used goes into young. When that is full it becomes old, and old is forgotten.
	young, old generation
	// completeTo is the log index up to which every change has been written through.
	completeTo uint64
}

func newRecordCache(replicas int) *RecordCache {
	c := &RecordCache{}
	c.ShareWith(replicas)
	return c
}

// ShareWith sizes the cache for a node that has so many replicas of shards. A smaller size takes effect as the generations change.
func (c *RecordCache) ShareWith(replicas int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generationBytes = min(max(nodeGenerationBytes/max(replicas, 1), leastGenerationBytes), mostGenerationBytes)
}

type generation struct {
	// byHash may lead to another key with the same hash.
	byHash map[uint64]cachedRecord
	bytes  []byte
}

// cachedRecord says where a key and its value lie in their generation.
type cachedRecord struct {
	// since is a log index after which the record has not changed.
	since                                   uint64
	offset, keyBytes, valueBytes, roomBytes uint32
	exists                                  bool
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
	from := &c.young
	record, found := from.byHash[hash]
	if !found {
		from = &c.old
		record, found = from.byHash[hash]
	}
	stored := from.bytes[record.offset:][:record.keyBytes+record.valueBytes]
	current := u.isShard || record.since <= u.index && u.index <= c.completeTo
	if !found || !current || !bytes.Equal(stored[:record.keyBytes], key) {
		return nil, false, false
	}
	if value = append(buffer, stored[record.keyBytes:]...); from == &c.old {
		c.keep(hash, key, value, record.exists, record.since)
	}
	return value, record.exists, true
}

// write notes what a key holds now. Only the shard knows that.
func (u *cacheUser) write(key, value []byte, exists bool) {
	if u != nil && u.isShard {
		u.cache.mu.Lock()
		defer u.cache.mu.Unlock()
		u.cache.keep(xxhash.Sum64(key), key, value, exists, u.index)
	}
}

func (c *RecordCache) keep(hash uint64, key, value []byte, exists bool, since uint64) {
	g, size := &c.young, len(key)+len(value)
	if g.byHash == nil {
		g.byHash = map[uint64]cachedRecord{}
	}
	record := g.byHash[hash]
	if size > int(record.roomBytes) {
		room := size + len(value)/2 // An entry grows with each append.
		record.offset, record.roomBytes = uint32(len(g.bytes)), uint32(room)
		g.extend(room, c.generationBytes)
	}
	record.since, record.keyBytes, record.valueBytes, record.exists = since, uint32(len(key)), uint32(len(value)), exists
	g.byHash[hash] = record
	copy(g.bytes[record.offset:], key)
	copy(g.bytes[record.offset+record.keyBytes:], value)
	if len(g.bytes) >= c.generationBytes {
		if clear(c.old.byHash); cap(c.old.bytes) > c.generationBytes*3/2 {
			c.old = generation{}
		}
		c.young, c.old = generation{c.old.byHash, c.old.bytes[:0]}, c.young
	}
}

// extend doubles its memory when it must, but not beyond what a full generation needs.
func (g *generation) extend(room, fullBytes int) {
	length := len(g.bytes) + room
	if length > cap(g.bytes) {
		g.bytes = append(make([]byte, 0, max(min(2*length, fullBytes+leastGenerationBytes), length)), g.bytes...)
	}
	g.bytes = g.bytes[:length]
}

func (c *RecordCache) complete(index uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.completeTo = index
}
