package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/kv"
)

// message is a pointer to a generated record type.
type message[V any] interface {
	*V
	encodable
	UnmarshalVT([]byte) error
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// table keeps the decoded records of one space, and writes the changed ones
// back once after a run of commands: a hot file's entry is stored once for
// hundreds of appends. Scans do not see changes before that.
type table[K cmp.Ordered, V any, P message[V]] struct {
	appendKey func([]byte, K) []byte
	// These two are set if the records count towards the usage of buckets.
	shareOf func(P) share
	recount func(id K, from, to share)
	// cached is nil if the table reads straight from the store.
	cached *cacheUser
	// keeper, unless it is nil, has some of the records in place of the store.
	keeper  keeper[K, P]
	decoded map[K]decoded[P]
	changed []K
	// last is the decoded record that was used last, under lastID. A command asks for the same one again and again.
	last   decoded[P]
	lastID K
	// longest is the most bytes that any of the decoded records has had in the store.
	longest int
	// These are buffers.
	key, encoded []byte
}

// keeper is the hot table (hotfiles.go). The table forgets a record that it has taken.
type keeper[K, P any] interface {
	open(id K) P
	take(w kv.Writer, id K, d decoded[P]) (taken bool)
}

type decoded[P any] struct {
	record P // Nil if it is known to be absent.
	// stored is set if the store has some record under its id.
	changed, stored bool
	// counted is the share of the record as it was loaded, or last settled (usage.go).
	counted share
}

func (t *table[K, V, P]) get(r kv.Reader, id K) P {
	d, ok := t.lookUp(id)
	if !ok {
		d.record = t.load(r, id)
		if d.stored = d.record != nil; t.shareOf != nil {
			d.counted = t.shareOf(d.record)
		}
		t.remember(id, d)
	}
	return d.record
}

func (t *table[K, V, P]) lookUp(id K) (d decoded[P], ok bool) {
	if t.last.record != nil && t.lastID == id {
		return t.last, true
	}
	d, ok = t.decoded[id]
	t.last, t.lastID = d, id
	return d, ok
}

// load ignores the decoded records.
func (t *table[K, V, P]) load(r kv.Reader, id K) P {
	if t.keeper != nil {
		if record := t.keeper.open(id); record != nil {
			return record
		}
	}
	t.key = t.appendKey(t.key[:0], id)
	var exists bool
	if t.encoded, exists = t.cached.read(r, t.key, t.encoded[:0]); !exists {
		return nil
	}
	t.longest = max(t.longest, len(t.encoded))
	return decode[V, P](t.key, t.encoded)
}

func (t *table[K, V, P]) remember(id K, d decoded[P]) {
	if t.decoded == nil {
		t.decoded = map[K]decoded[P]{}
	}
	t.decoded[id], t.last, t.lastID = d, d, id
}

// put notes a new or changed record; nil deletes it.
func (t *table[K, V, P]) put(id K, record P) {
	d, _ := t.lookUp(id)
	if !d.changed {
		t.changed = append(t.changed, id)
	}
	if !d.changed || d.record != record {
		t.remember(id, decoded[P]{record, true, d.stored, d.counted})
	}
}

// settled brings the usage up to date with a changed record. The caller must remember the result.
func (t *table[K, V, P]) settled(id K) decoded[P] {
	d := t.decoded[id]
	if t.shareOf != nil {
		before := d.counted
		d.counted = t.shareOf(d.record)
		t.recount(id, before, d.counted)
	}
	return d
}

// decodedBound is how much a table keeps between runs of commands.
type decodedBound struct{ records, bytes int }

// decodedBytes is about the most memory that the decoded records can have. A page grows by doubling.
func (t *table[K, V, P]) decodedBytes() int {
	const overheadBytes = 700
	return len(t.decoded) * (overheadBytes + 2*t.longest)
}

// flush also forgets all decoded records, if they are beyond a bound.
func (t *table[K, V, P]) flush(w kv.Writer, most decodedBound) {
	slices.Sort(t.changed) // The store finds a key's place faster from the one before.
	for _, id := range t.changed {
		d := t.settled(id)
		if t.keeper != nil && t.keeper.take(w, id, d) {
			delete(t.decoded, id)
			continue
		}
		record := d.record
		t.decoded[id] = decoded[P]{record: record, stored: record != nil, counted: d.counted}
		if t.key, t.encoded = t.appendKey(t.key[:0], id), t.encoded[:0]; record != nil {
			t.encoded = appendEncoded(t.encoded, record)
			t.longest = max(t.longest, len(t.encoded))
			w.Set(t.key, t.encoded)
		} else {
			w.Delete(t.key)
		}
		t.cached.write(t.key, t.encoded, record != nil)
	}
	if t.changed, t.last = t.changed[:0], (decoded[P]{}); len(t.decoded) > most.records || t.decodedBytes() > most.bytes {
		clear(t.decoded)
		t.longest = 0
	}
}

// load returns the record under a key, or nil.
func load[V any, P message[V]](r kv.Reader, key []byte) (record P) {
	r.Get(key, func(value []byte) { record = decode[V, P](key, value) })
	return record
}

func decode[V any, P message[V]](key, value []byte) P {
	record := P(new(V))
	if err := record.UnmarshalVT(value); err != nil {
		damaged(key, err)
	}
	return record
}

// damaged panics at a record that this program cannot have written: a replica
// with such a state must stop, not answer.
func damaged(key []byte, err error) {
	panic(fmt.Sprintf("catalog: record %x is damaged: %v", key, err))
}

func appendEncoded(buffer []byte, record encodable) []byte {
	size := record.SizeVT()
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	mustEncode(record.MarshalToSizedBufferVT(buffer))
	return buffer
}

// appendSized appends a size, and room for a record of that size. The caller encodes the record into that
// room, which leaves it on the stack, where a call through an interface would move it to the heap.
func appendSized(buffer []byte, size int) (grown, room []byte) {
	buffer = binary.AppendUvarint(buffer, uint64(size))
	grown = slices.Grow(buffer, size)[:len(buffer)+size]
	return grown, grown[len(buffer):]
}

func mustEncode(_ int, err error) {
	if err != nil {
		panic(err) // Generated proto3 marshalling has no way to fail.
	}
}

func save(w kv.Writer, key []byte, record encodable) { w.Set(key, appendEncoded(nil, record)) }

// firstKeys returns copies of up to limit keys in [from, to).
func firstKeys(r kv.Reader, from, to []byte, limit int) (keys [][]byte) {
	if limit <= 0 {
		return nil
	}
	r.Scan(from, to, func(key, _ []byte) bool {
		keys = append(keys, append([]byte(nil), key...))
		return len(keys) < limit
	})
	return keys
}
