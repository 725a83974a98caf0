package ingest

import (
	"bytes"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

func isSpace(c byte) bool { return c <= ' ' && (c == ' ' || c == '\n' || c == '\r' || c == '\t') }

// trimSpace removes JSON's white space from the start of text.
func trimSpace(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// textOf returns what a valid JSON string says, and any other value as it is.
func textOf(value []byte) []byte {
	if len(value) == 0 || value[0] != '"' {
		return value
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, value) // It replaces what is not Unicode.
	return text
}

// appendString appends text as a JSON string. Bytes that are not UTF-8 become U+FFFD.
func appendString(line, text []byte) []byte {
	line, _ = jsontext.AppendQuote(line, text)
	return line
}

// appendComma goes before a member or an element, and adds nothing before the first.
func appendComma(line []byte) []byte {
	if last := len(line) - 1; last >= 0 && (line[last] == '{' || line[last] == '[') {
		return line
	}
	return append(line, ',')
}

// appendName begins a member of an object.
func appendName(line, name []byte) []byte { return append(appendString(appendComma(line), name), ':') }

// appendOnOneLine appends valid JSON without its line breaks, and the indentation after them.
func appendOnOneLine(line, value []byte) []byte {
	for part := range bytes.Lines(value) {
		line = append(line, bytes.TrimRight(trimSpace(part), "\r\n")...)
	}
	return line
}

// withoutExponent spells a number such as 1.5e9 out. It returns any other text as it is.
func withoutExponent(text []byte) []byte {
	if bytes.IndexByte(text, 'e') >= 0 || bytes.IndexByte(text, 'E') >= 0 {
		if number, err := strconv.ParseFloat(string(text), 64); err == nil {
			return strconv.AppendFloat(nil, number, 'f', -1, 64)
		}
	}
	return text
}
