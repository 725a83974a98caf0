package slab

import (
	"cmp"
	"fmt"
	"slices"
)

// MaxLength is far beyond any real slab, and keeps sums of offsets from overflowing.
const MaxLength = 1 << 40

// Span is a range of a slab's bytes.
type Span struct{ Offset, Length int64 }

// End is the offset just past the span.
func (s Span) End() int64 { return s.Offset + s.Length }

// Validate checks that the span could lie in a slab.
func (s Span) Validate() error {
	if s.Offset < 0 || s.Length < 0 || s.Offset > MaxLength || s.Length > MaxLength-s.Offset {
		return fmt.Errorf("no slab has %d bytes at offset %d", s.Length, s.Offset)
	}
	return nil
}

// Shape is what a sealed slab consists of: frames up to its length, but for the gaps.
type Shape struct {
	length int64
	// Both are sorted and hold no empty span. Together they tile the length.
	frames, gaps []Span
}

// NewShape takes gaps in any order; they may overlap and reach past the length.
// A gap must begin and end between frames.
func NewShape(length int64, gaps []Span) (Shape, error) {
	gaps = append(slices.Clone(gaps), Span{Offset: length})
	slices.SortFunc(gaps, func(a, b Span) int { return cmp.Compare(a.Offset, b.Offset) })
	shape := Shape{length: length}
	var covered int64
	for _, gap := range gaps {
		if err := gap.Validate(); err != nil {
			return Shape{}, err
		}
		start, end := min(gap.Offset, length), min(gap.End(), length)
		if start > covered {
			shape.frames = append(shape.frames, Span{Offset: covered, Length: start - covered})
			covered = start
		}
		if end > covered {
			shape.gaps = append(shape.gaps, Span{Offset: covered, Length: end - covered})
			covered = end
		}
	}
	return shape, nil
}

// neededBytes is the size below which a copy lacks frames.
func (s Shape) neededBytes() int64 {
	if len(s.frames) == 0 {
		return 0
	}
	return s.frames[len(s.frames)-1].End()
}

// Walk offers step the next block of frames, which may end inside one, until
// none is left. Step returns how many bytes of whole frames it has dealt with.
func (s Shape) Walk(slabID uint64, step func(block Span) (int, error)) error {
	const blockBytes = 32 * fullFrameBytes
	for _, span := range s.frames {
		for offset := span.Offset; offset < span.End(); {
			advance, err := step(Span{Offset: offset, Length: min(blockBytes, span.End()-offset)})
			if err != nil {
				return err
			}
			if advance == 0 {
				return damagedAt(slabID, offset)
			}
			offset += int64(advance)
		}
	}
	return nil
}
