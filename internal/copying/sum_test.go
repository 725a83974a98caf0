package copying

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/client"
)

func TestASparseSumDependsOnlyOnTheBytes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	summed := func(b Bytes, size int) string {
		var fed bytes.Buffer
		if err := b.HashSparsely(&fed, int64(size)); err != nil {
			t.Fatal(err)
		}
		return fed.String()
	}
	for range 50 {
		var whole, stored []byte
		var holes []client.ByteRange
		for range 1 + dice.IntN(3) {
			hole, data := 1+dice.IntN(4)*compareBytes+dice.IntN(3), bytes.Repeat([]byte("x"), dice.IntN(3))
			holes = append(holes, client.ByteRange{Offset: int64(len(whole)), Length: int64(hole)})
			whole, stored = append(append(whole, make([]byte, hole)...), data...), append(stored, data...)
		}
		sparse := summed(Bytes{Reader: bytes.NewReader(stored), Holes: holes}, len(whole))
		if summed(Bytes{Reader: bytes.NewReader(whole)}, len(whole)) != sparse {
			t.Fatalf("the holes %v change the sum", holes)
		}
		if whole[dice.IntN(len(whole))] ^= 1; summed(Bytes{Reader: bytes.NewReader(whole)}, len(whole)) == sparse {
			t.Fatalf("another byte beside the holes %v leaves the sum", holes)
		}
	}
	if len(summed(Bytes{Holes: []client.ByteRange{{Length: 1 << 50}}}, 1<<50)) > 8 {
		t.Error("a hole was hashed")
	}
}
