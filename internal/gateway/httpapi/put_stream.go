package httpapi

import (
	"bytes"
	"cmp"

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
		err := x.upload.AwaitLoan()
		if err != nil {
			return err
		} else if pieces.hasEnded() { // Its client may have left, so it must undo no later write.
			err = s.commitOnce(piece)
		} else {
			err = s.commit(piece)
		}
		if err == nil {
			s.next = files.Request{Verb: catalog.Verb_VERB_APPEND, Name: x.name, Conditions: &catalog.Conditions{File: new(s.last.File), Size: new(s.last.Size)}}
		}
		return err
	})
}

func (s *appendStream) commitOnce(piece []byte) error {
	request := s.next
	request.Body, request.Length, request.KeepMD5 = bytes.NewReader(piece), int64(len(piece)), true
	info, err := s.files.Serve(s.ctx, &request)
	if err == nil {
		s.advance(info, piece)
	}
	return err
}
