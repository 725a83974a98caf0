// Package promise checks a history against each promise in PROMISES.md.
//
// Each checker is small and stands alone, so that a violation names the promise
// that was broken. The first, linearizability, overlaps with most others and
// also sees what they skip. A checker counts the cases that put its promise to
// the test, and a promise that was never put to the test has not passed.
package promise

import (
	"fmt"
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

type checker func(*record, *Verdict)

type promise struct {
	name  string
	check checker
}

var promises = []promise{
	{"linearizable", linearizable},
	{"saved", saved},
	{"one version", oneVersion},
	{"slow reader", slowReader},
	{"chunks outlive", chunksOutlive},
	{"made permanent", madePermanent},
	{"repack unseen", repackUnseen},
	{"repack refused", repackRefused},
	{"writes pass repacks", writesPassRepacks},
	{"no orphans", noOrphans},
	{"heals", heals},
	{"appends", appends},
	{"at most once", atMostOnce},
	{"conditions", conditions},
	{"not early", notEarly},
	{"whole life", wholeLife},
	{"stays expired", staysExpired},
	{"identity", identity},
	{"follow", follow},
	{"listing", listing},
	{"errors", documentedErrors},
	{"lines kept", linesKept},
	{"lines once", linesOnce},
	{"by time", byTime},
}

// widePromises are put to the test only by the wide workload, on a cluster
// that has racks and stripes, and loses nodes for good.
var widePromises = []promise{
	{"both doors", bothAPIs},
	{"uploads", uploads},
	{"batch order", batchOrder},
	{"compressed reads", compressedReads},
	{"primed reads", primedReads},
	{"striped reads", stripedReads},
	{"tiers", tiers},
	{"spread", spread},
	{"rules", rules},
	{"new keys", newKeys},
	{"rights", rights},
	{"revoked keys", revokedKeys},
	{"removed stores", removedStores},
	{"keeps serving", keepsServing},
	{"calls once", callsOnce},
	{"long files", longFiles},
	{"rebuilt", rebuilt},
}

// fullPromise is judged wherever a fault filled the stores, which takes disks of their own.
var fullPromise = promise{"full cluster", fullCluster}

// Verdict is how one promise fared.
type Verdict struct {
	Promise    string
	Exercised  int
	Violations int
	Evidence   []string // of the first few violations
}

const evidenceLimit = 5

// Held reports whether the promise was put to the test and never broken.
func (v *Verdict) Held() bool { return v.Exercised > 0 && v.Violations == 0 }

func (v *Verdict) count(exercised bool) {
	if exercised {
		v.Exercised++
	}
}

// require notes a violation, with what shows it, unless the condition holds.
func (v *Verdict) require(holds bool, complaint string, witnesses ...any) {
	if holds {
		return
	}
	if v.Violations++; v.Violations > evidenceLimit {
		return
	}
	for _, witness := range witnesses {
		complaint += fmt.Sprintf("\n    %+v", witness)
	}
	v.Evidence = append(v.Evidence, complaint)
}

// Check judges a history.
func Check(h *history.History) Report { return check(h, promises) }

// CheckWide judges a history of the wide workload.
func CheckWide(h *history.History) Report { return check(h, slices.Concat(promises, widePromises)) }

func check(h *history.History, promises []promise) Report {
	if slices.ContainsFunc(h.Faults, func(f history.Fault) bool { return f.Full }) {
		promises = append(slices.Clip(promises), fullPromise)
	}
	promises = slices.Concat(promises, programPromises(h))
	r := index(h)
	report := Report{Ops: len(h.Ops), Pauses: pauses(h)}
	for _, promise := range promises {
		verdict := &Verdict{Promise: promise.name}
		promise.check(r, verdict)
		report.Verdicts = append(report.Verdicts, verdict)
	}
	return report
}
