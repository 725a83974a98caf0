package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// A head may have maxHeaderBytes, and gets 431 at the latest after one read more.
	maxHeaderBytes = 32 << 10
	// headTime is how long a client may take for a head, or for a TLS handshake.
	headTime = time.Minute
)

// refusal is the answer to a head that no handler gets to see.
type refusal struct {
	status int
	reason string
}

func (r refusal) Error() string { return r.reason }

// errNoRequest ends a connection without an answer.
var errNoRequest = errors.New("the client has left, or sends no request")

// readHead waits for the next request.
func (s *session) readHead() step {
	waited, ok := s.awaitRequestWhileHolding()
	if !ok {
		return s.open(nil, errNoRequest)
	}
	var r *http.Request
	var err error
	if s.readPlain() {
		r = s.takePlain()
	} else {
		r, err = s.parseHead()
	}
	if err == nil && waited > 0 && !mayBePipelined(r) {
		s.conn.holding.idle.Add(int64(waited))
	}
	return s.open(r, err)
}

func (s *session) readPlain() (isPlain bool) {
	s.plain, s.sparePlain = readPlain(s.in, s.sparePlain), nil
	return s.plain != nil
}

func (s *session) takePlain() *http.Request {
	s.headBytes, s.framing.ended = s.plain.headBytes, true
	return &s.plain.request
}

// parseHead has net/http parse a head that is not plain, and decide where its body ends.
func (s *session) parseHead() (*http.Request, error) {
	buffered, _ := s.in.Peek(s.in.Buffered()) // That reads nothing, and cannot fail.
	s.framing = framing{}
	_, _ = s.framing.Write(buffered)
	s.conn.beginHead()
	r, err := http.ReadRequest(s.in)
	if s.conn.endHead(); err != nil {
		return nil, s.explain(err)
	}
	if !s.framing.hasCaching {
		delete(r.Header, "Cache-Control")
	}
	s.headBytes = headBytes(r)
	return r, cmp.Or(checkHead(r), s.framing.check(r))
}

func headBytes(r *http.Request) int {
	const separatorBytes = 2
	bytes := len(r.RequestURI)
	for _, header := range [...]http.Header{r.Header, r.Trailer} {
		for name, values := range header {
			bytes += len(name)
			for _, value := range values {
				bytes += len(value) + separatorBytes
			}
		}
	}
	return bytes
}

// awaitRequest waits for the first bytes of a request, and dates it by the very first. It skips the empty lines that some old clients send after a POST.
func (s *session) awaitRequest() bool {
	for wanted := len("\r\n\r\n"); ; wanted-- {
		next, err := s.in.Peek(1)
		if err != nil {
			return false
		}
		if !s.afterPost || wanted == 0 || next[0] != '\r' && next[0] != '\n' {
			s.conn.age.begin()
			_, err = s.in.Peek(wanted)
			return err == nil
		}
		_, _ = s.in.Discard(1) // It is in the buffer.
	}
}

// explain says what to answer to a head that could not be parsed.
func (s *session) explain(err error) error {
	switch {
	case s.limit.N <= 0:
		return refusal{http.StatusRequestHeaderFieldsTooLarge, "the head is too long"}
	case errors.Is(err, io.EOF), errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, net.ErrClosed):
		return errNoRequest
	case fmt.Sprintf("%T", err) == "*http.unsupportedTEError": // net/http does not export it.
		return refusal{http.StatusNotImplemented, "the only transfer encoding is chunked"}
	}
	return refusal{http.StatusBadRequest, "the head is malformed"}
}

// checkHead makes the checks that net/http's parser leaves to a server.
func checkHead(r *http.Request) error {
	switch {
	case r.ProtoMajor != 1:
		return refusal{http.StatusHTTPVersionNotSupported, "only HTTP/1 is served"}
	case r.Host == "" && r.ProtoMinor > 0, r.URL.Host == "" && !httpguts.ValidHostHeader(r.Host):
		return refusal{http.StatusBadRequest, "the Host header is missing or malformed"}
	}
	for name := range r.Header {
		// The parser lets "Content-Length : 5" through as an unknown header, which a proxy may have heeded.
		if !httpguts.ValidHeaderFieldName(name) {
			return refusal{http.StatusBadRequest, "a header's name is malformed"}
		}
	}
	if expected := r.Header["Expect"]; expected != nil && expected[0] != "" && !expectsContinue(r) {
		return refusal{http.StatusExpectationFailed, "only 100-continue can be expected"}
	}
	return nil
}

func expectsContinue(r *http.Request) bool {
	return httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue")
}

// refuse is the last thing on a connection, since nobody knows where the next request would begin.
func (s *session) refuse(err error) {
	r, ok := errors.AsType[refusal](err)
	if !ok {
		return
	}
	status := fmt.Sprint(r.status, " ", http.StatusText(r.status))
	_, err = io.WriteString(s.stream, "HTTP/1.1 "+status+"\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n"+status+": "+r.reason)
	if err == nil && (r.status == http.StatusRequestHeaderFieldsTooLarge || r.status == http.StatusLengthRequired) {
		s.linger()
	}
}
