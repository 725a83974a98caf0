package catalog

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A row reaches a disk about nine times: in three logs, their marks and the witnesses. So from protocol.ShortRows on,
// it leaves out each number that the row before foretells:
//
//	uvarint           a bit for each place of a rowForm that differs from the last, and newWishes
//	varints           those differences
//	uvarint           how many bytes of the name stay
//	uvarint, bytes    the rest of the name
//	8 and 4 bytes     the fingerprint and the chunk's checksum, little-endian
//	8 bytes each      the other fingerprints
//	bytes             the chunk's MACs

// rowForm has a change's numbers, combined so that most stay the same: all its times move with the request's arrival.
// The sums may overflow, which setForm undoes.
type rowForm [formPlaces]int64

// The first seven places are those that change often, so their bits fit one byte.
const (
	formBegan = iota
	formAwaited
	formDeadline
	formOffset
	formLength
	formPlainLength
	formAttempt
	formAwaitedAt
	formBeganAt
	formAge
	formHeardAt
	formCountedFrom
	formEnd
	formMacBytes
	formOtherFingerprints
	formPlaces

	// newWishes says that the next of Appends.wishes holds from this row on.
	newWishes = 1 << formPlaces
)

// form needs a change that fits a row, with one block at most.
func (c *Change) form() rowForm {
	t, chunk := c.Timing, c.Chunks[0].Chunk
	return rowForm{
		formBegan: t.Began, formAwaited: t.Awaited - t.Began, formDeadline: c.Deadline - c.AwaitedAt,
		formOffset: chunk.Offset, formLength: chunk.Length, formPlainLength: plainLengthOf(chunk),
		formAttempt:   int64(bits.RotateLeft64(c.Attempt, 32)), // The appends of a batch are numbered in the upper half.
		formAwaitedAt: c.AwaitedAt - t.Awaited, formBeganAt: c.BeganAt - t.Began, formAge: c.Age + t.Began,
		formHeardAt: c.HeardAt, formCountedFrom: t.CountedFrom, formEnd: c.Chunks[0].End - chunk.Offset - chunk.Length,
		formMacBytes: int64(len(chunk.Macs)), formOtherFingerprints: int64(len(c.OtherFingerprints)),
	}
}

// setForm leaves out the lengths of the change's lists, and its compression.
func (c *Change) setForm(f *rowForm) {
	t, chunk := c.Timing, c.Chunks[0].Chunk
	t.Began, t.Awaited, t.CountedFrom = f[formBegan], f[formAwaited]+f[formBegan], f[formCountedFrom]
	c.AwaitedAt, c.BeganAt, c.Age, c.HeardAt = f[formAwaitedAt]+t.Awaited, f[formBeganAt]+t.Began, f[formAge]-t.Began, f[formHeardAt]
	c.Deadline, c.Attempt = f[formDeadline]+c.AwaitedAt, bits.RotateLeft64(uint64(f[formAttempt]), 32)
	chunk.Offset, chunk.Length = f[formOffset], f[formLength]
	c.Chunks[0].End = f[formEnd] + chunk.Offset + chunk.Length
}

// foretellNext expects the next chunk to follow this one in its slab.
func (f *rowForm) foretellNext() { f[formOffset] += f[formLength] + f[formEnd] }

// wishesAlike reports whether two changes have the same Wishes.
func (c *Change) wishesAlike(o *Change) bool {
	return c.Terms == o.Terms && c.Beginning == o.Beginning && c.Conditions.EqualVT(o.Conditions) && c.Expiry.EqualVT(o.Expiry) &&
		slices.EqualFunc(c.Fields, o.Fields, (*entry.Field).EqualVT)
}

func (c *Change) wishes() *Wishes {
	return &Wishes{Terms: c.Terms, Beginning: c.Beginning, Conditions: c.Conditions, Expiry: c.Expiry, Fields: c.Fields}
}

func (c *Change) setWishes(w *Wishes) {
	c.Terms, c.Beginning, c.Conditions, c.Expiry, c.Fields = w.Terms, w.Beginning, w.Conditions, w.Expiry, w.Fields
}

// appendShortRow takes zero or newWishes as the mask.
func appendShortRow(row []byte, last, c *Change, mask uint64) []byte {
	expected, form := last.form(), c.form()
	expected.foretellNext()
	for i := range form {
		if form[i] -= expected[i]; form[i] != 0 {
			mask |= 1 << i
		}
	}
	row = binary.AppendUvarint(row, mask)
	for _, difference := range form {
		if difference != 0 {
			row = binary.AppendVarint(row, difference)
		}
	}
	chunk := c.Chunks[0].Chunk
	row = appendName(row, last.Target.Name, c.Target.Name)
	row = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(row, c.Fingerprint), chunk.Checksum)
	for _, other := range c.OtherFingerprints {
		row = binary.LittleEndian.AppendUint64(row, other)
	}
	return append(row, chunk.Macs...)
}

// readShort is readInto for a short row.
func (r *rowReader) readShort(c *Change) bool {
	f, mask := &r.form, r.uvarint()
	f.foretellNext()
	for differing := mask & (newWishes - 1); differing != 0; differing &= differing - 1 {
		f[bits.TrailingZeros64(differing)] += r.varint()
	}
	r.readName(c.Target)
	fixed, others := r.bytes(fixedRowBytes), r.bytes(8*min(uint64(f[formOtherFingerprints]), math.MaxUint32))
	macs := r.bytes(uint64(f[formMacBytes]))
	if r.malformed || mask >= 2*newWishes || mask >= newWishes && len(r.wishes) == 0 {
		return false
	}
	if mask >= newWishes {
		c.setWishes(r.wishes[0])
		r.wishes = r.wishes[1:]
	}
	c.setForm(f)
	chunk := c.Chunks[0].Chunk
	c.Fingerprint, chunk.Checksum = binary.LittleEndian.Uint64(fixed), binary.LittleEndian.Uint32(fixed[8:])
	for c.OtherFingerprints = c.OtherFingerprints[:0]; len(others) > 0; others = others[8:] {
		c.OtherFingerprints = append(c.OtherFingerprints, binary.LittleEndian.Uint64(others))
	}
	chunk.Macs, chunk.Compression = append(chunk.Macs[:0], macs...), r.compressionOf(uint64(f[formPlainLength]), chunk.Length)
	return !r.malformed
}
