package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"time"
)

// shortBodyBytes is the longest body that is held back, so that the head can tell its length.
const shortBodyBytes = 2 << 10

// answer is an http.ResponseWriter. A handler must not set Connection, Date or Transfer-Encoding,
// and must name its trailers beforehand, each in a Trailer header of its own.
type answer struct {
	session *session
	request *http.Request
	// draft is nil until the handler begins to answer, so a request that waits holds none.
	*draft

	// status is zero until the handler's headers have been written.
	status int
	// length is that of the body, or -1 while it is unknown.
	length, written int64
	hasType         bool
	trailers        []string

	// sink takes the body, and is nil until the head is complete. It is chunks, if that is set.
	sink   io.Writer
	chunks io.WriteCloser
	// last is set if the connection ends with this answer, and failed if that is because of a write.
	last, failed bool
	// endsByClosing is set while an orderly close would tell the client that the body is whole.
	endsByClosing bool
}

// draft is the memory of an answer.
type draft struct {
	header http.Header
	// fields are the lines that Fields has added.
	fields []byte
	out    *bufio.Writer
	// shortBody is what has been written while the head was not complete.
	shortBody []byte
}

var drafts = sync.Pool{New: func() any { return &draft{header: http.Header{}, out: bufio.NewWriter(nil)} }}

func (a *answer) Header() http.Header {
	if a.draft == nil {
		a.draft = drafts.Get().(*draft)
		a.out.Reset(a.session.stream)
	}
	return a.header
}

// WriteHeader writes all of the head that the handler decides. A bufio.Writer keeps
// its first error, so here and below only the last write is checked.
func (a *answer) WriteHeader(status int) {
	if a.status != 0 {
		return
	}
	// A client that is refused before it was invited may or may not send its body, unless it has begun to.
	body := &a.session.body
	a.last = body.uninvited && status != http.StatusContinue && (!body.skippable || !a.session.hasInput())
	body.uninvited = false
	header := a.Header()
	writeStatus(a.out, a.request, status)
	if status == http.StatusContinue {
		_, _ = a.out.WriteString("\r\n")
		_ = a.note(a.out.Flush()) // If the client has gone, its body fails.
		return
	}
	a.status, a.length = status, -1
	if declared := header["Content-Length"]; declared != nil {
		if length, err := strconv.ParseUint(declared[0], 10, 63); err == nil {
			a.length = int64(length)
		}
		delete(header, "Content-Length")
	}
	if status == http.StatusNotModified {
		delete(header, "Content-Type")
	}
	_, a.hasType = header["Content-Type"]
	a.trailers = header["Trailer"]
	writeFields(a.out, header)
	_, _ = a.out.Write(a.fields)
}

func (a *answer) mayHaveBody() bool {
	return a.status != http.StatusNoContent && a.status != http.StatusNotModified
}

func (a *answer) Write(data []byte) (int, error) {
	a.begin()
	switch {
	case len(data) == 0:
		return 0, nil
	case !a.mayHaveBody():
		return 0, http.ErrBodyNotAllowed
	case a.length >= 0 && a.written+int64(len(data)) > a.length:
		a.last = true
		return 0, http.ErrContentLength
	}
	if a.written += int64(len(data)); a.sink == nil && a.written <= shortBodyBytes {
		a.shortBody = append(a.shortBody, data...)
		return len(data), nil
	}
	a.endHead(data)
	count, err := a.sink.Write(data)
	return count, a.note(err)
}

// FlushError is for http.ResponseController.
func (a *answer) FlushError() error {
	a.begin()
	a.endHead(nil)
	return a.note(a.out.Flush())
}

func (a *answer) begin() {
	if a.status == 0 {
		a.WriteHeader(http.StatusOK)
	}
}

// endHead says how the body and the connection will end, unless that has been done.
// next is the part of the body that is about to be written.
func (a *answer) endHead(next []byte) {
	if a.sink != nil {
		return
	}
	a.sink = a.out
	switch {
	case !a.mayHaveBody():
	case a.length >= 0:
		writeField(a.out, "Content-Length", strconv.FormatInt(a.length, 10))
	case a.request.Method == http.MethodHead:
	case a.request.ProtoMinor > 0:
		writeField(a.out, "Transfer-Encoding", "chunked")
		a.chunks = httputil.NewChunkedWriter(a.out)
		a.sink = a.chunks
	default:
		a.last, a.endsByClosing = true, true // HTTP/1.0 has no other way to end it.
		a.session.conn.resetOnClose(true)
	}
	if a.request.Method == http.MethodHead {
		a.sink = io.Discard
	}
	if !a.hasType && a.written > 0 {
		writeField(a.out, "Content-Type", http.DetectContentType(append(a.shortBody, next[:min(len(next), 512)]...)))
	}
	// The request's body is read first, since some clients read nothing before they have sent all.
	a.last = a.last || a.request.Close || a.session.conn.age.stale.Load() || a.session.mustStop() || !a.session.body.discard()
	if keptByDefault := a.request.ProtoMinor > 0; keptByDefault && a.last {
		writeField(a.out, "Connection", "close")
	} else if !keptByDefault && !a.last {
		writeField(a.out, "Connection", "keep-alive")
	}
	writeField(a.out, "Date", FormatTime(time.Now()))
	_, _ = a.out.WriteString("\r\n")
	_, _ = a.sink.Write(a.shortBody)
}

// finish sends the rest, and reports whether the connection can carry another answer.
func (a *answer) finish() bool {
	a.begin()
	onlyHead := a.request.Method == http.MethodHead
	if a.sink == nil && a.length < 0 && a.trailers == nil && (a.written > 0 || !onlyHead) {
		a.length = a.written
	}
	if a.endHead(nil); a.chunks != nil {
		_ = a.chunks.Close()
		for _, name := range a.trailers {
			for _, value := range a.header[name] {
				writeField(a.out, name, value)
			}
		}
		_, _ = a.out.WriteString("\r\n")
	}
	reusable := a.out.Flush() == nil && !a.last && (a.written >= a.length || onlyHead || !a.mayHaveBody())
	if a.endsByClosing && !a.failed {
		a.endsByClosing = false
		a.session.conn.resetOnClose(false)
	}
	a.release()
	return reusable
}

// abandon follows a handler that has panicked. The client gets no end, so it cannot take the answer for a whole one.
func (a *answer) abandon() {
	if a.draft != nil && a.sink != nil {
		_ = a.out.Flush() // The connection is closed either way.
	}
	if a.endsByClosing {
		_ = a.session.conn.Close() // Before TLS can announce an orderly end.
	}
}

func (a *answer) release() {
	clear(a.header)
	a.shortBody, a.fields = a.shortBody[:0], a.fields[:0]
	a.out.Reset(nil)
	drafts.Put(a.draft)
	a.draft = nil
}

// note takes the result of a write.
func (a *answer) note(err error) error {
	if err != nil {
		a.failed = true
		a.session.watch.noteHangUp()
	}
	return err
}
