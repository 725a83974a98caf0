package httpserver

import (
	"bytes"
	"errors"
	"net/http"
)

// framing sees a head's bytes as they arrive, and notes which headers say where the body ends. net/http
// removes those that it does not heed, so its request no longer shows that a sender meant another body.
// It also makes up a Cache-Control from a Pragma, which would be kept with a file.
type framing struct {
	// start is the beginning of the current line, and length how much of it is filled.
	start  [len("transfer-encoding:")]byte
	length int

	ended, hasLength, hasEncoding, hasCaching bool
}

// Write ignores what comes after the head.
func (f *framing) Write(arrived []byte) (int, error) {
	for rest := arrived; !f.ended; {
		line, after, whole := bytes.Cut(rest, []byte("\n"))
		if f.length += copy(f.start[f.length:], line); !whole {
			break
		}
		start := f.start[:f.length]
		f.ended = len(start) == 0 || string(start) == "\r"
		f.hasLength = f.hasLength || beginsWith(start, "content-length:")
		f.hasEncoding = f.hasEncoding || beginsWith(start, "transfer-encoding:")
		f.hasCaching = f.hasCaching || beginsWith(start, "cache-control:")
		rest, f.length = after, 0
	}
	return len(arrived), nil
}

func beginsWith(line []byte, name string) bool {
	return len(line) >= len(name) && bytes.EqualFold(line[:len(name)], []byte(name))
}

// check refuses a request whose body could be taken for a shorter one, or for none (RFC 9112, 6.1).
func (f *framing) check(r *http.Request) error {
	switch {
	case f.hasLength && f.hasEncoding:
		return refusal{http.StatusBadRequest, "a request has Content-Length or Transfer-Encoding, not both"}
	case r.ProtoMinor > 0 || f.hasLength:
	case r.Method == http.MethodPut || r.Method == http.MethodPatch || f.hasEncoding:
		return refusal{http.StatusLengthRequired, errNoLength.Error()}
	case r.Method == http.MethodPost: // Many need no body, and nginx passes those on in just this way.
		r.Body, r.ContentLength = unframedBody{}, -1
	}
	return nil
}

// errNoLength is what a handler gets that reads the body of a POST in HTTP/1.0 without a length.
var errNoLength = errors.New("HTTP/1.0 needs a Content-Length, and has no chunks")

// unframedBody never ends, so it passes for no empty body, and its connection serves no further request.
type unframedBody struct{}

func (unframedBody) Read([]byte) (int, error) { return 0, errNoLength }
func (unframedBody) Close() error             { return nil }
