package protocol

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field is one field of an encoded message.
type Field struct {
	Number protowire.Number
	// Value is that of a number. Bytes are those of a string, a message or a packed list.
	Value uint64
	Bytes []byte
}

// Fields goes through a message that has passed its Schema's check. It serves those who
// need a field or two, and should not pay for decoding all the others.
func Fields(encoded []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for rest := encoded; len(rest) > 0; {
			tag, afterTag := cutVarint(rest)
			value, bytes, after := cutValue(protowire.Type(tag&7), afterTag)
			if rest = after; after == nil || !yield(Field{protowire.Number(tag >> 3), value, bytes}) {
				return
			}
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

// cutVarint and cutValue split a value off what follows it. That is nil if the value is
// malformed, and otherwise not, even if it is empty.
func cutVarint(encoded []byte) (value uint64, rest []byte) {
	if len(encoded) > 0 && encoded[0] < 0x80 {
		return uint64(encoded[0]), encoded[1:]
	}
	value, size := protowire.ConsumeVarint(encoded)
	if size < 0 {
		return 0, nil
	}
	return value, encoded[size:]
}

func cutValue(wireType protowire.Type, encoded []byte) (value uint64, bytes, rest []byte) {
	switch {
	case wireType == protowire.VarintType:
		value, rest = cutVarint(encoded)
	case wireType == protowire.BytesType:
		if length, after := cutVarint(encoded); length <= uint64(len(after)) {
			bytes, rest = after[:length], after[length:]
		}
	case wireType == protowire.Fixed64Type && len(encoded) >= 8:
		value, rest = binary.LittleEndian.Uint64(encoded), encoded[8:]
	case wireType == protowire.Fixed32Type && len(encoded) >= 4:
		value, rest = uint64(binary.LittleEndian.Uint32(encoded)), encoded[4:]
	}
	return value, bytes, rest
}
