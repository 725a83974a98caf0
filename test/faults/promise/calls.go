package promise

import (
	"net/http"

	"fernhill.example/quarry/test/faults/history"
)

// callsOnce: a call on a bucket, its rules or a key takes effect once, however its attempts
// overlap and however late they come. So each gets the first success's answer, and a look finds
// what the last change left. It counts the attempts that ended after a later change had begun.
func callsOnce(r *record, v *Verdict) {
	first := map[uint64]history.Call{} // the earliest success of each change
	for _, call := range r.Calls {
		if known, ok := first[call.Change]; call.Succeeded() && (!ok || call.Return < known.Return) {
			first[call.Change] = call
		}
	}
	begun := map[string][]history.Call{} // the first attempt at each change, by subject
	for _, call := range r.Calls {
		if changes := begun[call.Subject]; call.Verb != history.Look && (len(changes) == 0 || changes[len(changes)-1].Change < call.Change) {
			begun[call.Subject] = append(changes, call)
		}
	}
	for _, call := range r.Calls {
		var last uint64
		for _, change := range begun[call.Subject] {
			if change.Call < call.Return {
				last = change.Change
			}
		}
		switch {
		case call.Status == 0:
		case call.Verb == history.Look:
			found := call.Succeeded() || call.Status == http.StatusNotFound
			v.require(found && call.State == first[last].State, "a bucket or a key is not as its last change left it", first[last], call)
		default:
			v.count(call.Change < last)
			want := first[call.Change]
			v.require(call.Status == want.Status && call.State == want.State, "an attempt did not get the first success's answer", want, call)
		}
	}
}
