package primed_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/storage/codec/primed"
)

func noise(random *rand.Rand, length int) []byte {
	out := make([]byte, length)
	for i := range out {
		out[i] = byte(random.Uint32())
	}
	return out
}

// jsonLines have random ids.
func jsonLines(random *rand.Rand, length int) (out []byte) {
	paths := []string{"/api/v1/orders", "/api/v1/users", "/healthz", "/checkout"}
	for len(out) < length {
		out = fmt.Appendf(out, `{"time":"2027-01-10T02:%02d:%02d.%06dZ","level":"info","trace_id":"%016x%016x","span_id":"%016x","path":%q,"status":200,"ms":%d}`+"\n",
			random.IntN(2), random.IntN(60), random.IntN(1e6), random.Uint64(), random.Uint64(), random.Uint64(), paths[random.IntN(len(paths))], random.IntN(900))
	}
	return out[:length]
}

// patchwork has runs of every kind, with lengths on both sides of each of the format's limits.
func patchwork(random *rand.Rand, sample []byte, length int) (out []byte) {
	for len(out) < length {
		run := 1 + random.IntN(1<<random.IntN(17))
		switch kind := random.IntN(6); {
		case kind == 0:
			out = append(out, noise(random, run)...)
		case kind == 1:
			out = append(out, bytes.Repeat(noise(random, 1+random.IntN(70)), 1+run/32)...)
		case kind == 2:
			out = append(out, make([]byte, run)...)
		case kind == 3 && len(sample) > 0:
			from := random.IntN(len(sample))
			out = append(out, sample[from:min(from+run, len(sample))]...)
		case kind == 4 && len(out) > 0:
			from := random.IntN(len(out))
			out = append(out, out[from:min(from+run, len(out))]...)
		default:
			out = append(out, jsonLines(random, run)...)
		}
	}
	return out[:length]
}

func trainOnJSON(s *primed.Scratch) *primed.Encoder {
	random := rand.New(rand.NewPCG(1, 1))
	return primed.Train(jsonLines(random, primed.MostSampleBytes), slices.Collect(slices.Chunk(jsonLines(random, 64<<10), 1<<10)), s)
}

func TestEveryRecordComesBackThroughAStoredPrimer(t *testing.T) {
	t.Parallel()
	used, other, encoded := new(primed.Scratch), new(primed.Scratch), 0
	const seeds, records = 60, 40
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		sample := patchwork(random, nil, []int{0, 7, 300, primed.MostSampleBytes, primed.MostSampleBytes + 9}[seed%5])
		encoder := primed.Train(sample, slices.Collect(slices.Chunk(patchwork(random, sample, random.IntN(40_000)), 900)), used)
		primer, err := primed.Load(encoder.Bytes())
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for i := range records {
			length := random.IntN(1 << random.IntN(17))
			if i%10 == 0 {
				length = primed.MostRecordBytes - random.IntN(3)
			}
			record := patchwork(random, sample, length)
			stored := slices.Clone(encoder.Encode(record, primed.MostRecordBytes, used))
			if !bytes.Equal(stored, encoder.Encode(record, primed.MostRecordBytes, other)) {
				t.Fatalf("seed %d, record %d: the result depends on what the scratch had", seed, i)
			} else if stored == nil {
				continue
			}
			if back := primer.Decode(stored, length, used); back == nil || !bytes.Equal(back, record) {
				t.Fatalf("seed %d: record %d of %d bytes has changed", seed, i, length)
			}
			if primer.Decode(stored[:len(stored)-1], length, used) != nil || primer.Decode(append(stored, 0), length, used) != nil {
				t.Fatalf("seed %d: record %d is decoded from more or fewer bytes too", seed, i)
			}
			encoded++
		}
	}
	if encoded < seeds*records*9/10 {
		t.Errorf("only %d records were encoded", encoded)
	}
}

func TestARecordIsEncodedOnlyWithinItsLimit(t *testing.T) {
	t.Parallel()
	s, random := new(primed.Scratch), rand.New(rand.NewPCG(2, 2))
	encoder, record := trainOnJSON(s), jsonLines(random, 1000)
	length := len(encoder.Encode(record, len(record), s))
	if length == 0 || length > 330 {
		t.Errorf("JSON with random ids takes %d bytes of 1,000", length)
	}
	if encoder.Encode(record, length, s) == nil || encoder.Encode(record, length-1, s) != nil {
		t.Errorf("the limit is not kept at %d bytes", length)
	}
	if encoder.Encode(noise(random, 1000), 1000, s) != nil || encoder.Encode(make([]byte, primed.MostRecordBytes+1), 1000, s) != nil {
		t.Error("noise, or a record that is too long, was encoded")
	}
}

func TestAMatchEndsWithTheSample(t *testing.T) {
	t.Parallel()
	s, random := new(primed.Scratch), rand.New(rand.NewPCG(5, 5))
	sample, start := noise(random, primed.MostSampleBytes), jsonLines(random, 2000)
	record := slices.Concat(start, make([]byte, 60_000), sample[len(sample)-400:], start)
	encoder := primed.Train(sample, [][]byte{record}, s)
	if stored := encoder.Encode(record, len(record), s); !bytes.Equal(encoder.Decode(stored, len(record), s), record) {
		t.Error("the record has changed")
	}
}

func TestASampleBeginsWithWhatIsCommonest(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(6, 6))
	common, rare, records := noise(random, 128), noise(random, 128), [][]byte{}
	for i := range 20 {
		records = append(records, noise(random, 128), [][]byte{rare, common, common, common}[i%4])
	}
	if sample := primed.Distill(records); !bytes.HasPrefix(sample, slices.Concat(common, rare)) || bytes.Count(sample, common) != 1 {
		t.Errorf("the sample has %d bytes, and the two pieces at %d and %d", len(sample), bytes.Index(sample, common), bytes.Index(sample, rare))
	}
}

func FuzzRoundTrip(f *testing.F) {
	s := new(primed.Scratch)
	f.Add([]byte("a line of a log\n"), []byte("a line of a log\nand a line of another log\n"), uint8(1))
	f.Add([]byte{}, make([]byte, 300), uint8(255))
	f.Fuzz(func(t *testing.T, sample, record []byte, repeats uint8) {
		encoder := primed.Train(sample, [][]byte{record[len(record)/2:]}, s)
		record = slices.Concat(sample[len(sample)/2:], bytes.Repeat(record, int(repeats)))
		if stored := encoder.Encode(record, 2*len(record)+8, s); stored != nil && !bytes.Equal(encoder.Decode(stored, len(record), s), record) {
			t.Fatal("the record has changed")
		}
	})
}

// A scratch serves all keys, so nothing that it had may show in a record.
func FuzzDecode(f *testing.F) {
	s, other := new(primed.Scratch), new(primed.Scratch)
	record := jsonLines(rand.New(rand.NewPCG(3, 3)), 2000)
	encoder := primed.Train(record[:500], [][]byte{record}, s)
	secret := noise(rand.New(rand.NewPCG(4, 4)), 4000)
	stranger := primed.Train(bytes.Repeat(secret, 5), nil, other)
	f.Add(slices.Clone(encoder.Encode(record, len(record), s)), uint32(len(record)))
	f.Add(slices.Clone(encoder.Encode(make([]byte, primed.MostRecordBytes), 2000, s)), uint32(primed.MostRecordBytes))
	f.Fuzz(func(t *testing.T, stored []byte, length uint32) {
		stranger.Encode(secret, 2*len(secret), other)
		length %= primed.MostRecordBytes + 2
		got := encoder.Decode(stored, int(length), s)
		if got != nil && len(got) != int(length) || !bytes.Equal(got, encoder.Decode(stored, int(length), other)) {
			t.Fatal("the result depends on what the scratch had")
		}
	})
}

func FuzzLoad(f *testing.F) {
	s := new(primed.Scratch)
	f.Add(primed.Train([]byte("a sample"), [][]byte{[]byte("a record")}, s).Bytes())
	f.Add(make([]byte, 700))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if primer, err := primed.Load(stored); err == nil {
			primer.Decode(stored, len(stored), s)
			if !bytes.Equal(primer.Bytes(), stored) {
				t.Fatal("the primer has changed")
			}
		}
	})
}
