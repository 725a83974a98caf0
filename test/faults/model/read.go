package model

import (
	"net/http"

	"fernhill.example/quarry/test/faults/history"
)

// read returns the state if it explains the answer. A follow counts with its
// headers only, as its body spans many states.
func (s state) read(op *history.Op) []state {
	f := s[slot(op.Name)]
	switch {
	case op.Answer.Status == http.StatusNotFound:
		return s.only(!f.exists())
	case op.Answer.Status == http.StatusRequestedRangeNotSatisfiable:
		return s.only(f.exists() && op.Offset >= f.content.Size())
	case !op.Succeeded():
		return nil
	case op.Kind == history.List:
		return s.only(f.exists() && f.content.Size() == op.Answer.Version.Size)
	case op.Kind == history.Get && !op.ReadExactly(f.content):
		return nil
	default:
		return s.reveal(op.Name, op)
	}
}

// lookups splits a page of a listing into one look at each name that it
// covers. The contract does not say that a listing is a snapshot.
func lookups(list *history.Op) []*history.Op {
	var looks []*history.Op
	listed := list.Answer.Listed
	for _, letter := range history.Names {
		look := *list
		look.Name = string(letter)
		switch {
		case look.Name <= list.Name, len(listed) == 0 && list.Answer.More:
			continue
		case len(listed) > 0 && listed[0].Name == look.Name:
			look.Answer.Version.Size, listed = listed[0].Size, listed[1:]
		default:
			look.Answer.Status = http.StatusNotFound
		}
		looks = append(looks, &look)
	}
	return looks
}
