package ingest

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// OTLP's JSON is turned into its protobuf, by the protocol's own definitions, so that both give the same lines.
// protojson cannot do that: OTLP writes ids in hexadecimal, and one bad record must not fail the others.

// schema has the fields of a message.
type schema struct {
	fields   []schemaField
	isRecord bool
}

type schemaField struct {
	jsonName, name string
	number         protowire.Number
	kind           protoreflect.Kind
	isList         bool
	message        *schema
	enum           protoreflect.EnumDescriptor
}

// requestSchema is that of LogsData, which is the same as the request's. The request's own package needs gRPC.
var requestSchema = schemaOf((*logs.LogsData)(nil).ProtoReflect().Descriptor(), map[protoreflect.FullName]*schema{})

func schemaOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]*schema) *schema {
	if message == nil {
		return nil
	} else if s := known[message.FullName()]; s != nil {
		return s
	}
	s := &schema{isRecord: message.Name() == "LogRecord"}
	known[message.FullName()] = s
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		s.fields = append(s.fields, schemaField{f.JSONName(), string(f.Name()), f.Number(), f.Kind(), f.IsList(), schemaOf(f.Message(), known), f.Enum()})
	}
	return s
}

func (s *schema) field(name []byte) *schemaField {
	for i := range s.fields {
		if f := &s.fields[i]; f.jsonName == string(name) || f.name == string(name) {
			return f
		}
	}
	return nil
}

type transcoder struct {
	batch *batch
	in    *jsonReader
	out   []byte
	depth int
	// flaw is the first value of a wrong type in the present record, or outside of all records.
	flaw    error
	flaws   map[int]error
	records int
	// unknownName is the last that was skipped.
	unknownName []byte
}

// transcodeOTLP appends a request's protobuf to a buffer, and returns the flaws of its records by their numbers.
func transcodeOTLP(b *batch, buffer, text []byte) (message []byte, flaws map[int]error, err error) {
	t := transcoder{batch: b, in: readJSON(text), out: buffer, flaws: map[int]error{}}
	if t.fields(requestSchema); t.records == 0 && t.unknownName != nil { // It is in some other format, and to answer 200 would lose it.
		t.flaw = cmp.Or(t.flaw, fmt.Errorf("it has no log records, but a field %.40q", t.unknownName))
	}
	return t.out, t.flaws, cmp.Or(t.in.end(), t.flaw)
}

func (t *transcoder) fields(s *schema) {
	for name := range t.in.members {
		switch f := s.field(name); {
		case f == nil:
			t.unknownName = name
			t.in.value()
		case t.in.peek() == 'n' || t.flaw != nil || t.batch.err != nil:
			t.in.value()
		case !f.isList:
			t.field(f)
		case t.in.peek() == '[':
			for range t.in.elements {
				t.field(f)
			}
		default:
			t.refuse(f, t.in.value())
		}
	}
}

func (t *transcoder) refuse(f *schemaField, value []byte) {
	if t.flaw == nil {
		t.flaw = fmt.Errorf("%s cannot be %.40q", f.jsonName, textOf(value))
	}
}

func (t *transcoder) field(f *schemaField) {
	if f.message == nil {
		if value := t.in.value(); value != nil && !t.scalar(f, value) {
			t.refuse(f, value)
		}
		return
	} else if t.flaw != nil || t.batch.err != nil {
		t.in.value()
		return
	}
	// The length is not known yet, so it gets a varint of a fixed width.
	const lengthBytes, messagesPerLevel = 4, 4
	t.out = append(protowire.AppendTag(t.out, f.number, protowire.BytesType), 0x80, 0x80, 0x80, 0)
	start := len(t.out)
	if t.depth++; t.in.peek() != '{' {
		t.refuse(f, t.in.value())
	} else if t.depth > messagesPerLevel*maxValueDepth {
		t.in.value()
		t.flaw = errDeepValue
	} else {
		t.fields(f.message)
	}
	t.depth--
	for i := range lengthBytes {
		t.out[start-lengthBytes+i] |= byte((len(t.out)-start)>>(7*i)) & 0x7f
	}
	if f.message.isRecord {
		t.endRecord()
	}
}

func (t *transcoder) endRecord() {
	if t.flaw != nil && t.batch.claim(rejectionBytes) {
		t.flaws[t.records] = t.flaw
	}
	if t.flaw, t.records = nil, t.records+1; t.records > maxRecords {
		t.batch.err = errManyRecords
	}
}

// scalar reports whether the value suits the field.
func (t *transcoder) scalar(f *schemaField, value []byte) bool {
	text := textOf(value)
	var number uint64
	var err error
	switch f.kind {
	case protoreflect.BytesKind:
		text, err = decodeBytes(f, text)
		fallthrough
	case protoreflect.StringKind:
		t.out = appendBytesField(t.out, protowire.EncodeTag(f.number, protowire.BytesType), text)
		return err == nil && value[0] == '"'
	case protoreflect.BoolKind:
		if number = protowire.EncodeBool(string(text) == "true"); number == 0 && string(text) != "false" {
			return false
		}
	case protoreflect.DoubleKind:
		var double float64
		double, err = strconv.ParseFloat(string(text), 64)
		number = math.Float64bits(double)
	case protoreflect.Fixed64Kind, protoreflect.Fixed32Kind, protoreflect.Uint32Kind:
		number, err = strconv.ParseUint(string(withoutExponent(text)), 10, 64)
	default:
		number, err = parseSigned(f, text)
	}
	switch f.kind {
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind:
		t.out = protowire.AppendFixed64(protowire.AppendTag(t.out, f.number, protowire.Fixed64Type), number)
	case protoreflect.Fixed32Kind:
		t.out = protowire.AppendFixed32(protowire.AppendTag(t.out, f.number, protowire.Fixed32Type), uint32(number))
	default:
		t.out = protowire.AppendVarint(protowire.AppendTag(t.out, f.number, protowire.VarintType), number)
	}
	return err == nil
}

func parseSigned(f *schemaField, text []byte) (uint64, error) {
	number, err := strconv.ParseInt(string(withoutExponent(text)), 10, 64)
	if err != nil && f.enum != nil {
		if named := f.enum.Values().ByName(protoreflect.Name(text)); named != nil {
			return uint64(named.Number()), nil
		}
	}
	return uint64(number), err
}

func decodeBytes(f *schemaField, text []byte) ([]byte, error) {
	// Senders that use protobuf's own JSON have their ids in base64, whose padding gives them away.
	if isID := f.name == "trace_id" || f.name == "span_id"; isID && !bytes.HasSuffix(text, []byte("=")) {
		return hex.AppendDecode(nil, text)
	}
	if bytes.ContainsAny(text, "-_") {
		return base64.RawURLEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
	}
	return base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
}
