package hot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// rig plays a shard. The model gets every write that the table and its store get together.
type rig struct {
	Table
	store, model *kv.Memory
	entries      map[uint64]*entry.Entry
	now          int64
	// stored counts the writes that have reached the store.
	stored  int
	publish func()
}

func newRig(limits Limits) *rig {
	r := &rig{store: kv.NewMemory(), model: kv.NewMemory(), entries: map[uint64]*entry.Entry{}}
	r.Limits, r.publish = limits, r.Commit
	return r
}

type countingBatch struct {
	kv.Batch
	count *int
}

func (b countingBatch) Set(key, value []byte) {
	*b.count++
	b.Batch.Set(key, value)
}

// commit adds a page to each of some files, once edit has written what it likes.
func (r *rig) commit(edit func(kv.Writer), ids ...uint64) {
	batch, model := countingBatch{r.store.NewBatch(), &r.stored}, r.model.NewBatch()
	for _, w := range []kv.Writer{r.Over(batch), model} {
		if edit != nil {
			edit(w)
		}
		for _, id := range ids {
			w.Set(appendPageKey(nil, id, 0, uint64(r.entries[id].GetLastPageFrom()+10)), fmt.Appendf(nil, "%500d", r.now))
		}
	}
	for _, id := range ids {
		e := plainEntry(id)
		e.LastPageFrom = r.entries[id].GetLastPageFrom() + 10
		encoded, _ := e.MarshalVT()
		if model.Set(appendEntryKey(nil, id), encoded); !r.Put(batch, id, e, r.entries[id] != nil, r.now) {
			batch.Set(appendEntryKey(nil, id), encoded)
		}
		r.entries[id] = e
	}
	r.Cool(batch, r.now, func(id uint64, encoded []byte) { batch.Set(appendEntryKey(nil, id), encoded) })
	batch.Commit()
	model.Commit()
	r.publish()
	r.now += int64(time.Second)
}

func someKey(random *rand.Rand) []byte {
	key := appendPageKey(nil, random.Uint64N(6), random.Uint64N(9)/8, 5*random.Uint64N(100))
	return [][]byte{key, key, key, key[:random.IntN(len(key))], appendEntryKey(nil, fileIn(key)), {'y'}}[random.IntN(6)]
}

// explore notes what a reader shows to a seeded visitor that skips and stops.
func explore(r kv.Reader, seed uint64) (seen []string) {
	random := rand.New(rand.NewPCG(seed, 1))
	for range 20 {
		from, to := someKey(random), someKey(random)
		if isPageKey(from) && isPageKey(to) && random.IntN(2) == 0 {
			copy(to, from[:pageKeyBytes-8])
		}
		r.Get(from, func(value []byte) { seen = append(seen, string(value)) })
		r.SkipScan(from, to, func(key, value []byte) (skipTo []byte, more bool) {
			if seen = append(seen, string(key), string(value)); random.IntN(5) == 0 {
				if later := someKey(random); bytes.Compare(key, later) < 0 {
					skipTo = later
				}
			}
			return skipTo, random.IntN(40) > 0
		})
	}
	return seen
}

func TestATableOverItsStoreReadsAsOneStore(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(Limits{Bytes: 4000 << (seed % 5), Pages: random.IntN(30), Idle: time.Duration(random.IntN(20)) * time.Second})
		var readers sync.WaitGroup
		for step := range uint64(100) {
			key, deletes := someKey(random), random.IntN(2) == 0
			var seen [][]string
			r.commit(func(w kv.Writer) {
				switch {
				case !isPageKey(key) || endIn(key) > uint64(r.entries[fileIn(key)].GetLastPageFrom()):
				case deletes:
					w.Delete(key)
				default:
					w.Set(key, []byte{byte(step)})
				}
				seen = append(seen, explore(w, step))
			}, random.Uint64N(2), 2+random.Uint64N(3))
			if !slices.Equal(seen[0], seen[1]) {
				t.Fatalf("seed %d, step %d: the shard reads %q, and not %q", seed, step, seen[0], seen[1])
			}
			snapshot, stored, model := r.Snapshot(), r.store.NewSnapshot(), r.model.NewSnapshot()
			readers.Go(func() {
				defer snapshot.Close()
				if got, want := explore(&reader{stored, snapshot}, step), explore(model, step); !slices.Equal(got, want) {
					t.Errorf("seed %d, step %d: a snapshot reads %q, and not %q", seed, step, got, want)
				}
			})
		}
		if readers.Wait(); len(r.snapshots) > 0 {
			t.Fatalf("%d snapshots are kept after they were closed", len(r.snapshots))
		}
	}
}

func TestMemoryAndCoolingAreBounded(t *testing.T) {
	limits := Limits{Bytes: 1 << 20, Pages: 50, Idle: time.Hour}
	r := newRig(limits)
	for step := range uint64(3000) {
		if r.commit(nil, 1, 2+step/3); r.Bytes() > limits.Bytes+2000 || r.Has(1) && len(r.find(1).pages) > limits.Pages {
			t.Fatalf("after %d commits it has %d bytes, and %d pages of one file", step, r.Bytes(), len(r.find(1).pages))
		}
	}
	if r.Bytes() < limits.Bytes/2 {
		t.Fatalf("it uses only %d bytes", r.Bytes())
	}
	r.now += 2 * int64(limits.Idle)
	for commits := 0; r.Files() > 0; commits++ {
		before := r.stored
		if r.commit(nil); r.stored-before > 64+limits.Pages+1 || commits > 100 {
			t.Fatalf("commit %d has cooled %d records, and left %d files", commits, r.stored-before, r.Files())
		}
	}
	if r.Bytes() != 0 || !slices.Equal(explore(r.store, 1), explore(r.model, 1)) {
		t.Fatalf("the cold table has %d bytes, or the store lacks something", r.Bytes())
	}
}
