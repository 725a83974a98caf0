package codec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/codec/primed"
)

// A staged chunk of one block may be a primed record. Its primer is an earlier chunk of the same slab, which no extent names:
//
//	primedMark   1 byte, with which no zstd frame begins
//	offset       4 bytes, little-endian: where the primer begins in the slab
//	length       2 bytes: the primer's, as it is stored
//	hash         the first bytes of the SHA-256 of that
//	             what package primed has made of the record
//
// The record's MAC covers the hash, and so vouches for the primer. A primer is stored as one zstd frame.
const (
	primedMark = 0xff
	// PrimerHashBytes is the length of a PrimerHash.
	PrimerHashBytes = 12

	offsetAt, lengthAt, hashAt = 1, 5, 7
	primedHeaderBytes          = hashAt + PrimerHashBytes
)

// PrimerLife is how long after the first of its sample's records a primer may be used.
const PrimerLife = 20 * time.Second

// PrimerHash identifies a primer, in whichever slab it lies.
type PrimerHash [PrimerHashBytes]byte

// HashOfPrimer takes a primer as it is stored.
func HashOfPrimer(stored []byte) PrimerHash {
	sum := sha256.Sum256(stored)
	return PrimerHash(sum[:])
}

// PrimerPlace is where in its slab a record's primer lies.
type PrimerPlace struct {
	Offset, Length int64
	Hash           PrimerHash
}

// MayBePrimed reports whether it takes a look at a chunk's stored bytes to know that it needs no primer.
func MayBePrimed(chunk *entry.Chunk) bool {
	return chunk.Staged && len(chunk.Compression.GetPlainEnds()) == 1 && chunk.Length < chunk.PlainLength() && chunk.PlainLength() <= MostPrimedBytes
}

// PrimerOf takes a chunk and its stored bytes, and reports whether it needs a primer.
func PrimerOf(chunk *entry.Chunk, stored []byte) (PrimerPlace, bool) {
	if !MayBePrimed(chunk) || len(stored) < primedHeaderBytes || stored[0] != primedMark {
		return PrimerPlace{}, false
	}
	return PrimerPlace{
		Offset: int64(binary.LittleEndian.Uint32(stored[offsetAt:])), Length: int64(binary.LittleEndian.Uint16(stored[lengthAt:])), Hash: PrimerHash(stored[hashAt:]),
	}, true
}

// SetPrimerOffset completes a record for the slab that it is about to be written to.
func SetPrimerOffset(stored []byte, offset uint32) {
	binary.LittleEndian.PutUint32(stored[offsetAt:], offset)
}

// Primer decodes primed records. It never changes.
type Primer struct {
	Hash    PrimerHash
	Stored  []byte
	decoder *primed.Primer
}

// LoadPrimer keeps the stored bytes.
func LoadPrimer(stored []byte) (*Primer, error) {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	plain, err := d.zstd.DecodeAll(stored, d.room(primed.MostPrimerBytes))
	p := &Primer{Hash: HashOfPrimer(stored), Stored: stored}
	if err == nil {
		p.decoder, err = primed.Load(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: its primer: %w", ErrUndecodable, err)
	}
	return p, nil
}

// PackedBytes is about the most that a record takes once Encode has had it alone. That has to spell out what the primer had.
func (p *Primer) PackedBytes(plainBytes, storedBytes int) int {
	if plainBytes < hot.leastChunkBytes {
		return plainBytes
	}
	return min(plainBytes, storedBytes+len(p.Stored))
}

var scratches = sync.Pool{New: func() any { return new(primed.Scratch) }}

// Decode lends the plain bytes of a record, whose PrimerOf is this one, to use.
func (p *Primer) Decode(block entry.Block, stored []byte, use func(plain []byte)) error {
	scratch := scratches.Get().(*primed.Scratch)
	defer scratches.Put(scratch)
	plain := p.decoder.Decode(stored[primedHeaderBytes:], int(block.Length()), scratch)
	if plain == nil {
		return fmt.Errorf("%w with its primer", ErrUndecodable)
	}
	use(plain)
	return nil
}
