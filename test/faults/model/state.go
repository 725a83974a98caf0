// Package model is the public contract as a sequential program, and asks
// porcupine whether a family's history could have come from it.
//
// The program is nondeterministic in two ways. Near its expiry a file may be
// there or gone, though once gone it stays so; and a write in doubt may or may
// not happen.
package model

import (
	"strings"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// state is the file behind each name of a family. Linked names hold copies.
type state [len(history.Names)]file

type file struct {
	facts
	content content.Content
}

// facts is everything by which two files differ. What the cluster chooses
// itself is empty, or a bound, until an answer reveals it.
type facts struct {
	birth  uint64 // the operation that made the file; zero if there is no file
	digest uint64
	asPut  bool // its content came by one put

	id         string
	etag       string
	formerETag string // what etag must not turn out to be
	version    int64
	exact      bool // else version is a lower bound

	expiry                     history.Expiry
	created, modified, expires span
}

func (f file) exists() bool { return f.birth != 0 }

func slot(name string) int { return strings.Index(history.Names, name) }

// replace puts another file behind every name of the one with this birth.
func (s state) replace(birth uint64, with file) state {
	for i := range s {
		if s[i].birth == birth {
			s[i] = with
		}
	}
	return s
}

// unbind removes a name. The contract leaves open whether that raises the
// version which the file's other names show.
func (s state) unbind(name string) state {
	f := s[slot(name)]
	f.exact = false
	s = s.replace(f.birth, f)
	s[slot(name)] = file{}
	return s
}

func (s state) equal(other state) bool {
	for i := range s {
		if s[i].facts != other[i].facts {
			return false
		}
	}
	return true
}

// reveal checks an answer's description of the named file, and learns from it.
func (s state) reveal(name string, op *history.Op) []state {
	f, seen := s[slot(name)], op.Answer.Version
	agrees := f.exists() && seen.Size == f.content.Size() &&
		(f.etag == seen.ETag || f.etag == "" && f.formerETag != seen.ETag)
	f.etag, f.formerETag = seen.ETag, ""
	if op.API == history.S3 {
		return s.replace(f.birth, f).only(agrees && seen.ETag != "")
	}
	agrees = agrees && seen.FileID != "" && (f.id == "" || f.id == seen.FileID) &&
		(f.version == seen.Number || !f.exact && f.version < seen.Number) &&
		f.expires.contains(seen.Expires)
	f.id, f.version, f.exact, f.expires = seen.FileID, seen.Number, true, span{seen.Expires, seen.Expires}
	return s.replace(f.birth, f).only(agrees)
}

// only returns the state as the one outcome of a step, or no outcome.
func (s state) only(possible bool) []state {
	if !possible {
		return nil
	}
	return []state{s}
}
