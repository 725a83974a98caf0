package kv_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/kv"
)

func everything(r kv.Reader) (pairs []string) {
	r.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		pairs = append(pairs, fmt.Sprintf("%x=%x", key, value))
		return true
	})
	return pairs
}

func drawNearKey(t *rapid.T) []byte {
	zeros := make([]byte, rapid.SampledFrom([]int{0, 0, 0, 39}).Draw(t, "zeros"))
	return append(zeros, rapid.SliceOfN(rapid.ByteRange(0, 3), 1, 2).Draw(t, "key")...)
}

// compareReaders makes the same reads of both. Each may write in the middle of its scan.
func compareReaders(t *rapid.T, readers [2]kv.Reader, meanwhile func(i int)) {
	from, to, stops := drawNearKey(t), drawNearKey(t), rapid.SliceOfN(rapid.Custom(drawNearKey), 0, 6).Draw(t, "skips")
	var seen [2][]string
	for i, r := range readers {
		r.Get(from, func(value []byte) { seen[i] = append(seen[i], fmt.Sprintf("got %x", value)) })
		rest := stops
		r.SkipScan(from, to, func(key, value []byte) (skipTo []byte, more bool) {
			meanwhile(i)
			if seen[i] = append(seen[i], fmt.Sprintf("%x=%x", key, value)); len(rest) == 0 {
				return nil, false
			}
			if skipTo, rest = rest[0], rest[1:]; bytes.Compare(skipTo, key) <= 0 {
				skipTo = nil
			}
			return skipTo, true
		})
		seen[i] = append(seen[i], everything(r)...)
	}
	if !slices.Equal(seen[0], seen[1]) {
		t.Fatalf("the buffer shows %v, want %v", seen[0], seen[1])
	}
}

// Whenever it is frozen and drained, a buffer reads as a plain store does, and its store has what some batch has left.
func TestABufferIsAStoreThatLagsByWholeBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, model := kv.NewMemory(), kv.NewMemory()
		buffer, history := kv.NewBuffer(store, rapid.IntRange(0, 2).Draw(t, "kind at")), [][]string{nil}
		var batches [2]kv.Batch
		var snapshots [][2]kv.Snapshot
		write := func(change func(kv.Batch)) {
			if batches[0] == nil {
				batches = [2]kv.Batch{buffer.NewBatch(), model.NewBatch()}
			}
			change(batches[0])
			change(batches[1])
		}
		drawValue := func(t *rapid.T) []byte {
			return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 3, 4, 5, 9}).Draw(t, "length"))
		}
		set := func(t *rapid.T) {
			for range rapid.IntRange(1, 4).Draw(t, "keys") {
				key, value := drawNearKey(t), drawValue(t)
				write(func(b kv.Batch) { b.Set(key, value) })
			}
		}
		commit := func(*rapid.T) {
			write(kv.Batch.Commit)
			batches, history = [2]kv.Batch{}, append(history, everything(model))
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": set, "commit": commit,
			"set and commit": func(t *rapid.T) {
				set(t)
				commit(t)
			},
			"delete": func(t *rapid.T) {
				key := drawNearKey(t)
				write(func(b kv.Batch) { b.Delete(key) })
			},
			"delete range": func(t *rapid.T) {
				from, to := drawNearKey(t), drawNearKey(t)
				write(func(b kv.Batch) { b.DeleteRange(from, to) })
			},
			"freeze": func(*rapid.T) { buffer.Freeze() },
			"drain":  func(*rapid.T) { _ = buffer.Drain() },
			"open": func(*rapid.T) {
				snapshots = append(snapshots, [2]kv.Snapshot{buffer.NewSnapshot(), model.NewSnapshot()})
			},
			"close": func(t *rapid.T) {
				if at := rapid.IntRange(0, 2).Draw(t, "snapshot"); at < len(snapshots) {
					snapshots[at][0].Close()
					snapshots = slices.Delete(snapshots, at, at+1)
				}
			},
			"read": func(t *rapid.T) {
				key, value := drawNearKey(t), drawValue(t)
				write(func(kv.Batch) {})
				compareReaders(t, [2]kv.Reader{batches[0], batches[1]}, func(i int) { batches[i].Set(key, value) })
			},
			"": func(t *rapid.T) {
				for _, s := range snapshots {
					compareReaders(t, [2]kv.Reader{s[0], s[1]}, func(int) {})
				}
				stored := everything(store)
				at := slices.IndexFunc(history, func(then []string) bool { return slices.Equal(then, stored) })
				if at < 0 || buffer.Empty() && !slices.Equal(stored, everything(model)) {
					t.Fatalf("the store has %v, and the batches since its last state have left %v", stored, history)
				}
				history = history[at:]
			},
		})
		commit(t)
		_ = buffer.Drain()
		buffer.Freeze()
		if buffer.Drain() != nil || !buffer.Empty() || !slices.Equal(everything(store), everything(model)) {
			t.Fatalf("the drained store has %v, want %v", everything(store), everything(model))
		}
	})
}

func TestAHotKeyDoesNotFillABuffer(t *testing.T) {
	buffer := kv.NewBuffer(kv.NewMemory(), 0)
	for i := range 10_000 {
		snapshot, batch := buffer.NewSnapshot(), buffer.NewBatch()
		batch.Set([]byte("hot"), make([]byte, i%700))
		batch.Commit()
		snapshot.Close()
	}
	if buffer.Bytes() > 16<<10 {
		t.Errorf("it takes %d bytes", buffer.Bytes())
	}
}

// Each batch raises one of several counters, and their total.
func TestSnapshotsOfABufferAreWholeAndCurrentWhileItDrains(t *testing.T) {
	const counters, batches = 50, 20_000
	store := kv.NewMemory()
	buffer := kv.NewBuffer(store, 0)
	var committed atomic.Uint64
	var others sync.WaitGroup
	whileWriting := func(work func()) {
		others.Go(func() {
			for committed.Load() < batches && !t.Failed() {
				work()
			}
		})
	}
	whileWriting(func() {
		buffer.Freeze()
		_ = buffer.Drain()
	})
	for range 2 {
		whileWriting(func() {
			least, snapshot := committed.Load(), buffer.NewSnapshot()
			defer snapshot.Close()
			var sum, total uint64
			snapshot.Scan([]byte{0}, []byte{counters}, func(_, value []byte) bool {
				sum += binary.BigEndian.Uint64(value)
				return true
			})
			if snapshot.Get([]byte{counters}, func(value []byte) { total = binary.BigEndian.Uint64(value) }); sum != total || total < least {
				t.Errorf("after %d batches, the counters add up to %d, and their total is %d", least, sum, total)
			}
		})
	}
	for i := range batches {
		newBatch := buffer.NewBatch
		if i%2 == 0 && buffer.Empty() {
			newBatch = store.NewBatch
		}
		batch := newBatch()
		for _, key := range [][]byte{{byte(i % counters)}, {counters}} {
			count := uint64(1)
			batch.Get(key, func(value []byte) { count += binary.BigEndian.Uint64(value) })
			batch.Set(key, append(binary.BigEndian.AppendUint64(nil, count), make([]byte, 500)...))
		}
		batch.Commit()
		committed.Add(1)
	}
	others.Wait()
}
