package logline

import (
	"bytes"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// Field is a name, with dots for the objects around it, and a value: a string's text, or a number or boolean as it is written.
type Field struct{ Name, Value string }

// RecordReader reads stored lines as ingest reads JSON records. It serves one goroutine.
type RecordReader struct {
	picker Picker
	wanted []Field
}

// NewRecordReader takes the fields that a line is to have.
func NewRecordReader(wanted ...Field) *RecordReader {
	names := make([][]string, len(wanted))
	for i, field := range wanted {
		names[i] = []string{field.Name}
	}
	return &RecordReader{NewPicker(TimeNames, names...), wanted}
}

// NoTime stands for the time of a line that has none of its own.
const NoTime = -1

// MayBeRecord reports whether a line that begins so can be a JSON object.
func MayBeRecord(start []byte) bool { return jsonscan.Read(start).Peek() == '{' }

// Read returns the Position of a line's own time, and whether it has all the wanted fields.
func (r *RecordReader) Read(line []byte) (at int64, hasFields bool) {
	if len(line) >= MaxBytes || !MayBeRecord(line) || r.picker.OfferRecord(line) != nil {
		return NoTime, len(r.wanted) == 0
	}
	hasFields = true
	for i, value := range r.picker.Values {
		hasFields = hasFields && value.JSON != nil && string(jsonscan.TextOf(value.JSON)) == r.wanted[i].Value
	}
	if r.picker.Time.IsZero() {
		return NoTime, hasFields
	}
	return Position(r.picker.Time), hasFields
}

// MayHaveFields is much quicker than Read, and false only if that would find a field missing.
func (r *RecordReader) MayHaveFields(line []byte) bool {
	for _, field := range r.wanted {
		if !bytes.Contains(line, []byte(field.Value)) {
			return bytes.IndexByte(line, '\\') >= 0
		}
	}
	return true
}
