package catalog

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Across layers of the index, periods, far-apart log entries and a restart, every key
// within the window gets its first answer.
func TestEveryReceiptIsFound(t *testing.T) {
	const entries, keysAnEntry = 400, 50
	h := newHarness(time.Minute)
	put := func(entry, key int) *Command {
		return &Command{Kind: &Command_Change{&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: "f"}, Key: h.key(fmt.Sprint(entry, "/", key))}}}
	}
	putAll := func(entry int) {
		var commands []*Command
		for key := range 2 * keysAnEntry {
			commands = append(commands, put(entry, key%keysAnEntry))
		}
		for key, result := range h.apply(commands...) {
			if got, want := result.Info.GetVersion(), uint64(1+entry*keysAnEntry+key%keysAnEntry); got != want {
				t.Fatalf("key %d of entry %d got version %d, want %d", key, entry, got, want)
			}
		}
	}
	for entry := range entries {
		putAll(entry)
		h.now = h.now.Add(IdempotencyWindow / entries)
		if entry%97 == 0 {
			h.index += distanceMask
		}
	}
	for range 2 {
		h.do(&Command_Sweep{&Sweep{}})
		for entry := range entries {
			putAll(entry)
		}
		h.restart()
	}

}

func TestOldReceiptsLeaveNothingBehind(t *testing.T) {
	h := newHarness(time.Minute)
	h.makeEmptyFiles(2 * fewestSlots)
	h.now = h.now.Add(receiptsKeptAtMost)
	h.do(&Command_Sweep{&Sweep{}})
	if pages := firstKeys(h.store, receiptSpace.key(), receiptSpace.end(), 1); len(pages) > 0 || len(h.shard.receipts.byKey.layers) > 0 {
		t.Fatalf("%d layers of the index are left, and the pages %x", len(h.shard.receipts.byKey.layers), pages)
	}
}

func TestTheIndexStaysSmallAndShallowUnderAnyLoad(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, keysAt := range map[string]func(time.Duration) int{
		"steady":  func(time.Duration) int { return 50 },
		"late":    func(at time.Duration) int { return 50 * min(int(at/(170*time.Second)), 1) },
		"rising":  func(at time.Duration) int { return 1 + int(at/(10*time.Second)) },
		"jumping": func(at time.Duration) int { return 1 + 80*min(int(at/(250*time.Second)), 1) },
	} {
		var x receiptIndex
		keys, slots := 0, 0
		for at := time.Duration(0); at < receiptsKeptAtMost; at += step {
			for range keysAt(at) {
				keys++
				x.add(binary.AppendUvarint(nil, uint64(keys)), receiptPage{receiptPeriod(int64(at)), uint64(at / step)}, int64(at))
			}
		}
		for _, l := range x.layers {
			slots += len(l.slots)
		}
		if 4*slots > 5*keys || len(x.layers) > 16 {
			t.Errorf("a %s load of %d keys takes %d bytes in %d layers", name, keys, 4*slots, len(x.layers))
		}
	}
}

// BenchmarkReceiptIndex looks new keys up and adds them, a log entry's worth at a time, in 16 indexes
// that are as full as after a quarter of an hour at 60,000 appends a second.
func BenchmarkReceiptIndex(b *testing.B) {
	const shards, keysAnEntry, entriesAPeriod = 16, 16, 42_000
	var indexes [shards]receiptIndex
	var keys [keysAnEntry][KeyBytes]byte
	var hashes [keysAnEntry]uint64
	entries := uint64(0)
	applyEntry := func() {
		x, index := &indexes[entries%shards], entries/shards
		page := receiptPage{uint32(index / entriesAPeriod), index}
		for i := range keys {
			binary.LittleEndian.PutUint64(keys[i][:], entries*keysAnEntry+uint64(i))
			hashes[i] = xxhash.Sum64(keys[i][:])
		}
		x.prefetch(hashes[:])
		for i := range keys {
			for range x.pages(keys[i][:]) {
				continue
			}
			x.add(keys[i][:], page, int64(index)*int64(receiptPeriodLength)/entriesAPeriod)
		}
		if entries++; index%entriesAPeriod == 0 {
			x.dropBefore(max(page.period, pastReceiptPeriods) - pastReceiptPeriods)
		}
	}
	for entries < shards*entriesAPeriod*(pastReceiptPeriods+2) {
		applyEntry()
	}
	for b.Loop() {
		applyEntry()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/keysAnEntry, "ns/key")
}
