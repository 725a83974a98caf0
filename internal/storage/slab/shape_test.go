package slab

import (
	"bytes"
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestShapeTilesItsLength(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.Int64Range(0, 40)
		length := number.Draw(t, "length")
		gaps := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Span {
			return Span{Offset: number.Draw(t, "offset"), Length: number.Draw(t, "length")}
		}), 0, 5).Draw(t, "gaps")
		want := bytes.Repeat([]byte{'f'}, int(length))
		for _, gap := range gaps {
			copy(want[min(gap.Offset, length):], bytes.Repeat([]byte{'g'}, int(gap.Length)))
		}
		shape := must(NewShape(length, gaps))
		got := make([]byte, length)
		for mark, spans := range map[byte][]Span{'f': shape.frames, 'g': shape.gaps} {
			for _, span := range spans {
				for i := span.Offset; i < span.End(); i++ {
					got[i] += mark
				}
			}
		}
		if !bytes.Equal(got, want) || shape.neededBytes() != int64(bytes.LastIndexByte(want, 'f')+1) {
			t.Fatalf("got %q, needing %d bytes, for %q", got, shape.neededBytes(), want)
		}
	})
}

func TestShapeRefusesNonsense(t *testing.T) {
	for _, gap := range []Span{{-1, 5}, {5, -1}, {1, math.MaxInt64}, {math.MaxInt64, 1}} {
		if _, err := NewShape(10, []Span{gap}); err == nil {
			t.Errorf("gap %v was accepted", gap)
		}
	}
	for _, length := range []int64{-1, MaxLength + 1} {
		if _, err := NewShape(length, nil); err == nil {
			t.Errorf("length %d was accepted", length)
		}
	}
}
