package promise

import (
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// earliness is how much of its life a file may lose: the 100 ms by which the cluster's
// time may differ from most of its clocks, and the rest for theirs from the client's.
const earliness = 250 * time.Millisecond

// wholeLife: a TTL counts from no earlier than the write that starts it, whatever
// a minority of clocks says. It counts such writes during faults.
func wholeLife(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		var expiry history.Expiry
		for i, op := range f.writes {
			creates := i == 0 || op.Kind == history.Put
			if creates || op.Kind == history.SetExpiry {
				expiry = op.Expiry
			}
			slides := expiry.Sliding && (op.Kind == history.Append || op.Kind == history.Overwrite)
			if expiry.TTL != 0 && (creates || slides) {
				v.count(slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return f.Start < op.Return && op.Call < f.End }))
				v.require(op.Call+expiry.TTL-earliness <= op.Answer.Version.Expires, "a file got less than its TTL", op)
			}
		}
	}
}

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
			alive := op.Call > first.Return && (expires == 0 || op.Return+earliness < expires)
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
