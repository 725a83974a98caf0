package wire

import (
	"fmt"
	"io"
	"strconv"
	"time"
)

// Request is one HTTP request. Nothing in it is escaped on the way out.
type Request struct {
	Method         string
	Path           string
	Query          string // with its question mark
	Token          string
	IdempotencyKey string
	Headers        []string // "Name: value"

	Body   []byte
	Stream *io.LimitedReader // instead of Body, for one too large to hold

	// GoesWith is the name by whose cell a batch finds its gateway.
	GoesWith string

	// Timeout is the longest silence to bear, if not the default of 30 s.
	Timeout time.Duration
}

func (r *Request) String() string { return r.Method + " " + r.Path + r.Query }

func (r *Request) appendHead(out []byte, host string) []byte {
	out = appendAll(out, r.Method, " ", r.Path, r.Query, " HTTP/1.1\r\nHost: ", host, "\r\nAuthorization: Bearer ", r.Token)
	if r.IdempotencyKey != "" {
		out = appendAll(out, "\r\nIdempotency-Key: ", r.IdempotencyKey)
	}
	for _, header := range r.Headers {
		out = appendAll(out, "\r\n", header)
	}
	length := int64(len(r.Body))
	if r.Stream != nil {
		length = r.Stream.N
	}
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), length, 10)
	return append(out, "\r\n\r\n"...)
}

func appendAll(out []byte, parts ...string) []byte {
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}

// StatusError is an answer other than a success.
type StatusError struct {
	Request string
	Status  int
	Message string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s: status %d %s", e.Request, e.Status, e.Message)
}
