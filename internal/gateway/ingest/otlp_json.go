package ingest

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// OTLP's JSON is turned into its protobuf, by the protocol's own definitions, so that both give the same lines.
// protojson cannot do that: OTLP writes ids in hexadecimal, and one bad record must not fail the others.

type transcoder struct {
	batch *batch
	in    *jsonscan.Reader
	out   []byte
	// open has the messages that the reader is within. It stands in for recursion, whose stack no limit would count.
	open []openMessage
	// flaw is the first value of a wrong type in the present record, or outside of all records.
	flaw     error
	flaws    map[int]error
	records  int
	inRecord bool
}

type openMessage struct {
	*schema
	// start is where its fields begin in the output.
	start int
	// list is set while the reader is within the array of that field.
	list *schemaField
	// unknownName is the last that was skipped, and whose value may have records in it.
	unknownName []byte
	// unknown has the members that were skipped, each behind a comma, for as long as they may be all that it says.
	unknown    []byte
	hasContent bool
}

func (m *openMessage) checkShape() error {
	if m.hasContent || m.unknownName == nil {
		return nil
	}
	wanted := slices.IndexFunc(m.fields, func(f schemaField) bool { return f.isContent })
	return fmt.Errorf("it has an unknown field %.40q, and none such as %q", m.unknownName, m.fields[wanted].jsonName)
}

// openMessageBytes is about the memory of an openMessage.
const openMessageBytes = 64

// transcodeOTLP appends a request's protobuf to a buffer, and returns the flaws of its records by their numbers.
func transcodeOTLP(b *batch, buffer, text []byte) (message []byte, flaws map[int]error, err error) {
	t := transcoder{batch: b, in: jsonscan.Read(text), out: buffer, flaws: map[int]error{}}
	t.request()
	return t.out, t.flaws, cmp.Or(t.in.End(), t.flaw, t.innermost().checkShape())
}

// request reads the whole text. Each of its steps reports whether the innermost object or array has more in it.
func (t *transcoder) request() {
	t.open = append(t.open, openMessage{schema: requestSchema})
	for more := t.in.Enter('{', '}'); ; {
		switch m := t.innermost(); {
		case m.list != nil && more:
			more = t.field(m.list)
		case m.list != nil:
			m.list = nil
			more = t.next()
		case more:
			more = t.member(m)
		case len(t.open) == 1:
			return
		default:
			more = t.endMessage()
		}
	}
}

func (t *transcoder) innermost() *openMessage { return &t.open[len(t.open)-1] }

// next follows a whole value.
func (t *transcoder) next() (more bool) {
	if t.innermost().list != nil {
		return t.in.Next(']')
	}
	return t.in.Next('}')
}

func (t *transcoder) member(m *openMessage) (more bool) {
	name := t.in.Name()
	switch f := m.field(name, !t.batch.beforeWholeLines); {
	case f == nil:
		if value := t.in.Value(); value != nil && !isEmptyList(value) {
			if len(t.open) == 1 || t.batch.beforeWholeLines || bytes.ContainsAny(value[:1], "[{") && bytes.IndexByte(value, '[') >= 0 && bytes.IndexByte(value, '{') >= 0 {
				m.unknownName = name
			}
			if !m.hasContent && m.keepsUnknown != nil && string(value) != "null" && !t.batch.beforeKeptText && t.batch.claim(2*(6*len(name)+len(value))) {
				m.unknown = append(append(appendString(append(m.unknown, ','), name), ':'), value...)
			}
			if t.flaw == nil && slices.Contains(recordLists, string(name)) {
				t.flaw = fmt.Errorf("%s stands at the wrong depth", name)
			}
		}
	case t.in.Peek() == 'n' || t.flaw != nil || t.batch.err != nil:
		t.in.Value()
	case !f.isList && f.isContent && m.hasContent && t.inRecord:
		t.in.Value()
		t.flaw = fmt.Errorf("%s would replace an earlier value", f.jsonName)
	case !f.isList:
		return t.field(f)
	case t.in.Peek() == '[':
		m.list = f
		return t.in.Enter('[', ']')
	default:
		t.refuse(f, t.in.Value())
	}
	return t.next()
}

func (t *transcoder) refuse(f *schemaField, value []byte) {
	if t.flaw == nil {
		t.flaw = fmt.Errorf("%s cannot be %.40q", f.jsonName, jsonscan.TextOf(value))
	}
}

func (t *transcoder) field(f *schemaField) (more bool) {
	if f.isContent {
		t.innermost().hasContent = true
	}
	if f.message != nil && t.flaw == nil && t.batch.err == nil {
		return t.beginMessage(f)
	}
	if value := t.in.Value(); f.message == nil && value != nil && !t.scalar(f, value) {
		t.refuse(f, value)
	}
	return t.next()
}

// lengthBytes is the fixed width of a message's length, which is not known at its beginning.
const lengthBytes = 4

func (t *transcoder) beginMessage(f *schemaField) (more bool) {
	const messagesPerLevel = 4
	if len(t.open) == cap(t.open) {
		t.batch.claim(len(t.open) * openMessageBytes)
	}
	t.out = append(protowire.AppendTag(t.out, f.number, protowire.BytesType), 0x80, 0x80, 0x80, 0)
	t.open = append(t.open, openMessage{schema: f.message, start: len(t.out)})
	t.inRecord = t.inRecord || f.message.isRecord
	switch {
	case t.in.Peek() != '{':
		t.refuse(f, t.in.Value())
	case len(t.open) > messagesPerLevel*maxValueDepth:
		t.in.Value()
		t.flaw = errDeepValue
	default:
		return t.in.Enter('{', '}')
	}
	return t.endMessage()
}

func (t *transcoder) endMessage() (more bool) {
	m := t.innermost()
	if t.flaw == nil && (m.holdsRecords || t.inRecord && t.batch.beforeWholeLines) {
		if t.flaw = m.checkShape(); t.flaw != nil && m.holdsRecords {
			const unknownField = 1000<<3 | asBytes
			t.out = appendBytesField(t.out, unknownField, nil) // So the decoder too counts the message as one record.
			t.endRecord()
		}
	}
	if t.flaw == nil && !m.hasContent && m.unknown != nil {
		t.keepUnknown(m)
	}
	for i := range lengthBytes {
		t.out[m.start-lengthBytes+i] |= byte((len(t.out)-m.start)>>(7*i)) & 0x7f
	}
	if m.isRecord {
		t.endRecord()
	}
	t.open = t.open[:len(t.open)-1]
	return t.next()
}

// keepUnknown makes a value of a message's unknown members. They stand in place of its content, so to ignore them would lose its text.
func (t *transcoder) keepUnknown(m *openMessage) {
	var object bytes.Buffer
	m.unknown[0] = '{'
	if t.flaw = json.Compact(&object, bytes.ToValidUTF8(append(m.unknown, '}'), []byte("\ufffd"))); t.flaw != nil {
		return
	}
	field := appendBytesField(nil, valueJSON, object.Bytes())
	for _, tag := range m.keepsUnknown {
		field = appendBytesField(nil, tag, field)
	}
	t.out = append(t.out, field...)
}

func (t *transcoder) endRecord() {
	t.inRecord = false
	if t.flaw != nil && t.batch.claim(rejectionBytes) {
		t.flaws[t.records] = t.flaw
	}
	if t.flaw, t.records = nil, t.records+1; t.records > maxRecords {
		t.batch.err = errManyRecords
	}
}

// scalar reports whether the value suits the field.
func (t *transcoder) scalar(f *schemaField, value []byte) bool {
	text := jsonscan.TextOf(value)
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
		number, err = strconv.ParseUint(string(t.batch.asInteger(text)), 10, 64)
	default:
		number, err = t.parseSigned(f, text)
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

func (t *transcoder) parseSigned(f *schemaField, text []byte) (uint64, error) {
	number, err := strconv.ParseInt(string(t.batch.asInteger(text)), 10, 64)
	if err != nil && f.enum != nil {
		if named := f.enum.Values().ByName(protoreflect.Name(text)); named != nil {
			return uint64(named.Number()), nil
		} else if bytes.HasPrefix(text, []byte("SEVERITY_NUMBER_")) && !t.batch.beforeWholeLines { // It is of a later version.
			return 0, nil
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
