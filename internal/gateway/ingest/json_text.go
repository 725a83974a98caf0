package ingest

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/jsonscan"
)

// trimSpace removes JSON's white space from the start of text.
func trimSpace(text []byte) []byte {
	for len(text) > 0 && jsonscan.IsSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// isEmptyList reports whether a valid JSON value is [] or null.
func isEmptyList(value []byte) bool {
	return value[0] == 'n' || value[0] == '[' && trimSpace(value[1:])[0] == ']'
}

// appendString appends text as a JSON string. Bytes that are not UTF-8 become U+FFFD.
func appendString(line, text []byte) []byte {
	if !utf8.Valid(text) {
		text = bytes.ToValidUTF8(text, []byte("\ufffd"))
	}
	line = append(line, '"')
	for from := 0; ; from++ {
		const hex = "0123456789abcdef"
		end := jsonscan.EndOfPlain(text, from)
		if line, from = append(line, text[from:end]...), end; end == len(text) {
			return append(line, '"')
		}
		switch c := text[end]; c {
		case '"', '\\':
			line = append(line, '\\', c)
		case '\n':
			line = append(line, `\n`...)
		case '\r':
			line = append(line, `\r`...)
		case '\t':
			line = append(line, `\t`...)
		default:
			line = append(line, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
}

// quotedLength is what appendString appends for a text in UTF-8. For any other it may append twice that.
func quotedLength(text []byte) int {
	length := len(text) + len(`""`)
	for at := jsonscan.EndOfPlain(text, 0); at < len(text); at = jsonscan.EndOfPlain(text, at+1) {
		switch text[at] {
		case '"', '\\', '\n', '\r', '\t':
			length += len(`\n`) - 1
		default:
			length += len(`\u0000`) - 1
		}
	}
	return length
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

// asInteger spells a whole number such as 9.0 or 1.5e18 as its exact digits. It returns any other text as it is.
func asInteger(text []byte) []byte {
	const longestBytes, largest = 64, 1 << 64
	if len(text) > longestBytes || bytes.IndexByte(text, '.') < 0 && bytes.IndexByte(text, 'e') < 0 && bytes.IndexByte(text, 'E') < 0 {
		return text
	}
	// The float bounds the exponent, and so the work.
	if near, err := strconv.ParseFloat(string(text), 64); err == nil && near == 0 {
		return []byte("0")
	} else if err != nil || math.Abs(near) < 1 || math.Abs(near) > largest {
		return text
	}
	if exact, ok := new(big.Rat).SetString(string(text)); ok && exact.IsInt() {
		return exact.Num().Append(nil, 10)
	}
	return jsonscan.WithoutExponent(text)
}

// endOfElement returns where the comma or bracket is that ends an array's element, or -1. It heeds only
// strings and brackets, and so finds the end of most elements that are malformed too.
func endOfElement(text []byte) int {
	for at, depth := 0, 0; at < len(text); at++ {
		switch text[at] {
		case '"':
			for at = jsonscan.EndOfPlain(text, at+1); at < len(text) && text[at] != '"'; at = jsonscan.EndOfPlain(text, at+1) {
				if text[at] == '\\' {
					at++
				}
			}
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return at
			}
		case ',':
			if depth == 0 {
				return at
			}
		}
	}
	return -1
}

// appendTime appends a JSON string.
func appendTime(line []byte, at time.Time) []byte {
	return append(at.UTC().AppendFormat(append(line, '"'), time.RFC3339Nano), '"')
}
