package kv_test

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/kv"
)

func openPebble(t *testing.T, path string) kv.Store {
	t.Helper()
	store, err := kv.OpenPebble(path, beforeB, budget.NoLimit, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// beforeB makes a split point among each run's keys, which many deleted ranges cross.
func beforeB(key []byte) []byte {
	if len(key) < 2 || string(key[2:]) >= "b" {
		return nil
	}
	return []byte{key[0], key[1], 'b'}
}

// model is what a store should hold.
type model map[string]string

func (m model) check(t *rapid.T, r kv.Reader) {
	from, to := drawKey(t), drawKey(t)
	var got, want []string
	r.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		got = append(got, string(key)+"="+string(value))
		return true
	})
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if from <= key && key < to {
			want = append(want, key+"="+m[key])
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("[%q, %q) holds %q, want %q", from, to, got, want)
	}
	got = nil
	r.SkipScan([]byte(from), []byte(to), func(key, value []byte) ([]byte, bool) {
		if got = append(got, string(key)+"="+string(value)); len(key) == 1 {
			return []byte{key[0], 'z'}, true
		}
		return nil, true
	})
	skipped := func(pair string) bool {
		_, parentExists := m[pair[:1]]
		return strings.Index(pair, "=") == 2 && parentExists && from <= pair[:1]
	}
	if want = slices.DeleteFunc(want, skipped); !slices.Equal(got, want) {
		t.Fatalf("skipping through [%q, %q) found %q, want %q", from, to, got, want)
	}
	var value string
	found := r.Get([]byte(from), func(v []byte) { value = string(v) })
	if wanted, exists := m[from]; found != exists || value != wanted {
		t.Fatalf("%q is %q (%v), want %q (%v)", from, value, found, wanted, exists)
	}
}

func (m model) change(t *rapid.T, w kv.Writer) {
	key, other := drawKey(t), drawKey(t)
	switch rapid.IntRange(0, 5).Draw(t, "change") {
	case 0:
		w.Delete([]byte(key))
		delete(m, key)
	case 1:
		w.DeleteRange([]byte(key), []byte(other))
		maps.DeleteFunc(m, func(k, _ string) bool { return key <= k && k < other })
	default:
		w.Set([]byte(key), []byte(other))
		m[key] = other
	}
}

func drawKey(t *rapid.T) string { return rapid.StringMatching("[abc]{0,2}").Draw(t, "key") }

// eachStore runs a test on both kinds of store.
func eachStore(t *testing.T, test func(t *testing.T, store kv.Store)) {
	t.Run("memory", func(t *testing.T) { test(t, kv.NewMemory()) })
	t.Run("pebble", func(t *testing.T) {
		store := openPebble(t, t.TempDir())
		test(t, store)
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
}

func TestStoreAgreesWithAMap(t *testing.T) {
	eachStore(t, func(t *testing.T, store kv.Store) {
		runs := 0
		rapid.Check(t, func(t *rapid.T) {
			runs++ // Each run has a prefix of its own, among the leavings of the others.
			prefix, committed := []byte{byte(runs >> 8), byte(runs)}, model{}
			for range 5 {
				before, snapshot := maps.Clone(committed), kv.SnapshotWithin(store.NewSnapshot(), prefix)
				batch := store.NewBatch()
				keys := kv.WriterWithin(batch, prefix)
				for range 5 {
					committed.change(t, keys)
					committed.check(t, keys)
				}
				before.check(t, kv.ReaderWithin(store, prefix))
				batch.Commit()
				if rapid.IntRange(0, 3).Draw(t, "flush") == 0 {
					store.Flush()
				}
				committed.check(t, kv.ReaderWithin(store, prefix))
				before.check(t, snapshot)
				snapshot.Close()
			}
		})
	})
}

func set(store kv.Store, keys ...string) {
	batch := store.NewBatch()
	for _, key := range keys {
		batch.Set([]byte(key), nil)
	}
	batch.Commit()
}

func keysOf(r kv.Reader) string {
	var keys []string
	r.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	return strings.Join(keys, " ")
}

func TestScanDoesNotSeeItsOwnWrites(t *testing.T) {
	eachStore(t, func(t *testing.T, store kv.Store) {
		set(store, "a", "c")
		batch, visited := store.NewBatch(), ""
		batch.Scan([]byte("a"), []byte("z"), func(key, _ []byte) bool {
			batch.Set([]byte("b"), nil)
			batch.Delete([]byte("c"))
			visited += string(key)
			return true
		})
		batch.Commit()
		if visited != "ac" || keysOf(store) != "a b" {
			t.Errorf("visited %q, and left %q", visited, keysOf(store))
		}
	})
}

func TestOverlappingBatchesBothTakeEffect(t *testing.T) {
	eachStore(t, func(t *testing.T, store kv.Store) {
		batch := store.NewBatch()
		batch.Set([]byte("a"), nil)
		set(store, "b")
		batch.Commit()
		if got := keysOf(store); got != "a b" {
			t.Errorf("the store holds %q", got)
		}
	})
}

func TestMemoryLosesWhatWasNotFlushed(t *testing.T) {
	store := kv.NewMemory()
	set(store, "a")
	store.Flush()
	set(store, "b")
	crashed, clone := store.Crash(), store.Clone()
	set(store, "c")
	if keysOf(crashed) != "a" || keysOf(clone) != "a b" || keysOf(clone.Crash()) != "a" {
		t.Errorf("the crash left %q, the clone has %q, and its crash %q", keysOf(crashed), keysOf(clone), keysOf(clone.Crash()))
	}
}

func TestPebbleKeepsWhatWasFlushed(t *testing.T) {
	path := t.TempDir()
	for _, key := range []string{"a", "b"} {
		store := openPebble(t, path)
		set(store, key)
		store.Flush()
		if key == "b" && keysOf(store) != "a b" {
			t.Errorf("the store holds %q", keysOf(store))
		}
		if err := store.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
