package ingest

import (
	"bytes"
	"fmt"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// decodeValues takes each line as a record, unless it begins a JSON value that goes on in the next.
func decodeValues(b *batch, text []byte) error {
	for record, rest := cutLine(text); record != nil && b.err == nil; record, rest = cutLine(text) {
		if spansLines(record, rest) {
			if record, rest = cutIndented(text[bytes.Index(text, record):]); record == nil {
				return fmt.Errorf("record %d is malformed JSON of several lines, and its end is uncertain", b.report.Records)
			}
		}
		b.addJSON(record)
		text = rest
	}
	return nil
}

// spansLines tells the start of a longer value from a line of NDJSON that was cut short, which a whole record follows.
func spansLines(line, rest []byte) bool {
	bare := bytes.TrimRight(trimSpace(line), " \t\r")
	first, last := bare[0], bare[len(bare)-1]
	opens := last == '{' || last == '['
	if first != '{' && first != '[' && first != '"' || !opens && !bytes.HasPrefix(trimSpace(rest), []byte(`"`)) {
		return false
	}
	next, _ := cutLine(rest)
	return opens && indentOf(next) > indentOf(line) || jsonscan.Read(next).Name() != nil && checkJSON(line) != nil
}

func indentOf(line []byte) int { return len(line) - len(trimSpace(line)) }

// cutIndented returns the value with which a text begins, or nil if its end is uncertain.
func cutIndented(text []byte) (value, rest []byte) {
	in := jsonscan.Read(text)
	value = in.Value()
	reached := in.Reached()
	behind, rest, _ := bytes.Cut(text[reached:], []byte("\n"))
	// A value that has lost an opening bracket seems to end early, before lines that are indented further.
	if next, _ := cutLine(rest); value != nil && len(trimSpace(behind)) == 0 && (indentOf(next) <= indentOf(text) || trimSpace(next)[0] == '{') {
		return value, rest
	}
	if end := endByIndent(text); end >= reached {
		return text[:end], text[end:]
	}
	return nil, nil
}

// endByIndent returns the end of an object whose lines are all indented, up to a closing brace below its opening one. Otherwise it returns -1.
func endByIndent(text []byte) int {
	first, rest := cutLine(text)
	indent := indentOf(first)
	line, rest := cutLine(rest)
	for indentOf(line) > indent {
		line, rest = cutLine(rest)
	}
	if string(bytes.TrimSpace(first)) != "{" || indentOf(line) != indent || string(bytes.TrimSpace(line)) != "}" {
		return -1
	}
	return len(text) - len(rest)
}
