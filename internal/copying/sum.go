package copying

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

var (
	// ErrMiswritten says that a target does not have the bytes that it has just taken.
	ErrMiswritten = errors.New("it had other bytes when it was read back")
	// ErrNotReadBack says that somebody else has been quicker.
	ErrNotReadBack = errors.New("it was written, but changed or removed before it could be read back")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum is a checksum of 64 bits that can be continued when its file has grown.
type Sum struct{ IEEE, Castagnoli uint32 }

func (s *Sum) Write(data []byte) (int, error) {
	s.IEEE, s.Castagnoli = crc32.Update(s.IEEE, crc32.IEEETable, data), crc32.Update(s.Castagnoli, castagnoli, data)
	return len(data), nil
}

// ReadBack fails with [ErrMiswritten] unless so many stored bytes lead from this sum to the one that was written.
func (s *Sum) ReadBack(stored Bytes, size int64, written Sum) error {
	if err := stored.Hash(s, size); err != nil {
		return err
	}
	if *s != written {
		return ErrMiswritten
	}
	return nil
}

// HashSparsely gives a hash each block that has more than zeros, with its offset.
// So holes cost nothing, and equal bytes give the same sum wherever their holes are.
func (b *Bytes) HashSparsely(hash io.Writer, size int64) error {
	buffer := make([]byte, min(size, compareBytes))
	for offset := int64(0); offset < size; offset += compareBytes {
		if end, isHole := b.stretchAt(offset, size); isHole {
			offset += max(end-offset-1, 0) / compareBytes * compareBytes
		}
		block := buffer[:min(size-offset, compareBytes)]
		for filled := int64(0); filled < int64(len(block)); {
			end, _ := b.stretchAt(offset+filled, size)
			piece := block[filled:min(end-offset, int64(len(block)))]
			if err := b.readAt(piece, offset+filled); err != nil {
				return err
			}
			filled += int64(len(piece))
		}
		if bytes.Count(block, []byte{0}) < len(block) {
			_, _ = hash.Write(binary.BigEndian.AppendUint64(nil, uint64(offset)))
			_, _ = hash.Write(block)
		}
	}
	_, _ = hash.Write(binary.BigEndian.AppendUint64(nil, uint64(size)))
	return nil
}

// Hash gives the first so many bytes to a hash, with the zeros of the holes.
func (b *Bytes) Hash(hash io.Writer, size int64) error {
	buffer := make([]byte, min(size, compareBytes))
	for offset := int64(0); offset < size; {
		end, _ := b.stretchAt(offset, size)
		piece := buffer[:min(end-offset, compareBytes)]
		if err := b.readAt(piece, offset); err != nil {
			return err
		}
		_, _ = hash.Write(piece)
		offset += int64(len(piece))
	}
	return nil
}
