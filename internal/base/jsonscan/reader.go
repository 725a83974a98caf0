// Package jsonscan reads JSON as loggers write it, without building values.
package jsonscan

import (
	"errors"
	"fmt"
	"strings"
)

// MaxDepth is that of encoding/json, so that a Go program can read every line that is stored as JSON.
const MaxDepth = 10_000

// Reader goes through one JSON value in memory, and checks its syntax on the way. It lets through what loggers
// write and strict JSON forbids: a name twice, and text that is not UTF-8. After its first error it yields nothing more.
type Reader struct {
	text      []byte
	at, depth int
	// escaped says that the last string has a backslash.
	escaped bool
	// OverEscaped says that some string so far has an escape which JSON does not need, or a rare one.
	OverEscaped bool
	err         error
}

// Read returns a Reader at the start of a text.
func Read(text []byte) *Reader { return &Reader{text: text} }

// syntaxError is small, as a request may have a million.
type syntaxError struct {
	at       int
	expected string
}

func (e syntaxError) Error() string {
	return fmt.Sprintf("invalid JSON: expected %s after %d bytes", e.expected, e.at)
}

func (r *Reader) fail(expected string) {
	if r.err == nil {
		r.err = syntaxError{r.at, expected}
	}
	r.at = len(r.text)
}

// Reached returns how far the text has been read, or where its first error is.
func (r *Reader) Reached() int {
	if flaw, failed := errors.AsType[syntaxError](r.err); failed {
		return flaw.at
	}
	return r.at
}

// Peek returns the next byte that is not white space, or zero at the end.
func (r *Reader) Peek() byte {
	for ; r.at < len(r.text); r.at++ {
		if c := r.text[r.at]; !IsSpace(c) {
			return c
		}
	}
	return 0
}

// Value returns the next value as it is written, or nil after an error.
func (r *Reader) Value() []byte {
	first := r.Peek()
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
func (r *Reader) skipNested() {
	closings := make([]byte, 0, 32)
	for r.err == nil {
		switch first := r.Peek(); {
		case first == '{' && r.Enter('{', '}'):
			closings = append(closings, '}')
			r.Name()
			continue
		case first == '[' && r.Enter('[', ']'):
			closings = append(closings, ']')
			continue
		case first != '{' && first != '[':
			r.skipScalar(first)
		}
		for len(closings) > 0 && !r.Next(closings[len(closings)-1]) {
			closings = closings[:len(closings)-1]
		}
		if len(closings) == 0 {
			return
		} else if closings[len(closings)-1] == '}' {
			r.Name()
		}
	}
}

func (r *Reader) skipScalar(first byte) {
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

// Members yields the names of an object, which may be null. The loop must read each value.
func (r *Reader) Members(yield func(name []byte) bool) {
	for more := r.Enter('{', '}'); more; more = r.Next('}') {
		if name := r.Name(); r.err != nil || !yield(name) {
			return
		}
	}
}

// Elements yields before each value of an array, which may be null. The loop must read that value.
func (r *Reader) Elements(yield func() bool) {
	for more := r.Enter('[', ']'); more && yield(); more = r.Next(']') {
	}
}

// End returns the first error, or one for text that follows the value.
func (r *Reader) End() error {
	if r.Peek(); r.at < len(r.text) {
		r.fail("the end")
	}
	return r.err
}

// Enter reports whether there is an object or array, with something in it.
func (r *Reader) Enter(opening, closing byte) bool {
	switch first := r.Peek(); {
	case first == opening && r.depth < MaxDepth:
		r.at, r.depth = r.at+1, r.depth+1
		return r.Peek() != closing || r.Next(closing)
	case first == opening:
		r.fail("less nesting")
	case first == 'n':
		r.skipWord("null")
	default:
		r.fail(string(opening))
	}
	return false
}

// Next reports whether there is a further member or element.
func (r *Reader) Next(closing byte) bool {
	switch r.Peek() {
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

// Name reads the name of a member, and its colon.
func (r *Reader) Name() []byte {
	if r.Peek() != '"' {
		r.fail("a name in quotes")
		return nil
	}
	start := r.at
	r.skipString()
	name := r.text[start:r.at]
	if r.Peek() != ':' {
		r.fail("a colon")
		return nil
	}
	if r.at++; r.escaped {
		return TextOf(name)
	}
	return name[1 : len(name)-1]
}

func (r *Reader) skipString() {
	r.escaped = false
	for r.at = EndOfPlain(r.text, r.at+1); !r.skip('"'); r.at = EndOfPlain(r.text, r.at) {
		if r.escaped = true; !r.skip('\\') {
			r.fail("a closing quote, and no control character,")
			return
		} else if r.skip('"') || r.skipAny(`\nrt`) {
			continue
		}
		if r.OverEscaped = true; !r.skipAny("/bf") && !r.skipCodePoint() {
			r.fail("a valid escape")
			return
		}
	}
}

// skip reports whether it has found a byte, and gone past it.
func (r *Reader) skip(c byte) bool {
	found := r.at < len(r.text) && r.text[r.at] == c
	if found {
		r.at++
	}
	return found
}

func (r *Reader) skipCodePoint() bool {
	found := r.skip('u')
	for range 4 {
		found = found && r.skipAny("0123456789abcdefABCDEF")
	}
	return found
}

func (r *Reader) skipAny(of string) bool {
	return r.at < len(r.text) && strings.IndexByte(of, r.text[r.at]) >= 0 && r.skip(r.text[r.at])
}

func (r *Reader) skipWord(word string) {
	if end := r.at + len(word); end <= len(r.text) && string(r.text[r.at:end]) == word {
		r.at = end
	} else {
		r.fail("a value")
	}
}

func (r *Reader) skipNumber() {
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

func (r *Reader) skipDigits(expected string) {
	start := r.at
	for r.at < len(r.text) && r.text[r.at]-'0' <= 9 {
		r.at++
	}
	if r.at == start {
		r.fail(expected)
	}
}
