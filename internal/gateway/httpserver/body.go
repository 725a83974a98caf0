package httpserver

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// mostDiscardedBytes bounds what is read and dropped of an unread body before its answer is sent. If more
// is left, the connection ends, unless KeepPipeline was called.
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
	// skippable is set if the connection is kept however much is left.
	skippable bool
	// pause is set by AllowPauses.
	pause time.Duration
}

// AllowPauses lets an admitted request's client stand still in its body for as long as the source of a stream may,
// while its machine is alive. That does not go for what the handler leaves unread, as no limit counts the request then.
func AllowPauses(r *http.Request) {
	if s := sessionOf(r); s != nil && s.conn.request.Held() > 0 {
		s.body.pause = streamPause
	}
}

// KeepPipeline has whatever a handler leaves of a write's body read and dropped, however long it is. The
// writes behind it on the connection are then still carried out, as are those behind an answer that its client
// has left. It lets a stranger do nothing new, since the connection may be closed meanwhile to make room.
func KeepPipeline(r *http.Request) {
	if s := sessionOf(r); s != nil {
		s.keepsPipeline, s.body.skippable = true, s.conn.answerOptional.Load()
	}
}

// BodyArrived reports whether the rest of a request's body can be read without waiting for its client.
func BodyArrived(r *http.Request) bool {
	s := sessionOf(r)
	return s != nil && s.body.arrived()
}

func (b *body) arrived() bool {
	return b.unread == 0 || b.unread > 0 && b.unread <= int64(b.session.in.Buffered()+b.session.plain.gatheredBytes())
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

func (b *body) Read(buffer []byte) (int, error) {
	if b.discarded {
		return 0, errBodyLeft
	}
	if b.err != nil {
		return 0, b.err
	}
	b.session.conn.age.step()
	mayWait := !b.arrived()
	count, err := b.read(buffer, b.pause)
	if mayWait {
		b.session.conn.age.resume()
	}
	if b.ended() {
		b.session.lookForClosure()
	}
	return count, err
}

// leftover is a body as the session reads it, which goes on when the handler may not.
type leftover body

func (b *leftover) Read(buffer []byte) (int, error) { return (*body)(b).read(buffer, 0) }

// read waits for a writerStall, and for a pause beyond that.
func (b *body) read(buffer []byte, pause time.Duration) (count int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.uninvited {
		b.session.answer.WriteHeader(http.StatusContinue)
	}
	if !b.arrived() {
		b.session.conn.allowForRead(b.session.conn.writerStall + pause)
	}
	count, b.err = b.from.Read(buffer)
	b.unread -= int64(count)
	return count, b.err
}

// Close does nothing, as the session deals with what is left.
func (*body) Close() error { return nil }

func (b *body) ended() bool { return b.err == io.EOF } //nolint:errorlint // Only that very error is an end.

// discard reads what is left, unless that is much. It reports whether the body has ended, or skip can end it.
func (b *body) discard() bool {
	if b.err == nil && !b.discarded && b.unread < mostDiscardedBytes {
		count, _ := io.CopyN(io.Discard, (*leftover)(b), mostDiscardedBytes+1) // An error stays in b.
		b.discarded = count > 0
	}
	if b.err == nil && b.skippable {
		b.discarded = true
	} else if b.err == nil {
		b.err = errBodyLeft
	}
	return b.err == nil || b.ended()
}

// skip reads all that discard has left.
func (b *body) skip() {
	if b.err == nil {
		_, _ = io.Copy(io.Discard, (*leftover)(b)) // An error stays in b.
	}
}
