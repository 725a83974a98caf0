package simulation

import (
	"bytes"
	"slices"
)

// fingerprint stands for a file's bytes. Each byte adds to the sum by itself,
// and a zero adds nothing, so that holes cost nothing to model.
type fingerprint struct {
	size int64
	sum  uint64
}

// add counts bytes that lie at an offset.
func (f *fingerprint) add(offset int64, data []byte) {
	var zeros [4096]byte
	for block := range slices.Chunk(data, len(zeros)) {
		if !bytes.Equal(block, zeros[:len(block)]) {
			for i, b := range block {
				place := uint64(offset+int64(i)+1) * 0x9e3779b97f4a7c15
				f.sum += uint64(b) * (place ^ place>>32) * 0xd6e8feb86659fd93
			}
		}
		offset += int64(len(block))
	}
}

// piece is some of one write's bytes, and where they lie.
type piece struct {
	offset int64
	data   []byte
	sum    uint64
}

func newPiece(offset int64, data []byte) piece {
	var f fingerprint
	f.add(offset, data)
	return piece{offset, data, f.sum}
}

func (p piece) end() int64 { return p.offset + int64(len(p.data)) }

// content is what the model knows a file to hold. It is never changed.
type content struct {
	fingerprint
	pieces []piece
}

// without returns the content with zeros in a range.
func (c content) without(from, to int64) content {
	rest := content{fingerprint{size: c.size}, make([]piece, 0, len(c.pieces)+2)}
	for _, p := range c.pieces {
		if p.end() <= from || p.offset >= to {
			rest.keep(p)
			continue
		}
		if p.offset < from {
			rest.keep(newPiece(p.offset, p.data[:from-p.offset]))
		}
		if p.end() > to {
			rest.keep(newPiece(to, p.data[to-p.offset:]))
		}
	}
	return rest
}

func (c *content) keep(p piece) {
	c.pieces, c.sum, c.size = append(c.pieces, p), c.sum+p.sum, max(c.size, p.end())
}

func (c content) overwritten(offset int64, data []byte) content {
	c = c.without(offset, offset+int64(len(data)))
	c.keep(newPiece(offset, data))
	return c
}

func (c content) truncated(size int64) content {
	c = c.without(size, max(size, c.size))
	c.size = size
	return c
}
