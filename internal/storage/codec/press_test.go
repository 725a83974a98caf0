package codec_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/codec"
)

// recordKinds each append about a line.
var recordKinds = map[string]func(out []byte, random *rand.Rand) []byte{
	"json": func(out []byte, random *rand.Rand) []byte {
		return fmt.Appendf(out, `{"time":"2027-01-10T02:15:%02d.%06dZ","level":"info","trace_id":"%016x%016x","path":"/api/v1/%s","status":200,"ms":%d}`+"\n",
			random.IntN(60), random.IntN(1e6), random.Uint64(), random.Uint64(), []string{"orders", "users", "carts"}[random.IntN(3)], random.IntN(900))
	},
	"noise": func(out []byte, random *rand.Rand) []byte { return append(out, byte(random.Uint32())) },
}

func recordsOf(kind string, count int, length func(*rand.Rand) int) (records [][]byte) {
	random := rand.New(rand.NewPCG(uint64(count), 1))
	for range count {
		var record []byte
		wanted := length(random)
		for len(record) < wanted {
			record = recordKinds[kind](record, random)
		}
		records = append(records, record[:wanted])
	}
	return records
}

func exactly(length int) func(*rand.Rand) int { return func(*rand.Rand) int { return length } }

func TestAPrimedRecordNamesItsPrimerAndBoundsWhatAReadFetches(t *testing.T) {
	for _, usual := range []int{300, 1000, 4000} {
		press := codec.NewPress(recordsOf("json", 80, exactly(usual)))
		primer, err := codec.LoadPrimer(press.Stored)
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range recordsOf("json", 300, func(random *rand.Rand) int { return 1 + random.IntN(1<<random.IntN(17)) }) {
			stored := press.Append(nil, record)
			if len(stored) == 0 && len(record) < usual {
				continue
			} else if len(stored) == 0 || len(record) >= usual && len(stored) > len(record)/2 || len(stored)+len(press.Stored) > 4*len(record) {
				t.Fatalf("a record of %d bytes takes %d, and its primer %d", len(record), len(stored), len(press.Stored))
			}
			codec.SetPrimerOffset(stored, 77)
			blocks := &entry.Compression{PlainEnds: []uint32{uint32(len(record))}, StoredEnds: []uint32{uint32(len(stored))}}
			place, primed := codec.PrimerOf(&entry.Chunk{Staged: true, Length: int64(len(stored)), Compression: blocks}, stored)
			if want := (codec.PrimerPlace{Offset: 77, Length: int64(len(press.Stored)), Hash: primer.Hash}); !primed || place != want {
				t.Fatalf("its primer is %+v, not %+v", place, want)
			}
			same := false
			if err := primer.Decode(blocks.BlockAt(0), stored, func(plain []byte) { same = bytes.Equal(plain, record) }); err != nil || !same {
				t.Fatalf("a record of %d bytes has changed: %v", len(record), err)
			}
			if _, primed := codec.PrimerOf(&entry.Chunk{Staged: true, Length: int64(len(stored))}, stored); primed {
				t.Fatal("the same bytes pass for a primed record when a user has written them")
			}
		}
	}
}

// Staged records outlive an upgrade, so these files never change.
func TestAStoredRecordStillDecodes(t *testing.T) {
	read := func(name string) []byte {
		content, err := os.ReadFile("testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	primer, err := codec.LoadPrimer(read("primer"))
	if err != nil {
		t.Fatal(err)
	}
	want, same := read("record"), false
	if err := primer.Decode(entry.Block{To: int64(len(want))}, read("record.primed"), func(plain []byte) { same = bytes.Equal(plain, want) }); err != nil || !same {
		t.Errorf("the record has changed: %v", err)
	}
}

func TestNoiseIsNotPrimed(t *testing.T) {
	noise := recordsOf("noise", 80, exactly(1000))
	if codec.NewPress(noise) != nil {
		t.Error("noise has got a primer")
	}
	if out := codec.NewPress(recordsOf("json", 80, exactly(1000))).Append([]byte("kept"), noise[0]); string(out) != "kept" {
		t.Errorf("noise was primed: %q", out)
	}
}

func BenchmarkPress(b *testing.B) {
	sample := recordsOf("json", 80, exactly(1<<10))
	press := codec.NewPress(sample)
	b.Run("train", func(b *testing.B) {
		for b.Loop() {
			codec.NewPress(sample)
		}
	})
	b.Run("decode", func(b *testing.B) {
		stored := recordsOf("json", 4096, exactly(1<<10))
		for i := range stored {
			stored[i] = press.Append(nil, stored[i])
		}
		b.SetBytes(1 << 10)
		for i := 0; b.Loop(); i++ {
			if err := press.Decode(entry.Block{To: 1 << 10}, stored[i%len(stored)], func([]byte) {}); err != nil {
				b.Fatal(err)
			}
		}
	})
	for _, kind := range []string{"json", "noise"} {
		b.Run(kind, func(b *testing.B) {
			records, out := recordsOf(kind, 4096, exactly(1<<10)), make([]byte, 0, 1<<10)
			b.SetBytes(1 << 10)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				press.Append(out, records[i%len(records)])
			}
		})
	}
}
