package catalog

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A gateway has few appends for each shard and round, and the first of those, its head, is four times as long as a row.
// So from protocol.ShortHeads on, a leader that joins several gateways' commands writes a head as its difference from
// the last whole one:
//
//	16 bytes          the key
//	8 bytes each      the writer and the gateway's process, little-endian
//	varints           by how much the slab and its serial have grown
//	bytes             a short row
//
// This too is only an encoding. A Decoder returns the commands as the gateways have sent them.

// The numbers of Command.short_head, and of that message's fields.
const shortHeadField, headRowField, headAppendsField protowire.Number = 211, 1, 2

// cutHead takes an encoded Command. It returns its change, or its Appends' first and their other fields, which are then not nil.
// The head is nil for any other command, and for one that no Encoder would have written.
func cutHead(command []byte) (head, rest []byte) {
	number, content, after := cutMessage(command)
	switch {
	case len(after) > 0:
	case number == changeField:
		return content, nil
	case number == appendsField:
		if number, head, rest = cutMessage(content); number == firstField && protocol.Find(rest, firstField).Number == 0 {
			return head, rest
		}
	}
	return nil, nil
}

// cutMessage returns the number zero unless the first field has a length.
func cutMessage(encoded []byte) (number protowire.Number, content, rest []byte) {
	number, kind, tagBytes := protowire.ConsumeTag(encoded)
	if tagBytes < 0 || kind != protowire.BytesType {
		return 0, nil, nil
	}
	content, size := protowire.ConsumeBytes(encoded[tagBytes:])
	if size < 0 {
		return 0, nil, nil
	}
	return number, content, encoded[tagBytes+size:]
}

// sender is what the heads of two gateways differ in, beyond a row. The change must fit a row.
type sender struct{ writer, process, slab, serial uint64 }

func (c *Change) sender() sender {
	return sender{c.Writer, c.Timing.Process, c.Chunks[0].Chunk.Slab, c.Chunks[0].Serial}
}

func (c *Change) setSender(s sender) {
	c.Writer, c.Timing.Process, c.Chunks[0].Chunk.Slab, c.Chunks[0].Serial = s.writer, s.process, s.slab, s.serial
}

func (c *Change) fitsShortRow() bool { return c.fitsRow() && hasOneBlockAtMost(c.Chunks[0].Chunk) }

// appendHeadRow returns nil if the change differs from the whole one by more than a row can say.
func appendHeadRow(row []byte, whole, c *Change) []byte {
	if !whole.fitsShortRow() || !c.fitsShortRow() || !whole.wishesAlike(c) {
		return nil
	}
	before, own := whole.sender(), c.sender()
	c.setSender(before)
	alike := whole.differsByRow(c)
	if c.setSender(own); !alike {
		return nil
	}
	row = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(row, c.Key...), own.writer), own.process)
	row = binary.AppendVarint(binary.AppendVarint(row, int64(own.slab-before.slab)), int64(own.serial-before.serial))
	return appendShortRow(row, whole, c, 0)
}

// readHeadRow turns the whole change into that of a row, and reports whether the row was sound.
func (c *Change) readHeadRow(row []byte, names *rowNames) bool {
	r := rowReader{rest: row, short: true, names: names}
	key, ids := r.bytes(KeyBytes), r.bytes(8+8)
	if r.malformed || !c.fitsShortRow() {
		return false
	}
	if r.blocks = c.Chunks[0].Chunk.Compression; r.blocks == nil {
		r.blocks = &entry.Compression{PlainEnds: []uint32{0}, StoredEnds: []uint32{0}}
	}
	before := c.sender()
	copy(c.Key, key)
	c.setSender(sender{binary.LittleEndian.Uint64(ids), binary.LittleEndian.Uint64(ids[8:]), before.slab + uint64(r.varint()), before.serial + uint64(r.varint())})
	r.form = c.form()
	return r.readShort(c) && len(r.rest) == 0
}

// decodeShortHead takes an encoded ShortHead, and the last whole head before it.
func (d *Decoder) decodeShortHead(encoded, whole []byte) (*Command, error) {
	slot := d.emptySlot()
	rest := protocol.Find(encoded, headAppendsField)
	if rest.Number != 0 {
		if err := slot.asRows().UnmarshalVT(rest.Bytes); err != nil {
			return nil, err
		}
	}
	if slot.change.UnmarshalVT(whole) != nil || !slot.change.readHeadRow(protocol.Find(encoded, headRowField).Bytes, &d.names) {
		if slot.change.Reset(); rest.Number == 0 { // The shard refuses either, as it does a malformed row.
			slot.command.Kind = nil
		}
	}
	return &slot.command, nil
}

// joiner has the memory of one call of Join.
type joiner struct {
	whole, next *changeSlot
	row, joined []byte
}

var joiners = sync.Pool{New: func() any { return &joiner{whole: &changeSlot{}, next: &changeSlot{}} }}

// Join makes one encoded Batch of some that have passed their schema's check. The version is the cluster's.
func Join(version uint32, batches ...[]byte) []byte {
	if len(batches) == 1 {
		return batches[0]
	} else if version < protocol.ShortHeads {
		return slices.Concat(batches...)
	}
	j := joiners.Get().(*joiner)
	defer joiners.Put(j)
	j.whole.empty()
	j.joined = j.joined[:0]
	for _, batch := range batches {
		for command := range protocol.Fields(batch) {
			if head, rest := cutHead(command.Bytes); head == nil || !j.addShort(head, rest) {
				j.joined = protowire.AppendBytes(protowire.AppendTag(j.joined, commandsField, protowire.BytesType), command.Bytes)
			}
		}
	}
	return slices.Clone(j.joined)
}

// addShort reports false if the command must be added whole.
func (j *joiner) addShort(head, rest []byte) bool {
	if j.next.empty(); j.next.change.UnmarshalVT(head) != nil {
		j.next.empty() // No head follows it.
	}
	row := appendHeadRow(j.row[:0], &j.whole.change, &j.next.change)
	if row == nil {
		j.whole, j.next = j.next, j.whole
		return false
	}
	size := protowire.SizeTag(headRowField) + protowire.SizeBytes(len(row))
	if j.row = row; rest != nil {
		size += protowire.SizeTag(headAppendsField) + protowire.SizeBytes(len(rest))
	}
	joined := protowire.AppendTag(j.joined, commandsField, protowire.BytesType)
	joined = protowire.AppendVarint(joined, uint64(protowire.SizeTag(shortHeadField)+protowire.SizeBytes(size)))
	joined = protowire.AppendVarint(protowire.AppendTag(joined, shortHeadField, protowire.BytesType), uint64(size))
	if j.joined = protowire.AppendBytes(protowire.AppendTag(joined, headRowField, protowire.BytesType), row); rest != nil {
		j.joined = protowire.AppendBytes(protowire.AppendTag(j.joined, headAppendsField, protowire.BytesType), rest)
	}
	return true
}
