package slab

import (
	"bytes"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"fernhill.example/quarry/internal/base/entry"
)

const stripedSlab = 7

// striped returns a chunk, and the copies of a slab that begins with it. They are
// made in dirty memory, as a pooled buffer is.
func striped(t testing.TB, code entry.Code, length int) (stripe Stripe, payload []byte, copies [][]byte) {
	t.Helper()
	stripe, payload, copies = NewErasureCoder().Stripe(code, stripedSlab), make([]byte, length), make([][]byte, code.Width())
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(payload)
	for i := range copies {
		copies[i] = bytes.Repeat([]byte{0xaa}, length)[:0]
	}
	if err := stripe.AppendChunk(copies, 0, payload); err != nil {
		t.Fatal(err)
	}
	return stripe, payload, copies
}

// readRange returns nil if it cannot, and also how much it needs of healthy stores.
func readRange(stripe Stripe, copies [][]byte, chunkLength, from, length int) (data []byte, fetched int64) {
	data = make([]byte, length)
	for _, cut := range stripe.Cuts(0, int64(chunkLength), int64(from), int64(length)) {
		blocks := make([][]byte, len(copies))
		for i, held := range copies {
			if held != nil {
				blocks[i] = held[cut.Offset:cut.End()]
			}
		}
		if fetched += cut.Length; !stripe.Fill(data[cut.From:cut.To], cut, blocks) {
			return nil, fetched
		}
	}
	return data, fetched
}

func TestEverySetOfLossesIsSurvivedOrNoticed(t *testing.T) {
	for _, code := range []entry.Code{entry.Code_CODE_4_2, entry.Code_CODE_6_3} {
		for _, length := range []int{1, 5, 7, 1000, code.Needed()*FramePayloadBytes + 1} {
			stripe, payload, copies := striped(t, code, length)
			for lost := range uint(1) << code.Width() {
				left := slices.Clone(copies)
				for i := range left {
					if lost>>i&1 == 1 {
						left[i] = nil
					}
				}
				survivable := bits.OnesCount(lost) <= code.FailuresTolerated()
				if got, _ := readRange(stripe, left, length, 0, length); (got != nil || survivable) && !bytes.Equal(got, payload) {
					t.Fatalf("%v, %d bytes, without %b: not the payload", code, length, lost)
				}
				for i := 0; i < len(copies) && survivable; i++ {
					if !bytes.Equal(stripe.Recover(i, 0, left), stripe.Payload(i, 0, copies[i])) {
						t.Fatalf("%v, %d bytes, without %b: fragment %d is rebuilt wrongly", code, length, lost, i)
					}
				}
			}
		}
	}
}

func TestAnyRangeIsRightAndFetchesLittleMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{100, 70_000, 400_000, 1_000_001, 8 << 20} {
		stripe, payload, copies := striped(t, entry.Code_CODE_6_3, length)
		for range 200 {
			from := random.IntN(length)
			count := min(length-from, 64<<10)
			if got, fetched := readRange(stripe, copies, length, from, count); !bytes.Equal(got, payload[from:][:count]) || fetched > 4*fullFrameBytes {
				t.Fatalf("%d bytes at %d of %d: wrong, or %d fetched", count, from, length, fetched)
			}
		}
	}
}

func TestRotInEveryCopyIsSurvivedIfNoRowHasTooMuch(t *testing.T) {
	const length = 6 * 3 * FramePayloadBytes
	stripe, payload, copies := striped(t, entry.Code_CODE_6_3, length)
	for i, held := range copies {
		held[i%3*fullFrameBytes+i*3] ^= 1
	}
	if got, _ := readRange(stripe, copies, length, 0, length); !bytes.Equal(got, payload) {
		t.Error("three rotten frames in each row are not survived")
	}
	copies[1][100] ^= 1
	if got, _ := readRange(stripe, copies, length, 0, length); got != nil {
		t.Error("four rotten frames in a row are not noticed")
	}
}

func TestAFragmentFailsInAnothersPlace(t *testing.T) {
	stripe, payload, copies := striped(t, entry.Code_CODE_4_2, 1000)
	copies[0], copies[1] = copies[1], copies[0]
	if got, _ := readRange(stripe, copies, len(payload), 0, len(payload)); !bytes.Equal(got, payload) {
		t.Error("swapped fragments were believed")
	}
}

// faultyEncoder flips a bit of one fragment before its checksum is taken.
type faultyEncoder struct {
	reedsolomon.Encoder
	fragment int
}

func (f faultyEncoder) Encode(cells [][]byte) error {
	err := f.Encoder.Encode(cells)
	cells[f.fragment][0] ^= 1
	return err
}

func TestAWrongFragmentIsFoundByDecoding(t *testing.T) {
	stripe, payload, copies := striped(t, entry.Code_CODE_6_3, 1000)
	for fragment := range copies {
		faulty := stripe
		faulty.encoder = faultyEncoder{stripe.encoder, fragment}
		if err := faulty.AppendChunk(make([][]byte, len(copies)), 0, payload); !errors.Is(err, ErrDamaged) {
			t.Errorf("fragment %d: %v", fragment, err)
		}
	}
}

func BenchmarkStripeAndCheck(b *testing.B) {
	stripe, payload, copies := striped(b, entry.Code_CODE_6_3, 8<<20)
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		for i := range copies {
			copies[i] = copies[i][:0]
		}
		if err := stripe.AppendChunk(copies, 0, payload); err != nil {
			b.Fatal(err)
		}
	}
}
