// Package primed compresses records one by one against a primer that they share: a sample of
// their text, and Huffman codes that were fitted to it. So nothing is built for a record, which is
// what zstd spends its time on, and each can be decoded alone. journal/primed-staging.md has the numbers.
//
// A record is cut into sequences: some literal bytes, and then a match, which repeats bytes of the sample or
// earlier ones of the record. The literals that follow the last match belong to none. A sequence is four symbols:
//
//	the number of its literals
//	the length of its match, which may be zero
//	the high and the low byte of the match's place: in the sample, or from MostSampleBytes on a distance in the record
//
// Symbols are coded in rows of four, each column in a stream of bits of its own, so that a CPU decodes four at once.
// The rows of the sequences come first, and then those of the literals. Zeros fill the last. A stored record is:
//
//	uvarints   the numbers of the two kinds of rows, and the lengths of all streams but the last
//	streams    the lowest bit first, each up to a whole byte
//
// The record's length is not stored: whoever decodes must know it.
package primed

import (
	"encoding/binary"
	"errors"
	"slices"
)

const (
	// MostSampleBytes bounds a primer's text.
	MostSampleBytes = 16 << 10
	// MostRecordBytes bounds a record.
	MostRecordBytes = 64 << 10
	// MostPrimerBytes bounds what Primer.Bytes returns.
	MostPrimerBytes = codeBytes + MostSampleBytes

	longestDistance = 1<<16 - 1 - MostSampleBytes
	longestRun      = 255
	longestCode     = 11
	columns         = 4

	// slack behind a buffer lets whole words be read and copied.
	slack = 64
)

// Each kind of symbol has its own codes.
const (
	counts = iota
	lengths
	highPlaces
	lowPlaces
	literals
	alphabets

	// codeBytes has four bits for the length of each code.
	codeBytes = alphabets * 256 / 2
)

// ErrMalformed is the error of Load.
var ErrMalformed = errors.New("the bytes are no primer")

// Primer decodes records. It never changes, so any number of goroutines can use it.
type Primer struct {
	sample      [MostSampleBytes]byte
	sampleBytes int
	codeLengths [alphabets][256]uint8
	symbols     [alphabets]symbolTable
}

// Bytes returns the stored form: the length of each code, and then the sample.
func (p *Primer) Bytes() []byte {
	stored := make([]byte, 0, codeBytes+p.sampleBytes)
	for a := range p.codeLengths {
		for pair := range slices.Chunk(p.codeLengths[a][:], 2) {
			stored = append(stored, pair[0]|pair[1]<<4)
		}
	}
	return append(stored, p.sample[:p.sampleBytes]...)
}

// Load takes what Bytes has returned.
func Load(stored []byte) (*Primer, error) {
	if len(stored) < codeBytes || len(stored) > MostPrimerBytes {
		return nil, ErrMalformed
	}
	p := new(Primer)
	p.sampleBytes = copy(p.sample[:], stored[codeBytes:])
	for a := range p.codeLengths {
		for i, pair := range stored[a*128:][:128] {
			p.codeLengths[a][2*i], p.codeLengths[a][2*i+1] = pair&15, pair>>4
		}
		if !isComplete(&p.codeLengths[a]) {
			return nil, ErrMalformed
		}
	}
	p.fillSymbols()
	return p, nil
}

func (p *Primer) fillSymbols() {
	for a := range p.codeLengths {
		for symbol, code := range codesOf(&p.codeLengths[a]) {
			for next := code.bits(); next < 1<<longestCode; next += 1 << code.length() {
				p.symbols[a][next] = uint16(symbol)<<8 | uint16(code.length())
			}
		}
	}
}

// buffer is indexed through a mask, which spares the checks of bounds. Only a part of it is ever touched.
type buffer [bufferMask + 1 + slack]byte

const bufferMask = 1<<17 - 1

func (b *buffer) word(at int) uint64 { return binary.LittleEndian.Uint64(b.from(at)[:]) }

func (b *buffer) from(at int) *[slack]byte { return (*[slack]byte)(b[at&bufferMask:][:slack]) }

// copy16 compiles to two instructions. A longer array would call memmove, as the two may overlap.
func copy16(to, from *[slack]byte, at int) { *(*[16]byte)(to[at:]) = *(*[16]byte)(from[at:]) }

// Scratch is the memory for one call at a time. What earlier calls have left in it decides nothing.
type Scratch struct {
	// window has the sample of primer, and from MostSampleBytes on the record.
	window buffer
	primer *Primer
	// sequences and literals have rows.
	sequences, literals, stream buffer
	// recent has the last position in the record for each hash.
	recent [1 << mostRecentBits]uint16
}

func (s *Scratch) use(p *Primer) {
	if s.primer != p {
		stale := 0
		if s.primer != nil {
			stale = s.primer.sampleBytes
		}
		copy(s.window[:], p.sample[:max(stale, p.sampleBytes)])
		s.primer = p
	}
}
