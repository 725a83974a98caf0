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
	// decode, if set, takes the place of the function of that name.
	decode func(key, value []byte) P
	// cached is nil if the table reads straight from the store.
	cached  *cacheUser
	decoded []decoded[K, P]
	places  map[K]int32
	// changed has the ids of the records that await a flush, and unflushed their places.
	changed   []K
	unflushed []int32
	// last is the place that was used last. A command asks for the same record again and again.
	last int32
	// These are buffers.
	key, encoded []byte
}

type decoded[K, P any] struct {
	id     K
	record P // Nil if it is known to be absent.
	// reused is set if it has been wanted again since the table last forgot any.
	changed, reused bool
}

func (t *table[K, V, P]) get(r kv.Reader, id K) P {
	record, known := t.lookUp(id)
	if !known {
		record = t.load(r, id)
		t.remember(id, record)
	}
	return record
}

// lookUp leaves the place of a known record in last.
func (t *table[K, V, P]) lookUp(id K) (record P, known bool) {
	if int(t.last) >= len(t.decoded) || t.decoded[t.last].id != id {
		if t.last, known = t.places[id]; !known {
			return nil, false
		}
		t.decoded[t.last].reused = true
	}
	return t.decoded[t.last].record, true
}

// load ignores the decoded records.
func (t *table[K, V, P]) load(r kv.Reader, id K) P {
	t.key = t.appendKey(t.key[:0], id)
	var exists bool
	if t.encoded, exists = t.cached.read(r, t.key, t.encoded[:0]); !exists {
		return nil
	}
	if t.decode != nil {
		return t.decode(t.key, t.encoded)
	}
	return decode[V, P](t.key, t.encoded)
}

func (t *table[K, V, P]) remember(id K, record P) {
	if t.places == nil {
		t.places = map[K]int32{}
	}
	t.last = int32(len(t.decoded))
	t.places[id], t.decoded = t.last, append(t.decoded, decoded[K, P]{id: id, record: record})
}

// put notes a new or changed record; nil deletes it.
func (t *table[K, V, P]) put(id K, record P) {
	if _, known := t.lookUp(id); !known {
		t.remember(id, record)
	}
	d := &t.decoded[t.last]
	if d.record = record; !d.changed {
		d.changed, t.changed, t.unflushed = true, append(t.changed, id), append(t.unflushed, t.last)
	}
}

// flush also forgets decoded records, if there are more than most.
func (t *table[K, V, P]) flush(w kv.Writer, most int) {
	// The store finds a key's place faster from the one before.
	slices.SortFunc(t.unflushed, func(a, b int32) int { return cmp.Compare(t.decoded[a].id, t.decoded[b].id) })
	for _, place := range t.unflushed {
		d := &t.decoded[place]
		if t.key, t.encoded, d.changed = t.appendKey(t.key[:0], d.id), t.encoded[:0], false; d.record != nil {
			t.encoded = appendEncoded(t.encoded, d.record)
			w.Set(t.key, t.encoded)
		} else {
			w.Delete(t.key)
		}
		t.cached.write(t.key, t.encoded, d.record != nil)
	}
	if t.changed, t.unflushed = t.changed[:0], t.unflushed[:0]; len(t.decoded) > most {
		t.keepReused(most / 2)
	}
}

func (t *table[K, V, P]) keepReused(most int) {
	all := t.decoded
	clear(t.places)
	t.decoded = all[:0]
	for _, d := range all {
		if d.reused && len(t.decoded) < most {
			t.remember(d.id, d.record)
		}
	}
	clear(all[len(t.decoded):])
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
