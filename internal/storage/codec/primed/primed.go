// Package primed compresses records one by one against a primer that they share: a sample of
// their text, and Huffman codes that were fitted to it. So nothing is built for a record, which is
// what zstd spends its time on, and each can be decoded alone. journal/primed-staging.md has the numbers.
//
// A record is cut into sequences: some literal bytes, and then a match, which repeats bytes of the
// sample or earlier ones of the record. Its stored form is a stream of bits, the lowest first:
//
//	the number of all literals    as many bits as the record's length has
//	the literals                  a code each
//	each sequence:
//	  the number of its literals  a number. If the record is then complete, it ends here
//	  the match's length          a number, less leastMatch
//	  the match's place           two codes, for the high and the low byte. From MostSampleBytes on it is a distance in the record
//
// A number is a code. That for 255 says that the number follows in numberBits.
// The record's length is not stored: whoever decodes must know it.
package primed

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

const (
	// MostSampleBytes bounds a primer's text.
	MostSampleBytes = 16 << 10
	// MostRecordBytes bounds a record.
	MostRecordBytes = 64 << 10
	// MostPrimerBytes bounds what Primer.Bytes returns.
	MostPrimerBytes = codeBytes + MostSampleBytes

	leastMatch      = 5
	longestDistance = 1<<16 - 1 - MostSampleBytes
	escape          = 255
	numberBits      = 17
	longestCode     = 11

	// slack behind a buffer lets whole words be read and copied.
	slack = 64
)

// Each kind of symbol has its own codes.
const (
	literals = iota
	counts
	lengths
	highPlaces
	lowPlaces
	alphabets

	// codeBytes has four bits for the length of each code.
	codeBytes = alphabets * 256 / 2
)

// ErrMalformed is the error of Load.
var ErrMalformed = errors.New("the bytes are no primer")

// Primer decodes records. It never changes, so any number of goroutines can use it.
type Primer struct {
	sample      [MostSampleBytes + slack]byte
	sampleBytes int
	codeLengths [alphabets][256]uint8
	// symbols has, for the next bits of a stream, the symbol in the high byte and the length of its code in the low one.
	symbols [alphabets][1 << longestCode]uint16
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

// buffer can be indexed by any uint16, which spares the checks of bounds.
type buffer [MostRecordBytes + slack]byte

func (b *buffer) word(at int) uint64 { return binary.LittleEndian.Uint64(b[uint16(at):]) }

func (p *Primer) word(at int) uint64 {
	return binary.LittleEndian.Uint64(p.sample[at&(MostSampleBytes-1):])
}

// Scratch is the memory for one call at a time. What earlier calls have left in it decides nothing.
type Scratch struct {
	record, literals, stream buffer
	sequences                []sequence
	// recent has the last position in the record for each hash.
	recent [1 << mostRecentBits]uint16
}

// totalBits is how many bits the number of a record's literals has.
func totalBits(recordBytes int) uint { return uint(bits.Len(uint(recordBytes))) }
