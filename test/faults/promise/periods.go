package promise

import (
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// byTime wants each append of a period whole, and none that lies more than a second outside it.
func byTime(r *record, v *Verdict) {
	for _, read := range r.PeriodReads {
		appends := read.Appends
		read.Appends = nil
		v.require(read.Status == http.StatusOK && read.Sound, "a read by time did not get a span of its file", read)
		for _, a := range appends {
			earliest, latest := a.Call-history.ClockError, a.Return+history.ClockError
			whole, absent := read.From <= a.From && a.To <= read.To, a.To <= read.From || read.To <= a.From
			within := read.Since <= earliest && latest < read.Until
			outside := latest < read.Since-time.Second || earliest > read.Until+time.Second
			v.count(read.Repacked && (within || outside))
			v.require(whole || absent && !within, "a read by time lacks an append, or a part of one", read, a)
			v.require(absent || !outside, "a read by time has an append from over a second outside its period", read, a)
		}
	}
}
