package httpserver

import (
	"errors"
	"io"
	"net/http"
)

// mostDiscardedBytes bounds what is read and dropped of an unread body, so that its connection can be kept.
const mostDiscardedBytes = 256 << 10

var errBodyLeft = errors.New("the rest of the body was given up")

// body is a request's body. It fails when its sender stands still.
type body struct {
	session *session
	from    io.Reader
	// unread is negative if the length is unknown.
	unread int64
	// uninvited is set while the client may be waiting for 100 Continue.
	uninvited bool
	// err is io.EOF after the last byte. After any other, the next request's place is unknown.
	err error
	// discarded is set once bytes were skipped, so that the handler cannot take what it has read for all.
	discarded bool
}

// begin takes the place of a request's body.
func (b *body) begin(s *session, r *http.Request) {
	if r.ContentLength == 0 {
		*b = body{err: io.EOF}
		return
	}
	*b = body{session: s, from: r.Body, unread: r.ContentLength, uninvited: r.ProtoMinor > 0 && expectsContinue(r)}
	r.Body = b
}

func (b *body) Read(buffer []byte) (count int, _ error) {
	if b.discarded {
		return 0, errBodyLeft
	}
	if b.err != nil {
		return 0, b.err
	}
	if b.uninvited {
		b.session.answer.WriteHeader(http.StatusContinue)
	}
	b.session.conn.allowForRead(b.session.conn.writerStall)
	count, b.err = b.from.Read(buffer)
	b.unread -= int64(count)
	return count, b.err
}

// Close does nothing, as the session deals with what is left.
func (*body) Close() error { return nil }

func (b *body) ended() bool { return b.err == io.EOF } //nolint:errorlint // Only that very error is an end.

// discard reads what is left, unless that is much, and reports whether the body has ended.
func (b *body) discard() bool {
	if b.err == nil && b.unread < mostDiscardedBytes {
		count, _ := io.CopyN(io.Discard, b, mostDiscardedBytes+1) // An error stays in b.
		b.discarded = count > 0
	}
	if b.err == nil {
		b.err = errBodyLeft
	}
	return b.ended()
}
