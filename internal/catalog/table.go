package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/kv"
)

// cachedRecords bounds each of a table's two generations.
const cachedRecords = 8192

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

// table caches the decoded records of one space, and writes the changed ones
// back once after a run of commands: a hot file's entry is stored once for
// hundreds of appends. Scans do not see changes before that.
type table[K cmp.Ordered, V any, P message[V]] struct {
	key        func(K) []byte
	young, old map[K]P // A nil record is known to be absent.
	changed    map[K]struct{}
	order      []K
	encoded    []byte
}

func (t *table[K, V, P]) get(r kv.Reader, id K) P {
	record, ok := t.young[id]
	if ok {
		return record
	}
	if record, ok = t.old[id]; !ok {
		record = load[V, P](r, t.key(id))
	}
	t.remember(id, record)
	return record
}

func (t *table[K, V, P]) remember(id K, record P) {
	if t.young == nil {
		t.young = map[K]P{}
	}
	t.young[id] = record
}

// put notes a new or changed record; nil deletes it.
func (t *table[K, V, P]) put(id K, record P) {
	t.remember(id, record)
	if t.changed == nil {
		t.changed = map[K]struct{}{}
	}
	if _, ok := t.changed[id]; !ok {
		t.changed[id] = struct{}{}
		t.order = append(t.order, id)
	}
}

func (t *table[K, V, P]) flush(w kv.Writer) {
	slices.Sort(t.order) // The store finds a key's place faster from the one before.
	for _, id := range t.order {
		if record := t.young[id]; record != nil {
			t.encoded = appendEncoded(t.encoded[:0], record)
			w.Set(t.key(id), t.encoded)
		} else {
			w.Delete(t.key(id))
		}
		delete(t.changed, id)
	}
	t.order = t.order[:0]
	if len(t.young) > cachedRecords {
		t.young, t.old = nil, t.young
	}
}

// load returns the record under a key, or nil.
func load[V any, P message[V]](r kv.Reader, key []byte) (record P) {
	r.Get(key, func(value []byte) { record = decode[V, P](key, value) })
	return record
}

// decode panics on a record that this program cannot have written: a replica
// with such a state must stop, not answer.
func decode[V any, P message[V]](key, value []byte) P {
	record := P(new(V))
	if err := record.UnmarshalVT(value); err != nil {
		panic(fmt.Sprintf("catalog: record %x is damaged: %v", key, err))
	}
	return record
}

func appendEncoded(buffer []byte, record encodable) []byte {
	size := record.SizeVT()
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	if _, err := record.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 marshalling has no way to fail.
	}
	return buffer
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
