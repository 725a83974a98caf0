package promise

import "fernhill.example/quarry/test/faults/history"

// rules: once a bucket's rule is set, it gives new files their expiry through
// every gateway, and leaves alone those that exist. It counts the writes under a rule.
func rules(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		for i, op := range f.writes {
			if !op.Ruled {
				continue
			}
			v.count(true)
			expires := op.Answer.Version.Expires
			if i > 0 && op.Kind == history.Append {
				v.require(expires == 0 || f.writes[i-1].Answer.Version.Expires != 0, "a rule gave an expiry to a file that existed", op)
				continue
			}
			born := expires - op.Expiry.TTL
			v.require(op.Call-history.ClockError <= born && born <= op.Return+history.ClockError, "a new file did not get the rule's expiry", op)
		}
	}
}
