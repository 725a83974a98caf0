package kv

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
)

func TestAScanOverManyDeletedKeysHasThemCompactedAway(t *testing.T) {
	store, err := OpenPebble(t.TempDir(), func([]byte) []byte { return nil }, budget.NoLimit, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { must(store.Close()) }()
	key := func(i uint64) []byte { return binary.BigEndian.AppendUint64(nil, i) }
	batch := store.NewBatch()
	for i := range uint64(mostSkipped + 1) {
		batch.Set(key(i), nil)
	}
	for i := range uint64(mostSkipped) {
		batch.Delete(key(i))
	}
	batch.Commit()

	stepsToFirstKey := func() uint64 {
		iterator, err := store.(*pebbleStore).db.NewIter(nil)
		must(err)
		defer func() { must(iterator.Close()) }()
		iterator.First()
		return iterator.Stats().InternalStats.PointCount
	}
	if steps := stepsToFirstKey(); steps < mostSkipped {
		t.Fatalf("the tombstones cost only %d steps to begin with", steps)
	}
	for deadline := time.Now().Add(time.Minute); stepsToFirstKey() > 1; time.Sleep(10 * time.Millisecond) {
		if store.Scan(key(0), key(2*mostSkipped), func(_, _ []byte) bool { return false }); time.Now().After(deadline) {
			t.Fatal("the tombstones are still there")
		}
	}
}
