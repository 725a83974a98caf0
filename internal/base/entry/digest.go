package entry

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
)

// Input is one of the things that a repack consumes.
type Input int

// The inputs of a digest.
const (
	InputFile Input = iota
	InputCreated
	InputSize
	InputExpiry
	InputHorizon
	InputLinks
	InputTier
	InputExtents
	inputCount
)

func (i Input) String() string {
	return [...]string{"file", "created", "size", "expiry", "horizon", "links", "tier", "extents"}[i]
}

const hashBytes = 16

// Digest covers everything that a repack of one range consumed. It is one hash
// for each input, so that a refusal can say which one changed.
type Digest []byte

// Changed returns the first input in which two digests differ.
func (d Digest) Changed(other Digest) (input Input, changed bool) {
	if len(d) != len(other) {
		return InputFile, true
	}
	for i := 0; i < len(d); i += hashBytes {
		if !bytes.Equal(d[i:i+hashBytes], other[i:i+hashBytes]) {
			return Input(i / hashBytes), true
		}
	}
	return 0, false
}

// Differs reports whether one input is not the same in two digests of equal length.
func (d Digest) Differs(other Digest, input Input) bool {
	return !bytes.Equal(d[input*hashBytes:][:hashBytes], other[input*hashBytes:][:hashBytes])
}

// WithSettingsOf returns a digest that has another's expiry, horizon, links and tier.
func (d Digest) WithSettingsOf(other Digest) Digest {
	const from, to = InputExpiry * hashBytes, InputExtents * hashBytes
	if len(d) != len(other) {
		return d
	}
	return slices.Concat(d[:from], other[from:to], d[to:])
}

// DigestOf digests the range of a file that ends at end and has these extents.
func DigestOf(e *Entry, end int64, extents []*Extent) Digest {
	digester := NewDigester()
	digester.Add(extents)
	return digester.Sum(e, end)
}

// Digester digests a range whose extents come in pages.
type Digester struct {
	extents hash.Hash
	scratch []byte
}

// NewDigester returns a Digester that has seen no extent.
func NewDigester() *Digester { return &Digester{extents: sha256.New()} }

// Add takes the range's next extents.
func (d *Digester) Add(extents []*Extent) {
	for _, x := range extents {
		c := x.Chunk
		d.scratch = numbers(d.scratch[:0], x.Offset, x.Length, x.Skip, x.WrittenAt,
			int64(c.Slab), c.Offset, c.Length, int64(c.Checksum))
		d.extents.Write(d.scratch)
	}
}

// Sum completes the digest. What lies past end is left out on purpose: an
// append there changes neither the size up to end, nor any write time before it.
func (d *Digester) Sum(e *Entry, end int64) Digest {
	var links []byte
	for _, link := range e.Links {
		links = numbers(links, int64(link.Generation))
	}
	expiry := numbers(nil, e.Expiry.GetAt(), e.Expiry.GetTtl(), int64(e.Expiry.GetAnchor()))
	if least := e.Expiry.GetLeastLife(); least != 0 { // Logs have swaps from before there was this setting.
		expiry = numbers(expiry, least)
	}
	inputs := [inputCount][]byte{
		InputFile:    numbers(nil, int64(e.Id)),
		InputCreated: numbers(nil, e.CreatedAt),
		InputSize:    numbers(nil, min(e.Size, end)),
		InputExpiry:  expiry,
		InputHorizon: numbers(nil, e.Horizon),
		InputLinks:   links,
		InputTier:    numbers(nil, int64(e.Tier)),
		InputExtents: d.extents.Sum(nil),
	}
	digest := make(Digest, 0, len(inputs)*hashBytes)
	for _, input := range inputs {
		sum := sha256.Sum256(input)
		digest = append(digest, sum[:hashBytes]...)
	}
	return digest
}

func numbers(to []byte, values ...int64) []byte {
	for _, value := range values {
		to = binary.LittleEndian.AppendUint64(to, uint64(value))
	}
	return to
}
