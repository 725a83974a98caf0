package catalog

import (
	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// Decoder decodes the entries of a shard's log. Nearly all commands are appends, and the memory
// of an append serves again for a later one: Apply keeps no part of it that the decoder reuses.
type Decoder struct {
	batch Batch
	// slots[:used] hold the changes in batch.
	slots []*changeSlot
	used  int
	names rowNames
}

// These keep one huge log entry from pinning its memory.
const keptSlots, keptRowsBytes = 256, 8 << 10

// changeSlot is the memory of one Change.
type changeSlot struct {
	command Command
	kind    Command_Change
	change  Change
	target  Target
	timing  Timing
	// These are used if the change is the first of some rows.
	rowsKind Command_Appends
	rows     Appends
}

// changeField is the number of Command.change.
const changeField protowire.Number = 1

// Decode takes a Batch that has passed its schema's check. The result is valid until the next call.
func (d *Decoder) Decode(encoded []byte) (*Batch, error) {
	d.recycle()
	var whole []byte
	for field := range protocol.Fields(encoded) {
		if head, _ := cutHead(field.Bytes); head != nil {
			whole = head
		}
		command, err := d.decodeCommand(field.Bytes, whole)
		if err != nil {
			return nil, err
		}
		d.batch.Commands = append(d.batch.Commands, command)
	}
	return &d.batch, nil
}

// decodeCommand takes the last whole head, in case the command has a short one.
func (d *Decoder) decodeCommand(encoded, whole []byte) (command *Command, _ error) {
	switch number, _, _ := protowire.ConsumeTag(encoded); number {
	case shortHeadField:
		return d.decodeShortHead(protocol.Find(encoded, shortHeadField).Bytes, whole)
	case changeField:
		command = &d.emptySlot().command
	case appendsField:
		slot := d.emptySlot()
		slot.asRows()
		command = &slot.command
	default:
		command = &Command{}
	}
	return command, command.UnmarshalVT(encoded)
}

// asRows makes an empty slot's change the first of some rows.
func (slot *changeSlot) asRows() *Appends {
	slot.rows = Appends{First: &slot.change, Keys: slot.rows.Keys[:0], Rows: slot.rows.Rows[:0]}
	slot.rowsKind.Appends, slot.command.Kind = &slot.rows, &slot.rowsKind
	slot.timing, slot.change.Timing = Timing{}, &slot.timing
	return &slot.rows
}

func (d *Decoder) recycle() {
	for i, slot := range d.slots[:d.used] {
		if slot.change.Verb != Verb_VERB_APPEND || cap(slot.rows.Rows) > keptRowsBytes {
			d.slots[i] = &changeSlot{}
		}
	}
	clear(d.batch.Commands)
	d.batch.Commands, d.used = d.batch.Commands[:0], 0
	if len(d.slots) > keptSlots {
		d.slots, d.batch.Commands = nil, nil
	}
}

func (d *Decoder) emptySlot() *changeSlot {
	if d.used == len(d.slots) {
		d.slots = append(d.slots, &changeSlot{})
	}
	slot := d.slots[d.used]
	d.used++
	slot.empty()
	return slot
}

func (slot *changeSlot) empty() {
	c := &slot.change
	for _, chunk := range c.Chunks {
		if inner := chunk.Chunk; inner != nil {
			*inner = entry.Chunk{Macs: inner.Macs[:0]}
			*chunk = NewChunk{Chunk: inner}
		} else {
			*chunk = NewChunk{}
		}
	}
	slot.target = Target{}
	*c = Change{Target: &slot.target, Key: c.Key[:0], Chunks: c.Chunks[:0]}
	slot.kind.Change, slot.command.Kind = c, &slot.kind
}
