package ingest

import (
	"fmt"
	"strings"
)

// maxJSONDepth is that of encoding/json, so that a Go program can read every line that is stored as JSON.
const maxJSONDepth = 10_000

// jsonReader goes through one JSON value in memory, and checks its syntax on the way. It lets through what loggers
// write and strict JSON forbids: a name twice, and text that is not UTF-8. After its first error it yields nothing more.
type jsonReader struct {
	text      []byte
	at, depth int
	// escaped says that the last string has a backslash.
	escaped bool
	// overEscaped says that some string so far has an escape which appendString might not write.
	overEscaped bool
	err         error
}

func readJSON(text []byte) *jsonReader { return &jsonReader{text: text} }

// syntaxError is small, as a request may have a million.
type syntaxError struct {
	at       int
	expected string
}

func (e syntaxError) Error() string {
	return fmt.Sprintf("invalid JSON: expected %s after %d bytes", e.expected, e.at)
}

func (r *jsonReader) fail(expected string) {
	if r.err == nil {
		r.err = syntaxError{r.at, expected}
	}
	r.at = len(r.text)
}

// peek returns the next byte that is not white space, or zero at the end.
func (r *jsonReader) peek() byte {
	for ; r.at < len(r.text); r.at++ {
		if c := r.text[r.at]; !isSpace(c) {
			return c
		}
	}
	return 0
}

// value returns the next value as it is written, or nil after an error.
func (r *jsonReader) value() []byte {
	first := r.peek()
	start := r.at
	if first == '{' || first == '[' {
		r.skipNested()
	} else {
		r.skipScalar(first)
	}
	if r.err != nil {
		return nil
	}
	return r.text[start:r.at]
}

// skipNested does not recurse, because a stack grows far larger than its input, and no limit counts it.
func (r *jsonReader) skipNested() {
	closings := make([]byte, 0, 32)
	for r.err == nil {
		switch first := r.peek(); {
		case first == '{' && r.enter('{', '}'):
			closings = append(closings, '}')
			r.name()
			continue
		case first == '[' && r.enter('[', ']'):
			closings = append(closings, ']')
			continue
		case first != '{' && first != '[':
			r.skipScalar(first)
		}
		for len(closings) > 0 && !r.next(closings[len(closings)-1]) {
			closings = closings[:len(closings)-1]
		}
		if len(closings) == 0 {
			return
		} else if closings[len(closings)-1] == '}' {
			r.name()
		}
	}
}

func (r *jsonReader) skipScalar(first byte) {
	switch first {
	case '"':
		r.skipString()
	case 't':
		r.skipWord("true")
	case 'f':
		r.skipWord("false")
	case 'n':
		r.skipWord("null")
	default:
		r.skipNumber()
	}
}

// members yields the names of an object, which may be null. The loop must read each value.
func (r *jsonReader) members(yield func(name []byte) bool) {
	for more := r.enter('{', '}'); more; more = r.next('}') {
		if name := r.name(); r.err != nil || !yield(name) {
			return
		}
	}
}

// elements yields before each value of an array, which may be null. The loop must read that value.
func (r *jsonReader) elements(yield func() bool) {
	for more := r.enter('[', ']'); more && yield(); more = r.next(']') {
	}
}

// end returns the first error, or one for text that follows the value.
func (r *jsonReader) end() error {
	if r.peek(); r.at < len(r.text) {
		r.fail("the end")
	}
	return r.err
}

// enter reports whether there is an object or array, with something in it.
func (r *jsonReader) enter(opening, closing byte) bool {
	switch first := r.peek(); {
	case first == opening && r.depth < maxJSONDepth:
		r.at, r.depth = r.at+1, r.depth+1
		return r.peek() != closing || r.next(closing)
	case first == opening:
		r.fail("less nesting")
	case first == 'n':
		r.skipWord("null")
	default:
		r.fail(string(opening))
	}
	return false
}

// next reports whether there is a further member or element.
func (r *jsonReader) next(closing byte) bool {
	switch r.peek() {
	case ',':
		r.at++
		return true
	case closing:
		r.at, r.depth = r.at+1, r.depth-1
	default:
		r.fail("a comma or a closing bracket")
	}
	return false
}

func (r *jsonReader) name() []byte {
	if r.peek() != '"' {
		r.fail("a name in quotes")
		return nil
	}
	start := r.at
	r.skipString()
	name := r.text[start:r.at]
	if r.peek() != ':' {
		r.fail("a colon")
		return nil
	}
	if r.at++; r.escaped {
		return textOf(name)
	}
	return name[1 : len(name)-1]
}

func (r *jsonReader) skipString() {
	r.escaped = false
	for r.at = endOfPlain(r.text, r.at+1); !r.skip('"'); r.at = endOfPlain(r.text, r.at) {
		if r.escaped = true; !r.skip('\\') {
			r.fail("a closing quote, and no control character,")
			return
		} else if r.skip('"') || r.skipAny(`\nrt`) {
			continue
		}
		if r.overEscaped = true; !r.skipAny("/bf") && !r.skipCodePoint() {
			r.fail("a valid escape")
			return
		}
	}
}

// skip reports whether it has found a byte, and gone past it.
func (r *jsonReader) skip(c byte) bool {
	found := r.at < len(r.text) && r.text[r.at] == c
	if found {
		r.at++
	}
	return found
}

func (r *jsonReader) skipCodePoint() bool {
	found := r.skip('u')
	for range 4 {
		found = found && r.skipAny("0123456789abcdefABCDEF")
	}
	return found
}

func (r *jsonReader) skipAny(of string) bool {
	return r.at < len(r.text) && strings.IndexByte(of, r.text[r.at]) >= 0 && r.skip(r.text[r.at])
}

func (r *jsonReader) skipWord(word string) {
	if end := r.at + len(word); end <= len(r.text) && string(r.text[r.at:end]) == word {
		r.at = end
	} else {
		r.fail("a value")
	}
}

func (r *jsonReader) skipNumber() {
	if r.skip('-'); !r.skip('0') {
		r.skipDigits("a value")
	}
	if r.skip('.') {
		r.skipDigits("a digit")
	}
	if r.skip('e') || r.skip('E') {
		r.skipAny("+-")
		r.skipDigits("a digit")
	}
}

func (r *jsonReader) skipDigits(expected string) {
	start := r.at
	for r.at < len(r.text) && r.text[r.at]-'0' <= 9 {
		r.at++
	}
	if r.at == start {
		r.fail(expected)
	}
}
