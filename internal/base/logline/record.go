package logline

import (
	"bytes"
	"strings"

	"fernhill.example/quarry/internal/base/jsonscan"
)

const (
	// MaxFields is how many a RecordReader can look for.
	MaxFields = 16
	// mostWrappings is how many shippers may have put a line into their envelopes.
	mostWrappings = 3
	// mostNesting bounds the objects and lists around a value, and so the stack.
	mostNesting = 100
)

// RecordReader reads the time and the fields of stored lines. It serves one goroutine.
//
// A line has a field if any value at that path is the wanted one: a list has all its elements, and a name may come twice.
// An envelope also has the fields of a message that is a JSON object, both under their own names and behind the message's.
type RecordReader struct {
	picker Picker
	wanted []Field
	// missing has a bit for each wanted field that the line has not yet shown.
	missing uint32
	path    []byte
}

// NewRecordReader takes the fields that a line is to have.
func NewRecordReader(wanted ...Field) *RecordReader {
	return &RecordReader{picker: NewPicker(TimeNames), wanted: wanted, path: make([]byte, 0, 256)}
}

// NewFirstEditionReader dates lines as the first edition of the index does.
func NewFirstEditionReader() *RecordReader {
	return &RecordReader{picker: NewFirstEditionPicker(TimeNames)}
}

// NoTime stands for the time of a line that has none of its own.
const NoTime = -1

// MayBeRecord reports whether a line that begins so can be a JSON object.
func MayBeRecord(start []byte) bool { return jsonscan.Read(start).Peek() == '{' }

// Read returns the Position of a line's own time, and whether it has all the wanted fields.
func (r *RecordReader) Read(line []byte) (at int64, hasFields bool) {
	r.picker.Begin(nil)
	r.missing = 1<<len(r.wanted) - 1
	if len(line) >= MaxBytes || !r.readObject(line, nil, 0) {
		return NoTime, len(r.wanted) == 0
	} else if r.picker.Time.IsZero() {
		return NoTime, r.missing == 0
	}
	return Position(r.picker.Time), r.missing == 0
}

// readObject takes a line, or a message that lies within so many envelopes, at a path which ends in a dot. It reports whether that is a JSON object.
func (r *RecordReader) readObject(object, within []byte, wrappings int) bool {
	in, missing := jsonscan.Read(object), r.missing
	if in.Peek() != '{' {
		return false
	}
	for name := range in.Members {
		value := in.Value()
		if value != nil && wrappings == 0 {
			r.picker.Offer(name, value)
		}
		if value == nil || r.missing == 0 {
			continue
		}
		if r.offer(nil, name, value); wrappings > 0 {
			r.offer(within, name, value)
		}
		if wrappings < mostWrappings && mayWrapRecord(name, value) {
			r.readMessage(object, append(append(bytes.Clone(within), name...), '.'), value, wrappings)
		}
	}
	if in.End() != nil {
		r.missing = missing
	}
	return in.End() == nil
}

func mayWrapRecord(name, value []byte) bool {
	return value[0] == '"' && namesMessage(name) && bytes.IndexByte(value, '\\') >= 0 || value[0] == '{' && string(name) == "body"
}

func (r *RecordReader) readMessage(object, within, message []byte, wrappings int) {
	if missing := r.missing; r.readObject(jsonscan.TextOf(message), within, wrappings+1) && r.missing != missing && wrappings == 0 && !isEnvelope(object) {
		r.missing = missing
	}
}

func (r *RecordReader) offer(within, name, value []byte) {
	if path := append(append(r.path[:0], within...), name...); r.leadsOn(path) {
		r.readValue(jsonscan.Read(value), path, 0)
	}
}

// leadsOn reports whether a wanted field lies at a path or within it.
func (r *RecordReader) leadsOn(path []byte) bool {
	for _, field := range r.wanted {
		if name := field.Name; len(name) >= len(path) && name[:len(path)] == string(path) && (len(name) == len(path) || name[len(path)] == '.') {
			return true
		}
	}
	return false
}

func (r *RecordReader) readValue(in *jsonscan.Reader, path []byte, nesting int) {
	switch first := in.Peek(); {
	case first == 'n' || nesting > mostNesting || !r.leadsOn(path):
		in.Value()
	case first == '{':
		for name := range in.Members {
			r.readValue(in, append(append(path, '.'), name...), nesting+1)
		}
	case first == '[':
		for range in.Elements {
			r.readValue(in, path, nesting+1)
		}
	default:
		text := jsonscan.TextOf(in.Value())
		for i, field := range r.wanted {
			if field.Name == string(path) && field.Value == string(text) {
				r.missing &^= 1 << i
			}
		}
	}
}

// MayHaveFields is much quicker than Read, and false only if that would find a field missing.
func (r *RecordReader) MayHaveFields(line []byte) bool {
	for _, field := range r.wanted {
		if bytes.Contains(line, []byte(field.Value)) {
			continue
		} else if strings.ContainsAny(field.Value, "\"\\/\b\f\n\r\t\ufffd") {
			return bytes.IndexByte(line, '\\') >= 0
		}
		return bytes.Contains(line, []byte(`\u`))
	}
	return true
}
