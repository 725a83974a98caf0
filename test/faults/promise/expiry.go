package promise

import (
	"net/http"
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// notEarly: a file is there until its expiry. It counts the answers about files
// that had an expiry.
func notEarly(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		if len(f.writes) == 0 || unbinds(r.families[f.ops[0].Family]) {
			continue
		}
		first, last := f.writes[0], f.writes[len(f.writes)-1]
		expires := last.Answer.Version.Expires
		for _, op := range r.families[first.Family] {
			alive := op.Call > first.Return && (expires == 0 || op.Return+history.ClockError < expires)
			if alive && op.Name == first.Name && op.Kind != history.List && op.Answer.Status != 0 {
				v.count(expires != 0)
				v.require(op.Answer.Status != http.StatusNotFound, "a file was gone before its expiry", last, op)
			}
		}
	}
}

// staysExpired: from its expiry on a file answers 404, and nothing brings it
// back. It counts the files that were seen to be gone after their expiry.
func staysExpired(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		if len(f.writes) == 0 {
			continue
		}
		last, latest := f.writes[len(f.writes)-1], f.ops[len(f.ops)-1]
		expires, family := last.Answer.Version.Expires, r.families[last.Family]
		v.require(expires == 0 || latest.Call < expires+history.ClockError, "a file answered after its expiry", last, latest)
		if expires == 0 || unbinds(family) {
			continue
		}
		gone := slices.IndexFunc(family, func(op *history.Op) bool {
			return op.Name == last.Name && op.Answer.Status == http.StatusNotFound && op.Call > last.Return
		})
		if gone >= 0 {
			v.count(true)
			v.require(latest.Call < family[gone].Return, "an expired file came back", family[gone], latest)
		}
	}
}
