package ingest

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"strconv"
)

// The fields of opentelemetry/proto/common/v1/common.proto.
const (
	valueString, valueBool, valueInt, valueDouble = 1<<3 | asBytes, 2<<3 | asVarint, 3<<3 | asVarint, 4<<3 | asFixed64
	valueArray, valueMap, valueBytes              = 5<<3 | asBytes, 6<<3 | asBytes, 7<<3 | asBytes
	pairKey, pairValue                            = 1<<3 | asBytes, 2<<3 | asBytes
	listValues                                    = 1<<3 | asBytes
	// valueJSON is no field of OTLP. Only the transcoder writes it, with JSON that has no line break.
	valueJSON = 1001<<3 | asBytes
)

// maxValueDepth bounds the nesting of arrays and maps in an attribute or a body.
const maxValueDepth = 100

var errDeepValue = fmt.Errorf("a value is nested more than %d deep", maxValueDepth)

// fits reports whether the record is still sound with a line of so many bytes.
func (d *otlpDecoder) fits(lineBytes int) bool {
	if d.flaw == nil && !d.mayBuild(lineBytes) {
		d.flaw = errLongLine
	}
	return d.flaw == nil
}

// fitsQuoted is fits for a line that gains a JSON string.
func (d *otlpDecoder) fitsQuoted(line, text []byte) bool {
	if d.flaw == nil && !d.mayQuote(len(line), text) {
		d.flaw = errLongLine
	}
	return d.flaw == nil
}

// offerSound offers a value unless the record has a flaw, which may have left it incomplete.
func (d *otlpDecoder) offerSound(name, value []byte) {
	if d.flaw == nil {
		d.Offer(name, value)
	}
}

// appendText appends a member unless its text is empty. A template knows it as field.
func (d *otlpDecoder) appendText(line []byte, name, field string, text []byte) []byte {
	if len(text) == 0 || !d.fitsQuoted(line, text) {
		return line
	}
	line = appendName(line, []byte(name))
	start := len(line)
	line = appendString(line, text)
	d.Offer([]byte(field), line[start:])
	return line
}

// appendAttributes appends a member with the pairs that a message has under a tag, if it has any.
func (d *otlpDecoder) appendAttributes(line []byte, name string, message []byte, tag uint64) []byte {
	start := len(line)
	line = appendName(line, []byte(name))
	empty := len(line) + len("{}")
	if line = d.appendPairs(line, message, tag); len(line) == empty {
		return line[:start]
	}
	return line
}

// appendPairs appends an object whose members are fields of the record.
func (d *otlpDecoder) appendPairs(line, message []byte, tag uint64) []byte {
	line = append(line, '{')
	in := protoReader{rest: message}
	for d.flaw == nil && in.seek(tag) {
		var key, value []byte
		line, key, value = d.beginPair(line, in.bytes)
		start := len(line)
		line = d.appendValue(line, value)
		d.offerSound(key, line[start:])
	}
	d.check(&in)
	return append(line, '}')
}

// beginPair appends the name of a KeyValue.
func (d *otlpDecoder) beginPair(line, message []byte) (_, key, value []byte) {
	pair := protoReader{rest: message}
	for pair.next() {
		switch pair.tag {
		case pairKey:
			key = pair.bytes
		case pairValue:
			value = pair.bytes
		}
	}
	if d.check(&pair); d.fitsQuoted(line, key) {
		line = appendName(line, key)
	}
	return line, key, value
}

// openList is the rest of an array or a map, and the bracket that will end it.
type openList struct {
	protoReader
	closing byte
}

// appendValue appends an AnyValue as the JSON that it stands for. It does not recurse, as no limit counts a stack.
func (d *otlpDecoder) appendValue(line, message []byte) []byte {
	d.lists = d.lists[:0]
	for line = d.beginValue(line, message); len(d.lists) > 0 && d.flaw == nil; {
		switch list := &d.lists[len(d.lists)-1]; {
		case !list.seek(listValues):
			d.check(&list.protoReader)
			line, d.lists = append(line, list.closing), d.lists[:len(d.lists)-1]
		case list.closing == ']':
			line = d.beginValue(appendComma(line), list.bytes)
		default:
			line, _, message = d.beginPair(line, list.bytes)
			line = d.beginValue(line, message)
		}
	}
	return line
}

// beginValue appends a scalar, or opens an array or a map.
func (d *otlpDecoder) beginValue(line, message []byte) []byte {
	var value protoReader
	in := protoReader{rest: message}
	for in.next() {
		if in.tag <= valueBytes || in.tag == valueJSON && !d.report.inProtobuf {
			value = in
		}
	}
	if d.check(&in); len(d.lists) > maxValueDepth {
		d.flaw = cmp.Or(d.flaw, errDeepValue)
	}
	switch tag := value.tag; {
	case !d.fits(len(line)):
		return line
	case tag == valueString && d.fitsQuoted(line, value.bytes):
		return appendString(line, value.bytes)
	case tag == valueBytes && d.fits(len(line)+base64.StdEncoding.EncodedLen(len(value.bytes))):
		return append(base64.StdEncoding.AppendEncode(append(line, '"'), value.bytes), '"')
	case tag == valueJSON && d.fits(len(line)+len(value.bytes)):
		return append(line, value.bytes...)
	case tag == valueInt:
		return strconv.AppendInt(line, int64(value.number), 10)
	case tag == valueBool:
		return strconv.AppendBool(line, value.number != 0)
	case tag == valueDouble:
		return appendDouble(line, math.Float64frombits(value.number))
	case tag == valueMap:
		d.lists = append(d.lists, openList{protoReader{rest: value.bytes}, '}'})
		return append(line, '{')
	case tag == valueArray:
		d.lists = append(d.lists, openList{protoReader{rest: value.bytes}, ']'})
		return append(line, '[')
	}
	return append(line, "null"...)
}

func (d *otlpDecoder) check(in *protoReader) {
	if in.broken {
		d.flaw = cmp.Or(d.flaw, errBrokenProtobuf)
	}
}

// appendDouble writes the numbers that JSON lacks as strings, as protobuf's JSON does.
func appendDouble(line []byte, number float64) []byte {
	switch size := math.Abs(number); {
	case math.IsNaN(number):
		return append(line, `"NaN"`...)
	case math.IsInf(number, 1):
		return append(line, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(line, `"-Infinity"`...)
	case 1e-6 <= size && size < 1e21:
		return strconv.AppendFloat(line, number, 'f', -1, 64)
	}
	return strconv.AppendFloat(line, number, 'g', -1, 64)
}
