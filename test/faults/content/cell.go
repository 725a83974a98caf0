// Package content makes bytes that say where they came from.
//
// Every write sends cells that carry the write's id and their place in it, so
// what a read returns decodes into a few runs. A checker can then hold the
// content of every version of every file without keeping any bytes.
package content

import "encoding/binary"

// CellBytes divides every offset and length of the workload. It is prime, so
// that cells straddle whatever blocks the cluster cuts bytes into.
const CellBytes = 13

const (
	indexBits = 24

	zeros   = 0         // the "write" that fills a gap
	garbage = 1<<64 - 1 // the "write" of a cell that nobody sent
)

// Noise marks the id of a write whose payload does not compress.
const Noise = 1 << 39

// Payload returns the body of the write with this id, which is not zero.
func Payload(write uint64, length int64) []byte {
	body := make([]byte, 0, length)
	for index := range uint64(length / CellBytes) {
		label := write<<indexBits | index
		body = binary.LittleEndian.AppendUint64(body, label^mask(write, seal(label)))
		body = binary.LittleEndian.AppendUint32(body, seal(label))
		body = append(body, mark(write, seal(label)))
	}
	return body
}

// seal is zero for the label zero, which makes a gap a valid cell.
func seal(label uint64) uint32 { return uint32(label * 0x9e3779b97f4a7c15 >> 32) }

// mark tells noise from the other cells, so that no cell can be read in both ways.
func mark(write uint64, seal uint32) byte {
	if write&Noise == 0 {
		return byte(seal >> 7)
	}
	return ^byte(seal >> 7)
}

// mask hides the labels of noise, which would otherwise repeat most of their bytes.
func mask(write uint64, seal uint32) uint64 {
	if write&Noise == 0 {
		return 0
	}
	mixed := (uint64(seal) + 1) * 0xbf58476d1ce4e5b9
	return (mixed ^ mixed>>31) * 0x94d049bb133111eb
}

func decodeCell(cell []byte) run {
	sealed := binary.LittleEndian.Uint32(cell[8:])
	for _, kind := range [...]uint64{0, Noise} {
		label := binary.LittleEndian.Uint64(cell) ^ mask(kind, sealed)
		write, index := label>>indexBits, int64(label&(1<<indexBits-1))
		if write&Noise == kind && sealed == seal(label) && cell[12] == mark(kind, sealed) {
			return run{write: write, from: index * CellBytes, length: CellBytes}
		}
	}
	return run{write: garbage, length: CellBytes}
}

// Decoder is an io.Writer that turns the bytes of a read back into Content.
type Decoder struct {
	content Content
	partial []byte
}

// Write decodes the next bytes of the read.
func (d *Decoder) Write(p []byte) (int, error) {
	d.partial = append(d.partial, p...)
	rest := d.partial
	for ; len(rest) >= CellBytes; rest = rest[CellBytes:] {
		d.content.add(decodeCell(rest))
	}
	d.partial = append(d.partial[:0], rest...)
	return len(p), nil
}

// Content returns the whole cells seen so far.
func (d *Decoder) Content() Content { return d.content }
