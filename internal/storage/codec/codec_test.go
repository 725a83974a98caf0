package codec

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/test/testcluster"
)

func TestAnyMixtureComesBackFromBoundedBlocks(t *testing.T) {
	kinds := testcluster.Mixture(4 << 20)
	rapid.Check(t, func(t *rapid.T) {
		var plain []byte
		for range rapid.IntRange(1, 3).Draw(t, "stretches") {
			from := rapid.IntRange(0, len(kinds)-1).Draw(t, "from")
			plain = append(plain, kinds[from:min(from+rapid.IntRange(1, 1200<<10).Draw(t, "length"), len(kinds))]...)
		}
		stored, blocks := Encode(plain, entry.Tier(rapid.Int32Range(0, 1).Draw(t, "tier")))
		if blocks == nil {
			if !bytes.Equal(stored, plain) {
				t.Fatal("a chunk without blocks differs from its source")
			}
			return
		}
		var decoded []byte
		for len(decoded) < len(plain) {
			b := blocks.BlockAt(int64(len(decoded)))
			err := Decode(b, stored[b.StoredFrom:b.StoredTo], func(part []byte) { decoded = append(decoded, part...) })
			if err != nil || b.StoredLength() > MaxStoredBlockBytes {
				t.Fatalf("%+v: %v", b, err)
			}
		}
		if err := Verify(plain, stored, blocks); err != nil || !bytes.Equal(decoded, plain) || len(stored) >= len(plain) {
			t.Fatalf("%d bytes stored as %d do not come back: %v", len(plain), len(stored), err)
		}
	})
}

func TestNoiseIsNotEvenCopied(t *testing.T) {
	for _, length := range []int{100, 5000, 3 << 20} {
		noise := testcluster.Content("noise", length)
		if stored, blocks := Encode(noise, entry.Tier_TIER_COLD); blocks != nil || &stored[0] != &noise[0] || Promising(noise) {
			t.Errorf("%d random bytes were taken for compressible", length)
		}
	}
}

func TestVerifyFindsWhatWouldReadWrong(t *testing.T) {
	plain := testcluster.Text("log", 600<<10)
	stored, blocks := Encode(plain, entry.Tier_TIER_HOT)
	flipped := func(data []byte, at int) []byte {
		data = slices.Clone(data)
		data[at] ^= 0x10
		return data
	}
	shifted := blocks.CloneVT()
	shifted.PlainEnds[0]--
	for name, err := range map[string]error{
		"another source":  Verify(flipped(plain, len(plain)-1), stored, blocks),
		"a longer source": Verify(append(slices.Clone(plain), 0), stored, blocks),
		"a damaged frame": Verify(plain, flipped(stored, len(stored)/2), blocks),
		"a short chunk":   Verify(plain, stored[:len(stored)-1], blocks),
		"a wrong border":  Verify(plain, stored, shifted),
	} {
		if !errors.Is(err, ErrUndecodable) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkEncodeAndVerify(b *testing.B) {
	for _, c := range []struct {
		name  string
		plain []byte
		tier  entry.Tier
	}{
		{"noise/1KiB", testcluster.Content("", 1<<10), entry.Tier_TIER_HOT},
		{"noise/32KiB", testcluster.Content("", 32<<10), entry.Tier_TIER_HOT},
		{"noise/8MiB", testcluster.Content("", 8<<20), entry.Tier_TIER_HOT},
		{"text/1KiB", testcluster.Text("", 1<<10), entry.Tier_TIER_HOT},
		{"text/4KiB", testcluster.Text("", 4<<10), entry.Tier_TIER_HOT},
		{"text/32KiB", testcluster.Text("", 32<<10), entry.Tier_TIER_HOT},
		{"text/8MiB", testcluster.Text("", 8<<20), entry.Tier_TIER_HOT},
		{"text/8MiB/cold", testcluster.Text("", 8<<20), entry.Tier_TIER_COLD},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.SetBytes(int64(len(c.plain)))
			for b.Loop() {
				stored, blocks := Encode(c.plain, c.tier)
				if blocks != nil && Verify(c.plain, stored, blocks) != nil {
					b.Fatal("it does not come back")
				}
				b.ReportMetric(float64(len(stored))/float64(len(c.plain)), "stored/plain")
			}
		})
	}
}
