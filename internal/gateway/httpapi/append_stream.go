package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A streamed append is a series of ordinary ones. The request's goroutine gathers the body,
// and another commits what has gathered, so that a source that pauses holds back nothing.

// appendStream commits the pieces of one request, in order.
type appendStream struct {
	ctx   context.Context
	files *files.Service
	// next is what the next piece asks for.
	next files.Request

	// first and last describe the pieces that have been committed, if any, and stored counts their bytes.
	first, last *catalog.Info
	stored      int64

	// hasLines is true of all but audio and video. midLine is set while the last piece has left one unfinished,
	// and shared once another writer has come between two pieces.
	hasLines, midLine, shared bool
}

func (x *exchange) appendStream() error {
	s, err := x.beginStream()
	if err != nil {
		return err
	}
	httpserver.AllowPauses(x.r)
	return x.stream(s, newGatherer(), s.commit)
}

func (x *exchange) stream(s *appendStream, pieces *gatherer, commit func(piece []byte) error) (err error) {
	committed := make(chan error, 1)
	go func() { committed <- pieces.drain(s.ready, commit) }()
	readErr := pieces.fill(x.r.Body, func(bytes int64) error { return httpserver.Reserve(x.r, bytes) })
	switch err = <-committed; {
	case err != nil:
	case errors.Is(readErr, files.ErrOverloaded):
		err = readErr
	case readErr != nil:
		err = cmp.Or(x.caller.Revocation(), invalid("the body could not be read: %v", readErr))
	case s.last == nil:
		err = commit(nil) // Even nothing creates the file.
	}
	if s.last == nil {
		return err
	}
	x.w.Header().Set("Quarry-Offset", strconv.FormatInt(s.first.Offset, 10))
	x.w.Header().Set("Quarry-Stored", strconv.FormatInt(s.stored, 10))
	if err != nil { // A 4xx would say that nothing has changed.
		return problem.New(http.StatusServiceUnavailable, problemOf(err).Code, "the stream has ended early, and its first %d bytes are stored: %v", s.stored, err)
	}
	x.showVersion(s.last)
	return nil
}

// isStream also knows a request that was refused before its query was read.
func isStream(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("stream")
}

// beginStream refuses what could be judged only at the body's end, when all of it would have been committed.
func (x *exchange) beginStream() (s *appendStream, err error) {
	if err := x.allowAppend(x.caller, x.name); err != nil {
		return nil, err
	}
	switch _, repeatable := x.header(keyHeader); {
	case !isSet(x.query.Get("stream")):
		return nil, invalid("?stream takes no value, so it cannot heed %.80q", x.query.Get("stream"))
	case repeatable:
		return nil, invalid("a stream takes no %s: to go on after a break, send the rest with the file's size in Quarry-If-Size", keyHeader)
	case x.digests.Declared():
		return nil, invalid("a stream takes no digest, because its bytes are committed before that could be checked")
	case x.encoding() != "":
		return nil, fmt.Errorf("%w: a stream takes the bytes as they are to be stored", files.ErrUnsupportedEncoding)
	}
	kind, _, _ := strings.Cut(strings.ToLower(x.r.Header.Get("Content-Type")), "/")
	s = &appendStream{ctx: x.ctx, files: x.Files, hasLines: kind != "audio" && kind != "video"}
	s.next = files.Request{Verb: catalog.Verb_VERB_APPEND, Name: x.name}
	if s.next.Conditions, err = x.conditions(); err != nil {
		return nil, err
	}
	if s.next.Expiry, err = x.expiry(); err != nil {
		return nil, err
	}
	s.next.Fields, err = x.description(catalog.Verb_VERB_APPEND)
	return s, err
}

const heldLineBytes = 1 << 20

// ready ends a piece at a newline. An unfinished line goes with the next piece, unless another writer is known to be about.
func (s *appendStream) ready(pending []byte) int {
	if !s.hasLines {
		return len(pending)
	}
	if lines := bytes.LastIndexByte(pending, '\n') + 1; lines > 0 || s.shared && len(pending) < heldLineBytes {
		return lines
	}
	return len(pending)
}

// commit appends a piece. The rest of a line goes directly behind its start, or into an empty file if nothing has followed that start, as after a rotation.
func (s *appendStream) commit(piece []byte) error {
	key, asked := rand.Text(), s.next.Conditions
	if !s.midLine || asked != nil && asked.Size != nil {
		return s.commitIf(asked, key, piece)
	}
	err := s.commitIf(&catalog.Conditions{File: new(s.last.File), Size: new(s.last.Size)}, key, piece)
	if !errors.Is(err, files.ErrConditionFailed) {
		return err
	}
	empty := &catalog.Conditions{Size: new(int64(0))}
	if asked != nil {
		empty.File = asked.File
	}
	bucket, prefix, _ := strings.Cut(s.next.Name, "/")
	if start, lookErr := s.files.FindByID(s.ctx, bucket, prefix, s.last.File); lookErr != nil && !errors.Is(lookErr, files.ErrNotFound) {
		return lookErr
	} else if start.Size <= s.last.Size {
		err = s.commitIf(empty, key, piece)
	}
	if errors.Is(err, files.ErrConditionFailed) {
		return fmt.Errorf("%w: the file has changed in the middle of one of the stream's lines", err)
	}
	return err
}

// commitIf waits out an outage.
func (s *appendStream) commitIf(conditions *catalog.Conditions, key string, piece []byte) error {
	backoff := task.Backoff{First: 50 * time.Millisecond, Longest: 2 * time.Second}
	var doubt error
	for attempts := s.files.NewPiece(s.ctx); ; backoff.Sleep(s.ctx, task.System()) {
		request := s.next
		request.Conditions, request.IdempotencyKey, request.Body, request.Length = conditions, key, bytes.NewReader(piece), int64(len(piece))
		info, err := s.files.Serve(sender.With(s.ctx, attempts), &request)
		if err == nil {
			s.advance(info, piece)
			return nil
		}
		status := problemOf(err).Status
		if status == http.StatusServiceUnavailable {
			doubt = err
		}
		if status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests || attempts.Overdue() > 0 {
			if doubt != nil {
				return fmt.Errorf("%w: %s", files.ErrUncertain, err.Error())
			}
			return err
		}
	}
}

// advance notes a piece that has landed. A stream that was placed by its size stays in one piece, and in one file.
func (s *appendStream) advance(info *catalog.Info, piece []byte) {
	if s.first == nil {
		s.first = info
	} else if info.File == s.last.File && info.Offset > s.last.Size {
		s.shared = true
	}
	s.last, s.stored, s.midLine = info, s.stored+int64(len(piece)), s.hasLines && !bytes.HasSuffix(piece, []byte("\n"))
	switch asked := s.next.Conditions; {
	case asked == nil:
	case asked.Size != nil:
		s.next.Conditions = &catalog.Conditions{File: new(info.File), Size: new(info.Size)}
	default:
		s.next.Conditions = &catalog.Conditions{File: new(info.File)}
	}
}
