package catalog

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/protocol"
)

// Encoded is a Batch as it goes into a shard's log. Two, laid end to end, are one.
type Encoded struct {
	Bytes []byte
	// Commands counts each row as one, and Rows counts only those.
	Commands, Rows int
	// Dated is set if some command needs the time.
	Dated bool
}

// Encoder makes a Batch of commands as they come, in which neighbouring appends become the rows of one (rows.go).
// It can be used again, and then allocates only what it returns.
type Encoder struct {
	// Version is the cluster's.
	Version uint32

	batch Encoded
	// last is the previous command's change, if a row could follow it.
	last *Change
	// head has the fields of the rows' command that are encoded already: its first change, and any wishes.
	head []byte
	rows Appends
}

// The numbers of Appends.first and Appends.wishes.
const firstField, wishesField protowire.Number = 1, 1241

// Add encodes a command, which must stay as it is until the next call of Add or Take has returned.
func (e *Encoder) Add(command *Command) {
	e.batch.Commands++
	e.batch.Dated = e.batch.Dated || command.NeedsTime()
	change := command.GetChange()
	switch {
	case !change.fitsRow() || !hasOneBlockAtMost(change.Chunks[0].Chunk):
		e.endRows()
		e.batch.Bytes = appendMessage(e.batch.Bytes, commandsField, command)
		return
	case e.last != nil && e.last.differsByRow(change) && e.addRow(change):
		e.rows.Keys = append(e.rows.Keys, change.Key...)
		e.batch.Rows++
	default:
		e.endRows()
		e.head = appendMessage(e.head[:0], firstField, change)
	}
	e.last = change
}

// addRow reports whether the cluster's version has a row for the change.
func (e *Encoder) addRow(c *Change) bool {
	alike, mask := e.last.wishesAlike(c), uint64(0)
	if e.Version < protocol.ShortRows {
		if alike = alike && slices.Equal(e.last.OtherFingerprints, c.OtherFingerprints); alike {
			e.rows.Rows, e.rows.HasPlainLengths = appendRow(e.rows.Rows, e.last, c), true
		}
		return alike
	}
	if !alike {
		e.head, mask = appendMessage(e.head, wishesField, c.wishes()), newWishes
	}
	e.rows.Rows, e.rows.Short = appendShortRow(e.rows.Rows, e.last, c, mask), true
	return true
}

// endRows relies on Command.change and Appends.first having one number.
func (e *Encoder) endRows() {
	const _ = uint(changeField-firstField) + uint(firstField-changeField)
	if e.last == nil {
		return
	}
	encoded := protowire.AppendTag(e.batch.Bytes, commandsField, protowire.BytesType)
	if len(e.rows.Keys) == 0 {
		encoded = protowire.AppendBytes(encoded, e.head)
	} else {
		restBytes := e.rows.SizeVT()
		length := len(e.head) + restBytes
		encoded = protowire.AppendVarint(encoded, uint64(protowire.SizeTag(appendsField)+protowire.SizeBytes(length)))
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, appendsField, protowire.BytesType), uint64(length))
		encoded = slices.Grow(append(encoded, e.head...), restBytes)[:len(encoded)+length]
		mustEncode(e.rows.MarshalToSizedBufferVT(encoded[len(encoded)-restBytes:]))
	}
	e.batch.Bytes, e.last = encoded, nil
	e.rows = Appends{Keys: e.rows.Keys[:0], Rows: e.rows.Rows[:0]}
}

// Take returns the commands that were added since its last call.
func (e *Encoder) Take() Encoded {
	e.endRows()
	taken := e.batch
	taken.Bytes, e.batch = slices.Clone(taken.Bytes), Encoded{Bytes: taken.Bytes[:0]}
	return taken
}

// Encode returns some commands as a Batch. The version is the cluster's.
func Encode(version uint32, commands ...*Command) Encoded {
	e := Encoder{Version: version}
	for _, command := range commands {
		e.Add(command)
	}
	e.endRows()
	return e.batch
}

func appendMessage(encoded []byte, field protowire.Number, message encodable) []byte {
	encoded, room := appendSized(protowire.AppendTag(encoded, field, protowire.BytesType), message.SizeVT())
	mustEncode(message.MarshalToSizedBufferVT(room))
	return encoded
}
