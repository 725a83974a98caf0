package protocol

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field is one field of an encoded message.
type Field struct {
	Number protowire.Number
	// Value is that of a number. Bytes are those of a string, a message or a packed list.
	Value uint64
	Bytes []byte

	wireType protowire.Type
}

// Fields goes through a message that has passed its Schema's check. It serves those who
// need a field or two, and should not pay for decoding all the others.
func Fields(encoded []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for rest := encoded; len(rest) > 0; {
			f, size := cutField(rest)
			if size < 0 || !yield(f) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Find returns a field of such a message, or the zero Field if it is absent.
func Find(encoded []byte, number protowire.Number) Field {
	for f := range Fields(encoded) {
		if f.Number == number {
			return f
		}
	}
	return Field{}
}

// cutField returns a message's first field and its size, which is negative if it is malformed.
func cutField(encoded []byte) (f Field, size int) {
	var tagSize int
	if f.Number, f.wireType, tagSize = protowire.ConsumeTag(encoded); tagSize < 0 {
		return f, -1
	}
	if f.wireType == protowire.BytesType {
		f.Bytes, size = protowire.ConsumeBytes(encoded[tagSize:])
	} else {
		f.Value, size = cutNumber(f.wireType, encoded[tagSize:])
	}
	if size < 0 {
		return f, -1
	}
	return f, tagSize + size
}

func cutNumber(wireType protowire.Type, encoded []byte) (value uint64, size int) {
	switch wireType {
	case protowire.VarintType:
		return protowire.ConsumeVarint(encoded)
	case protowire.Fixed64Type:
		return protowire.ConsumeFixed64(encoded)
	case protowire.Fixed32Type:
		short, size := protowire.ConsumeFixed32(encoded)
		return uint64(short), size
	default:
		return 0, -1
	}
}
