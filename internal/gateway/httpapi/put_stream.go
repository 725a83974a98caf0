package httpapi

import (
	"bytes"
	"cmp"
	"io"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// growsWhileItArrives is true of the media that a recorder posts. It may be one file for the whole recording, which its playlists list long before it ends.
func (x *exchange) growsWhileItArrives() bool {
	_, repeatable := x.header(keyHeader)
	return httpserver.WasPosted(x.r) && x.upload.IsSegment() && x.r.ContentLength < 0 && !repeatable && !x.digests.Declared() && x.encoding() == "" &&
		x.caller.Allow(keyring.Append, x.name) == nil
}

// putStream replaces the file with the body's first piece, and appends the others. A body that ends within a second is a plain put.
func (x *exchange) putStream() error {
	s := &appendStream{ctx: x.ctx, files: x.Files, next: files.Request{Verb: catalog.Verb_VERB_PUT}}
	if x.lender != nil { // Its headers are not the key holder's word.
		s.next.Name = x.name
	} else if err := cmp.Or(x.describeNewFile(&s.next), x.describeChange(&s.next)); err != nil {
		return err
	}
	pieces := newGatherer()
	pieces.due = false
	x.upload.Streams(pieces.flush)
	return x.stream(s, pieces, func(piece []byte) error {
		if s.last != nil {
			return s.commit(piece)
		}
		var err error
		if decided := x.upload.UndecidedLoan(); decided != nil {
			err = s.commitLent(piece, pieces.readUntil(decided, x.upload.AwaitLoan))
		} else if err = x.upload.AwaitLoan(); err != nil {
			return err
		} else if pieces.hasEnded() { // Its client may have left, so it must undo no later write.
			err = s.commitOnce(piece, bytes.NewReader(piece), int64(len(piece)))
		} else {
			err = s.commit(piece)
		}
		if err == nil {
			s.next = files.Request{Verb: catalog.Verb_VERB_APPEND, Name: x.name, Conditions: &catalog.Conditions{File: new(s.last.File), Size: new(s.last.Size)}}
		}
		return err
	})
}

// commitLent stages the body for as long as its loan is undecided, as ffmpeg may send all of a file before it says anything else.
func (s *appendStream) commitLent(piece []byte, rest *gathered) error {
	defer rest.stop()
	err := s.commitOnce(piece, io.MultiReader(bytes.NewReader(piece), rest), -1)
	if rest.failure != nil {
		return rest.failure
	} else if err == nil {
		s.stored += rest.noteStored()
	}
	return err
}

func (s *appendStream) commitOnce(piece []byte, body io.Reader, length int64) error {
	request := s.next
	request.Body, request.Length, request.KeepMD5 = body, length, true
	info, err := s.files.Serve(s.ctx, &request)
	if err == nil {
		s.advance(info, piece)
	}
	return err
}

// gathered reads from a gatherer while its piece is being committed. It ends with the body, or at a signal, unless its check fails then.
type gathered struct {
	*gatherer
	check   func() error
	stop    func()
	failure error
	// The gatherer's mutex guards these.
	signalled bool
	count     int64
}

func (g *gatherer) readUntil(signal <-chan struct{}, check func() error) *gathered {
	stopped := make(chan struct{})
	r := &gathered{gatherer: g, check: check, stop: func() { close(stopped) }}
	go func() {
		select {
		case <-signal:
		case <-stopped:
		}
		g.update(func() { r.signalled = true })
	}()
	return r
}

func (r *gathered) Read(buffer []byte) (count int, err error) {
	r.update(func() {
		for len(r.pending) == 0 && !r.ended && !r.signalled {
			r.changed.Wait()
		}
		if !r.signalled {
			count = copy(buffer, r.pending)
			r.pending, r.full, r.count = r.pending[count:], false, r.count+int64(count)
		}
	})
	if count > 0 || len(buffer) == 0 {
		return count, nil
	}
	r.failure = r.check()
	return 0, cmp.Or(r.failure, io.EOF)
}

func (r *gathered) noteStored() (count int64) {
	r.update(func() { r.stored, count = r.stored+r.count, r.count })
	return count
}
