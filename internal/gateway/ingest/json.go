package ingest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// lenient lets through what loggers write, though strict JSON forbids it.
var lenient = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// jsonReader goes through one JSON value in memory. After its first error it yields nothing more.
type jsonReader struct {
	text    []byte
	source  bytes.Buffer
	decoder jsontext.Decoder
	err     error
}

var jsonReaders = sync.Pool{New: func() any { return new(jsonReader) }}

func readJSON(text []byte) *jsonReader {
	r := jsonReaders.Get().(*jsonReader)
	r.text, r.source, r.err = text, *bytes.NewBuffer(text), nil
	r.decoder.Reset(&r.source, lenient...)
	return r
}

func (r *jsonReader) close() { jsonReaders.Put(r) }

func (r *jsonReader) peek() byte { return byte(r.decoder.PeekKind()) }

// value returns the next value as it is written, or nil after an error.
func (r *jsonReader) value() []byte {
	if r.err != nil {
		return nil
	}
	value, err := r.decoder.ReadValue()
	if r.err = err; err != nil {
		return nil
	}
	end := int(r.decoder.InputOffset())
	return r.text[end-len(value) : end]
}

func (r *jsonReader) enter(kind byte) bool {
	if next := r.peek(); r.err == nil && next == kind {
		_, r.err = r.decoder.ReadToken()
		return true
	} else if r.value(); next != 'n' {
		r.err = cmp.Or(r.err, fmt.Errorf("expected %c before byte %d", kind, r.decoder.InputOffset()))
	}
	return false
}

func (r *jsonReader) more(closing byte) bool {
	if r.err == nil && r.peek() == closing {
		_, r.err = r.decoder.ReadToken()
		return false
	}
	return r.err == nil
}

// members yields the names of an object, which may be null. The loop must read each value.
func (r *jsonReader) members(yield func(name []byte) bool) {
	for entered := r.enter('{'); entered && r.more('}'); {
		if name := r.value(); name == nil || !yield(textOf(name)) {
			return
		}
	}
}

// elements yields before each value of an array, which may be null. The loop must read that value.
func (r *jsonReader) elements(yield func() bool) {
	for entered := r.enter('['); entered && r.more(']') && yield(); {
	}
}

// end returns the first error, or one for text that follows the value.
func (r *jsonReader) end() error {
	if r.err == nil && len(trimSpace(r.text[r.decoder.InputOffset():])) > 0 {
		return errors.New("text follows the JSON")
	}
	if errors.Is(r.err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return r.err
}
