package catalog

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
)

// The values are so large that the generations change every few steps.
func TestTheCacheNeverDiffersFromAReadersSnapshot(t *testing.T) {
	const replicas = 256
	rapid.Check(t, func(t *rapid.T) {
		store, shard := kv.NewMemory(), &cacheUser{cache: newRecordCache(budget.NoLimit, replicas), isShard: true}
		snapshots := []kv.Reader{store.NewSnapshot()}
		drawKey := func() []byte { return []byte{byte(rapid.IntRange(0, 7).Draw(t, "key"))} }
		compare := func(user *cacheUser, r kv.Reader) {
			key := drawKey()
			got, exists := user.read(r, key, nil)
			if exists != r.Get(key, func(want []byte) {
				if !bytes.Equal(got, want) {
					t.Fatalf("key %x has another value at index %d", key, user.index)
				}
			}) {
				t.Fatalf("key %x exists in only one of the two at index %d", key, user.index)
			}
		}
		compareSomeView := func() {
			index := rapid.IntRange(0, len(snapshots)-1).Draw(t, "view")
			compare(&cacheUser{cache: shard.cache, index: uint64(index)}, snapshots[index])
		}
		for shard.index = 1; shard.index < 60; shard.index++ {
			// A snapshot may replace the shard, while views still have its old cache.
			replaced, batch := shard.cache, store.NewBatch()
			if rapid.IntRange(0, 19).Draw(t, "replace") == 0 {
				shard.cache = newRecordCache(budget.NoLimit, replicas)
			}
			compare(shard, batch)
			key, size := drawKey(), rapid.SampledFrom([]int{-1, 0, 1, 100, 140, shard.cache.generationBytes / 5}).Draw(t, "size")
			value := bytes.Repeat([]byte{byte(shard.index)}, max(size, 0))
			if shard.write(key, value, size >= 0); size >= 0 {
				batch.Set(key, value)
			} else {
				batch.Delete(key)
			}
			compareSomeView()
			shard.cache.complete(shard.index)
			batch.Commit()
			snapshots = append(snapshots, store.NewSnapshot())
			compareSomeView()
			compare(&cacheUser{cache: replaced, index: shard.index}, snapshots[shard.index])
		}
	})
}

func TestFilesThatNoLongerFitATableAreReadFromTheCache(t *testing.T) {
	files := 2 * defaultLimits.DecodedRecords
	h := newHarness(time.Minute)
	counted := &meter{Store: h.store}
	h.store = counted
	for version := uint64(1); version <= 3; version++ {
		var commands []*Command
		for file := range files {
			commands = append(commands, &Command{Kind: &Command_Change{&Change{Target: &Target{Name: fmt.Sprint(file)}, Key: h.key("")}}})
		}
		before, index := counted.NewSnapshot(), h.index
		counted.total = 0
		for file, result := range h.apply(commands...) {
			if result.Info.GetVersion() != version {
				t.Fatalf("file %d got %v, want version %d", file, result, version)
			}
		}
		if version > 1 && counted.total > files*3/2 {
			t.Errorf("%d records were read or written, where %d entries had to be written", counted.total, files)
		}
		earlier := NewView(h.settings, before, h.now, h.now)
		earlier.ReadThrough(h.shard.Cache(), index)
		if got := earlier.Version(entry.NewID(1, 1)); got != version-1 {
			t.Errorf("a view from before version %d saw version %d", version, got)
		}
	}
}
