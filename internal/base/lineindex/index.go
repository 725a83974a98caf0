// Package lineindex says which parts of a chunk can have the lines that a search wants. It depends on nothing but the chunk's plain bytes.
//
// It cuts a chunk's whole lines into bands, and keeps the range of each band's own times, and a Bloom filter of its words:
//
//	table   each band's length and times; the chunk's first line, and what follows its last newline
//	pages   each has the same few cells of every band's filter, so that one page answers for a key in all bands
//
// The table and each page are sealed by themselves with AES-GCM, under a key that only the metadata has. So a reader can trust a
// kilobyte without the frame around it. journal/line-index.md has the numbers behind the constants.
package lineindex

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/logline"
)

const (
	// LeastBytes is the length from which a chunk is worth an index. A shorter one is scanned about as fast as it is probed.
	LeastBytes = 32 << 10
	// KeyBytes is the length of the key that seals an index.
	KeyBytes = 16

	mostBands = 64
	// longestEdge bounds what the table keeps of a line that may go on in another chunk.
	longestEdge = 4 << 10
	// A page has at least leastCells, so that its seal is small beside them.
	leastCells, sealBytes = 16, 16
)

// ErrDamaged means that some bytes are not those of the index.
var ErrDamaged = errors.New("the index of a chunk's lines is damaged")

// Times spans the own times of some lines, in nanoseconds since 1970. Last is below First if none has one.
type Times struct {
	First, Last int64
	// Untimed says that some line may have none.
	Untimed bool
}

// AnyTimes are those of lines that nobody has read.
var AnyTimes = Times{0, math.MaxInt64, true}

var noTimes = Times{First: math.MaxInt64, Last: logline.NoTime}

func (t *Times) add(other Times) {
	*t = Times{min(t.First, other.First), max(t.Last, other.Last), t.Untimed || other.Untimed}
}

// TimesAt returns the Times of one line.
func TimesAt(at int64) Times {
	if at == logline.NoTime {
		return Times{noTimes.First, noTimes.Last, true}
	}
	return Times{First: at, Last: at}
}

// TimesOf returns what the metadata knows of all lines of an indexed chunk.
func TimesOf(lines *entry.ChunkLines) Times {
	const second = int64(time.Second)
	switch end := lines.FirstSecond + lines.Seconds; {
	case lines.Edition < Edition: // Only a probe can tell which of its times hold.
		return AnyTimes
	case lines.Seconds == 0:
		return Times{noTimes.First, noTimes.Last, lines.Untimed}
	case end > math.MaxInt64/second:
		return Times{lines.FirstSecond * second, math.MaxInt64, lines.Untimed}
	default:
		return Times{lines.FirstSecond * second, end*second - 1, lines.Untimed}
	}
}

// Band is the whole lines in [From, To) of a chunk. The first begins where the chunk does.
type Band struct {
	From, To int64
	Times
	// RuledOut says that it lacks a word which the probe needs.
	RuledOut bool
	// opaque says that its words are not known.
	opaque bool
}

// Table is what a probe has found out about a chunk.
type Table struct {
	Bands []Band
	// Head is the chunk's first HeadLength bytes, up to and with its first newline. Tail is those behind its last band. Each is empty if it is long.
	HeadLength int64
	Head, Tail []byte
}

const untimedFlag, opaqueFlag = 1, 2

func (t *Table) encode() (data []byte) {
	put := func(numbers ...int64) {
		for _, number := range numbers {
			data = binary.AppendUvarint(data, uint64(number))
		}
	}
	for _, z := range t.Bands {
		put(z.To-z.From, int64(oneIf(z.Untimed)*untimedFlag|oneIf(z.opaque)*opaqueFlag), z.First, z.Last-z.First)
	}
	put(t.HeadLength, int64(len(t.Head)))
	return append(append(data, t.Head...), t.Tail...)
}

// decodeTable takes bytes that have proved authentic.
func decodeTable(data []byte, bands int) *Table {
	next := func() int64 {
		number, length := binary.Uvarint(data)
		data = data[max(length, 0):]
		return int64(number)
	}
	t, from := &Table{Bands: make([]Band, bands)}, int64(0)
	for i := range t.Bands {
		length, flags, first, span := next(), next(), next(), next()
		t.Bands[i] = Band{From: from, To: from + length, Times: Times{first, first + span, flags&untimedFlag != 0}, opaque: flags&opaqueFlag != 0}
		from += length
	}
	t.HeadLength = next()
	head := min(uint64(next()), uint64(len(data)))
	t.Head, t.Tail = data[:head], data[head:]
	return t
}

// shape is how a filter is laid out. A page has rows, and a row has one cell of each band.
type shape struct{ bands, rowsPerPage, pages int }

func shapeFor(bands int) shape {
	return shape{bands: bands, rowsPerPage: (leastCells + bands - 1) / bands}
}

func (s shape) rows() int      { return s.pages * s.rowsPerPage }
func (s shape) pageBytes() int { return s.rowsPerPage*s.bands*cellBytes + sealBytes }

// cell returns a band's cell in the page that has a row.
func (s shape) cell(page []byte, row, band int) *[cellBytes]byte {
	return (*[cellBytes]byte)(page[(row%s.rowsPerPage*s.bands+band)*cellBytes:])
}

func newSeal(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, ErrDamaged
	}
	return cipher.NewGCM(block)
}

// nonceAt ties a table or a page to its place in the index. No key serves two indexes.
func nonceAt(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}
