package catalog

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// The appends that a gateway sends together differ in little but their names, keys, times and places in a slab.
// So the first is sent whole, and each further one as a row, which says how it differs from the one before:
//
//	uvarint           how many bytes of the name stay
//	uvarint, bytes    the rest of the name
//	uvarint, bytes    the chunk's MACs
//	8 and 4 bytes     the fingerprint and the chunk's checksum, little-endian
//	varints           by how much the attempt has grown, and then each of rowNumbers
//	uvarint           only with HasPlainLengths: that of a chunk which is compressed as one block, or zero
//
// A cluster that has reached protocol.ShortRows sends those of shortrows.go instead.
// Rows are only an encoding. A shard turns each into a Change again, and applies that like any other.

// mostStayingBytes keeps a name from growing with each row, which would make a short command cost gigabytes.
const mostStayingBytes = 1024

// fixedRowBytes are those of the fingerprint and the checksum.
const fixedRowBytes = 8 + 4

// rowNumbers returns the numbers that a row has as differences. The change must fit a row.
func (c *Change) rowNumbers() [11]*int64 {
	t, placed := c.Timing, c.Chunks[0]
	return [...]*int64{
		&c.Deadline, &c.BeganAt, &c.AwaitedAt, &c.HeardAt, &c.Age, &t.Began, &t.Awaited, &t.CountedFrom,
		&placed.Chunk.Offset, &placed.Chunk.Length, &placed.End,
	}
}

func (c *Change) fitsRow() bool {
	return c != nil && c.Verb == Verb_VERB_APPEND && len(c.Key) == KeyBytes && c.Target != nil && c.Timing != nil &&
		len(c.Chunks) == 1 && c.Chunks[0].GetChunk().GetLength() > 0
}

// hasOneBlockAtMost reports whether a chunk's two lengths say all about its compression.
func hasOneBlockAtMost(chunk *entry.Chunk) bool {
	blocks := chunk.Compression
	return blocks == nil || len(blocks.PlainEnds) == 1 && blocks.Describes(chunk.Length)
}

// differsByRow reports whether two changes agree in all that a short row leaves out. A test fails until a new field is listed here.
func (c *Change) differsByRow(o *Change) bool {
	return c.Offset == o.Offset && c.Writer == o.Writer && c.Tier == o.Tier && c.Destination == o.Destination && c.Imports == o.Imports &&
		c.Confined == o.Confined && c.MayLeaveTrash == o.MayLeaveTrash && c.MayBeMissing == o.MayBeMissing && c.Decoded == o.Decoded && c.SizedEtag == o.SizedEtag &&
		c.Patience == o.Patience && c.CheckedFor == o.CheckedFor && c.OwnExpiry == o.OwnExpiry && c.FollowsRules == o.FollowsRules && c.RulesCheck == o.RulesCheck &&
		c.Reader == o.Reader && c.Ingested == o.Ingested && c.RulesBelow == o.RulesBelow && c.Past.EqualVT(o.Past) && c.Times.EqualVT(o.Times) && c.FinalGap == o.FinalGap &&
		c.Attributes.EqualVT(o.Attributes) && slices.Equal(c.Md5, o.Md5) && c.AuditedSince == o.AuditedSince && c.MayTouchTrail == o.MayTouchTrail &&
		c.Target.differsByRow(o.Target) && c.Timing.differsByRow(o.Timing) && c.Chunks[0].differsByRow(o.Chunks[0])
}

func (t *Target) differsByRow(o *Target) bool {
	return t.Retired == o.Retired && t.CheckedRevision == o.CheckedRevision && t.Origin == o.Origin && t.Roster == o.Roster &&
		t.Rules == o.Rules && t.Pointer.EqualVT(o.Pointer) && t.Writes.EqualVT(o.Writes) && t.Served.EqualVT(o.Served)
}

func (t *Timing) differsByRow(o *Timing) bool {
	return t.Process == o.Process && t.Barrier == o.Barrier && t.Yields == o.Yields && t.CameBy == o.CameBy && t.CameByAt == o.CameByAt
}

func (c *NewChunk) differsByRow(o *NewChunk) bool {
	a, b := c.Chunk, o.Chunk
	return c.Serial == o.Serial && slices.Equal(c.ExcludedShards, o.ExcludedShards) && a.Slab == b.Slab && a.Staged == b.Staged &&
		a.Code == b.Code && a.Compressible == b.Compressible && a.Cold == b.Cold && a.AllEmptiedAt == b.AllEmptiedAt &&
		a.Times.EqualVT(b.Times) && a.Lines.EqualVT(b.Lines)
}

// plainLengthOf is zero for a chunk that is not compressed.
func plainLengthOf(chunk *entry.Chunk) int64 {
	if ends := chunk.Compression.GetPlainEnds(); len(ends) > 0 {
		return int64(ends[0])
	}
	return 0
}

func appendName(row []byte, last, name string) []byte {
	stay := 0
	for stay < min(len(name), len(last), mostStayingBytes) && name[stay] == last[stay] {
		stay++
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(row, uint64(stay)), uint64(len(name)-stay)), name[stay:]...)
}

func appendRow(row []byte, last, c *Change) []byte {
	chunk := c.Chunks[0].Chunk
	row = appendName(row, last.Target.Name, c.Target.Name)
	row = append(binary.AppendUvarint(row, uint64(len(chunk.Macs))), chunk.Macs...)
	row = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(row, c.Fingerprint), chunk.Checksum)
	row = binary.AppendVarint(row, int64(c.Attempt-last.Attempt))
	before := last.rowNumbers()
	for i, number := range c.rowNumbers() {
		row = binary.AppendVarint(row, *number-*before[i])
	}
	return binary.AppendUvarint(row, uint64(plainLengthOf(chunk)))
}

// changes yields one change for each result, and nil from a malformed row on. It uses First up, by making it into each in turn.
func (a *Appends) changes() iter.Seq[*Change] { return a.changesNamed(&rowNames{}) }

// rowNames puts the names of rows together. Those that the table knows, unless it is nil, take no new memory.
type rowNames struct {
	table  *hot.Table
	buffer []byte
}

func (n *rowNames) join(beginning string, ending []byte) string {
	n.buffer = append(append(n.buffer[:0], beginning...), ending...)
	if name, known := n.table.Intern(n.buffer); known {
		return name
	}
	return string(n.buffer)
}

func (a *Appends) changesNamed(names *rowNames) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		c, rows := a.GetFirst(), rowReader{rest: a.GetRows(), short: a.GetShort(), wishes: a.GetWishes(), names: names}
		if a.GetHasPlainLengths() || rows.short {
			rows.blocks = &entry.Compression{PlainEnds: []uint32{0}, StoredEnds: []uint32{0}}
		}
		if !c.fitsRow() {
			c = nil
		} else if rows.short {
			rows.form = c.form()
		}
		for keys := a.GetKeys(); yield(c) && len(keys) >= KeyBytes; keys = keys[KeyBytes:] {
			if c != nil && rows.readInto(c) {
				copy(c.Key, keys)
			} else {
				c = nil
			}
		}
	}
}

type rowReader struct {
	rest      []byte
	malformed bool
	names     *rowNames
	// blocks serves each compressed chunk in turn, if the rows have plain lengths.
	blocks *entry.Compression
	// Short rows have the last one's form, and the wishes that are still to come.
	short  bool
	form   rowForm
	wishes []*Wishes
}

// readInto turns a change into that of the next row, and reports whether the row was sound.
func (r *rowReader) readInto(c *Change) bool {
	if r.short {
		return r.readShort(c)
	}
	r.readName(c.Target)
	macs, fixed := r.bytes(r.uvarint()), r.bytes(fixedRowBytes)
	if r.malformed {
		return false
	}
	chunk := c.Chunks[0].Chunk
	chunk.Macs = append(chunk.Macs[:0], macs...)
	c.Fingerprint, chunk.Checksum = binary.LittleEndian.Uint64(fixed), binary.LittleEndian.Uint32(fixed[8:])
	c.Attempt += uint64(r.varint())
	for _, number := range c.rowNumbers() {
		*number += r.varint()
	}
	if r.blocks != nil {
		chunk.Compression = r.compressionOf(r.uvarint(), chunk.Length)
	}
	return !r.malformed
}

func (r *rowReader) readName(t *Target) {
	stay, ending := r.uvarint(), r.bytes(r.uvarint())
	if r.malformed = r.malformed || stay > uint64(min(len(t.Name), mostStayingBytes)); !r.malformed {
		t.Name = r.names.join(t.Name[:stay], ending)
	}
}

// compressionOf leaves it to the shard to refuse blocks that do not fit their chunk, as it does for any change.
func (r *rowReader) compressionOf(plainLength uint64, storedLength int64) *entry.Compression {
	if r.malformed = r.malformed || plainLength > math.MaxUint32; plainLength == 0 {
		return nil
	}
	r.blocks.PlainEnds[0], r.blocks.StoredEnds[0] = uint32(plainLength), uint32(storedLength)
	return r.blocks
}

func (r *rowReader) uvarint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.malformed = true
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *rowReader) varint() int64 { return protowire.DecodeZigZag(r.uvarint()) }

func (r *rowReader) bytes(count uint64) (taken []byte) {
	if r.malformed = r.malformed || count > uint64(len(r.rest)); !r.malformed {
		taken, r.rest = r.rest[:count], r.rest[count:]
	}
	return taken
}
