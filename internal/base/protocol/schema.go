package protocol

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxDepth bounds how deep the messages of a recursive type may nest.
const maxDepth = 32

// ErrNotUnderstood means that a message has a field or an enum value which this
// program does not know, or is no message of its type at all.
var ErrNotUnderstood = errors.New("this program does not understand it")

// Schema checks encoded messages of one type. A protobuf decoder skips what it does
// not know, so two programs could read one command differently and never notice.
type Schema struct {
	name protoreflect.FullName
	// fields is indexed by number.
	fields []*field
}

type field struct {
	name     protoreflect.FullName
	wireType protowire.Type
	// packable is set for a list of numbers, which may also come as one run of bytes.
	packable bool
	// once is the field's bit among those that may occur only once in a message. The
	// members of a oneof share a bit, and a list has none.
	once    uint64
	message *Schema
	enum    protoreflect.EnumValueDescriptors
}

// SchemaOf prepares the check of a message's type.
func SchemaOf(message protoreflect.ProtoMessage) *Schema {
	return compile(message.ProtoReflect().Descriptor(), map[protoreflect.FullName]*Schema{})
}

// Name is that of the message's type.
func (s *Schema) Name() protoreflect.FullName { return s.name }

func compile(message protoreflect.MessageDescriptor, compiled map[protoreflect.FullName]*Schema) *Schema {
	if s := compiled[message.FullName()]; s != nil {
		return s
	}
	s, bits := &Schema{name: message.FullName()}, map[protoreflect.Descriptor]uint64{}
	compiled[s.name] = s
	bitOf := func(d protoreflect.Descriptor) uint64 {
		if bits[d] == 0 {
			if len(bits) == 64 {
				panic(fmt.Sprintf("protocol: %s has more than 64 single fields", s.name))
			}
			bits[d] = 1 << len(bits)
		}
		return bits[d]
	}
	for i := range message.Fields().Len() {
		d := message.Fields().Get(i)
		f := &field{name: d.FullName(), wireType: wireTypeOf(d.Kind())}
		switch {
		case d.Cardinality() == protoreflect.Repeated:
			f.packable = f.wireType != protowire.BytesType
		case d.ContainingOneof() != nil:
			f.once = bitOf(d.ContainingOneof())
		default:
			f.once = bitOf(d)
		}
		if d.Message() != nil {
			f.message = compile(d.Message(), compiled)
		} else if d.Enum() != nil {
			f.enum = d.Enum().Values()
		}
		s.fields = append(s.fields, make([]*field, max(int(d.Number())+1-len(s.fields), 0))...)
		s.fields[d.Number()] = f
	}
	return s
}

func wireTypeOf(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

// Check returns an ErrNotUnderstood unless this program knows every field and every enum
// value in a message, at any depth. It also refuses a field that occurs twice, as
// whoever looked at only one of the two could be misled. A message that passes decodes
// without an error, and its check has allocated nothing.
func (s *Schema) Check(encoded []byte) error { return s.check(encoded, maxDepth) }

func (s *Schema) check(encoded []byte, depth int) error {
	var seen uint64
	for len(encoded) > 0 {
		tag, afterTag := cutVarint(encoded)
		number, wireType := tag>>3, protowire.Type(tag&7)
		value, bytes, rest := cutValue(wireType, afterTag)
		if encoded = rest; rest == nil || depth == 0 {
			return notUnderstood("%s is malformed", s.name)
		}
		if number >= uint64(len(s.fields)) || s.fields[number] == nil {
			return notUnderstood("%s has an unknown field %d", s.name, number)
		}
		f := s.fields[number]
		if seen&f.once != 0 {
			return notUnderstood("%s occurs twice, or beside another choice", f.name)
		}
		seen |= f.once
		var err error
		switch {
		case f.packable && wireType == protowire.BytesType:
			err = f.checkPacked(bytes)
		case wireType != f.wireType:
			err = notUnderstood("%s has another type", f.name)
		case f.message != nil:
			err = f.message.check(bytes, depth-1)
		case f.enum != nil:
			err = f.checkEnum(value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Elements counts those of all lists, at any depth, in a message that has passed the check.
func (s *Schema) Elements(encoded []byte) (count int) {
	for value := range Fields(encoded) {
		f := s.fields[value.Number]
		switch {
		case f.packable && value.Bytes != nil:
			for rest := value.Bytes; len(rest) > 0; count++ {
				_, _, rest = cutValue(f.wireType, rest)
			}
		case f.once == 0:
			count++
		}
		if f.message != nil {
			count += f.message.Elements(value.Bytes)
		}
	}
	return count
}

func (f *field) checkPacked(numbers []byte) error {
	for len(numbers) > 0 {
		value, _, rest := cutValue(f.wireType, numbers)
		if rest == nil {
			return notUnderstood("%s is malformed", f.name)
		}
		if numbers = rest; f.enum != nil {
			if err := f.checkEnum(value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *field) checkEnum(value uint64) error {
	if number := protoreflect.EnumNumber(value); uint64(number) != value || f.enum.ByNumber(number) == nil {
		return notUnderstood("%s has an unknown value %d", f.name, int64(value))
	}
	return nil
}

func notUnderstood(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrNotUnderstood, fmt.Sprintf(format, args...))
}
