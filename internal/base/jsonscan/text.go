package jsonscan

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// IsSpace is true of JSON's white space.
func IsSpace(c byte) bool { return c <= ' ' && (c == ' ' || c == '\n' || c == '\r' || c == '\t') }

// TextOf returns what a valid JSON string says, and any other value as it is.
func TextOf(value []byte) []byte {
	if len(value) == 0 || value[0] != '"' {
		return value
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, value) // It replaces what is not Unicode.
	return text
}

// EndOfPlain returns where the next quote, backslash or control character is, or else the text's length. It looks at eight bytes at a time:
// subtracting from each byte sets its top bit if it was less, and a borrow falsifies only the bytes behind the first that was.
func EndOfPlain(text []byte, at int) int {
	const each = 0x0101010101010101
	for ; at+8 <= len(text); at += 8 {
		word := binary.LittleEndian.Uint64(text[at:])
		if found := ((word ^ each*'"' - each) | (word ^ each*'\\' - each) | (word - each*' ')) &^ word & (each * 0x80); found != 0 {
			return at + bits.TrailingZeros64(found)/8
		}
	}
	for at < len(text) && text[at] >= ' ' && text[at] != '"' && text[at] != '\\' {
		at++
	}
	return at
}

// WithoutExponent spells a number such as 1.5e9 out. It returns any other text as it is.
func WithoutExponent(text []byte) []byte {
	if bytes.IndexByte(text, 'e') >= 0 || bytes.IndexByte(text, 'E') >= 0 {
		if number, err := strconv.ParseFloat(string(text), 64); err == nil {
			return strconv.AppendFloat(nil, number, 'f', -1, 64)
		}
	}
	return text
}
