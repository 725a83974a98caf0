package copying

import (
	"bytes"
	"io"

	"fernhill.example/quarry/client"
)

const compareBytes = 256 << 10

// Bytes is one side of a comparison.
type Bytes struct {
	Reader io.Reader
	// Holes are ranges of zeros, in order, which the Reader leaves out.
	Holes []client.ByteRange
}

// Equal compares the first so many bytes of two files. Holes that both have cost nothing.
func Equal(size int64, a, b Bytes) (bool, error) {
	ours, theirs := make([]byte, min(size, compareBytes)), make([]byte, min(size, compareBytes))
	for offset := int64(0); offset < size; {
		aEnd, aIsHole := a.stretchAt(offset, size)
		bEnd, bIsHole := b.stretchAt(offset, size)
		if aIsHole && bIsHole {
			offset = min(aEnd, bEnd)
			continue
		}
		length := min(aEnd-offset, bEnd-offset, compareBytes)
		if err := a.readAt(ours[:length], offset); err != nil {
			return false, err
		}
		if err := b.readAt(theirs[:length], offset); err != nil || !bytes.Equal(ours[:length], theirs[:length]) {
			return false, err
		}
		offset += length
	}
	return true, nil
}

// stretchAt returns the end of the hole or the data at an offset, and forgets the holes before it.
func (b *Bytes) stretchAt(offset, size int64) (end int64, isHole bool) {
	for ; len(b.Holes) > 0; b.Holes = b.Holes[1:] {
		if hole := b.Holes[0]; offset < hole.Offset {
			return min(hole.Offset, size), false
		} else if offset < hole.Offset+hole.Length {
			return min(hole.Offset+hole.Length, size), true
		}
	}
	return size, false
}

// readAt follows stretchAt, and stays within that stretch.
func (b *Bytes) readAt(into []byte, offset int64) error {
	if len(b.Holes) > 0 && b.Holes[0].Offset <= offset {
		clear(into)
		return nil
	}
	_, err := io.ReadFull(b.Reader, into)
	return err
}
