package promise

import (
	"net/http"
	"slices"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// drillPromises are each put to the test by one kind of drill.
var drillPromises = []promise{
	{"late attempts", lateAttempts},
	{"commands hold", commandsHold},
	{"repaired around", repairedAround},
	{"goes on", goesOn},
	{"logs stay whole", logsStayWhole},
	{"unheard writes", unheardWrites},
}

// CheckDrill judges the history of a drill, which is too short to put every promise to the test.
// It must do so for those that it is about, and may break none of those on what files hold.
func CheckDrill(h *history.History, about ...string) Report {
	about = append(slices.Clip(about), "linearizable", "saved", "heals")
	judged := append(slices.Clip(about), "one version", "appends", "at most once", "conditions", "identity")
	report := check(h, slices.DeleteFunc(slices.Concat(promises, drillPromises), func(p promise) bool { return !slices.Contains(judged, p.name) }))
	report.Verdicts = slices.DeleteFunc(report.Verdicts, func(v *Verdict) bool {
		return v.Exercised+v.Violations == 0 && !slices.Contains(about, v.Promise)
	})
	for _, name := range about {
		if !slices.ContainsFunc(report.Verdicts, func(v *Verdict) bool { return v.Promise == name }) {
			panic("there is no promise named " + name)
		}
	}
	return report
}

// lateAttempts: an attempt that waited in a paused gateway, and that its client had given up, undoes no
// write that was sent afterwards, with a key or without. It counts the reads after that gateway woke.
func lateAttempts(r *record, v *Verdict) {
	for _, ops := range r.families {
		var abandoned, newer *history.Op
		for _, op := range ops {
			switch {
			case op.Abandoned != 0:
				abandoned = op
			case abandoned != nil && op.Kind.Writes():
				newer = op
			case newer != nil && newer.Acknowledged() && op.Kind == history.Get && op.Name == newer.Name && op.Answer.Status != 0:
				v.count(op.Call > r.Healed())
				stands := op.Succeeded() && op.Answer.Version.ETag == newer.Answer.Version.ETag
				if newer.Kind == history.Delete {
					stands = op.Answer.Status == http.StatusNotFound
				}
				v.require(stands, "an abandoned attempt undid a newer write", abandoned, newer, op)
			}
		}
	}
}

// commandsHold: what a command has confirmed stays so until another command about the same subject, whatever
// runs beside it and however late an earlier one arrives. It counts the looks after a confirmed command.
func commandsHold(r *record, v *Verdict) {
	commands := map[string][]history.Call{}
	for _, call := range r.Calls {
		earlier := commands[call.Subject]
		switch {
		case call.Verb == history.Command:
			commands[call.Subject] = append(earlier, call)
		case call.Verb == history.Look && call.Status != 0 && len(earlier) > 0:
			last := earlier[len(earlier)-1]
			// One that failed may still take effect, and one that ran beside the last may have come after it.
			rival := func(c history.Call) bool { return c.State != last.State && (!c.Succeeded() || c.Return > last.Call) }
			if last.Succeeded() && last.Return < call.Call && !slices.ContainsFunc(earlier, rival) {
				v.count(true)
				v.require(call.State == last.State, "what a command confirmed is not so", last, call)
			}
		}
	}
}

// repairedAround: a store that runs, but whose copies are of no use, is named in the status, and its
// copies are replaced with no operator. It counts the files that had a copy on it.
func repairedAround(r *record, v *Verdict) {
	for _, fault := range r.Faults {
		if fault.Ailing == "" {
			continue
		}
		v.require(fault.Noticed, "the status never named an ailing store", fault)
		names := func(layout *history.Op) bool {
			return slices.ContainsFunc(layout.Answer.Storage.Places, func(p history.Place) bool { return slices.Contains(p.Stores, fault.Ailing) })
		}
		for _, f := range r.files {
			layouts := slices.DeleteFunc(slices.Clone(f.ops), func(op *history.Op) bool { return op.Kind != history.Layout || op.Return > fault.End })
			if len(layouts) > 0 && f.ops[0].Stock && layouts[0].Return < fault.Start && names(layouts[0]) {
				v.count(true)
				last := layouts[len(layouts)-1]
				v.require(!names(last), "a copy on an ailing store was not replaced", fault, last)
			}
		}
	}
}

// goesOn: every shard takes writes again while the fault lasts. It judges no speed, since
// the fault waits for that. It counts the probes.
func goesOn(r *record, v *Verdict) {
	for _, fault := range r.Faults {
		for _, op := range r.Ops {
			if fault.Probed && op.Probe && fault.Start < op.Call && op.Call < fault.End {
				v.count(true)
				v.require(op.Acknowledged() && op.End < fault.End, "a shard took no write for as long as the fault lasted", fault, op)
			}
		}
	}
}

// logsStayWhole: a change of class or metadata takes no append out of a log, whether it is
// done or refused. Such a log has one writer. It counts the whole reads after such a change.
func logsStayWhole(r *record, v *Verdict) {
	for _, ops := range r.recopied {
		var log content.Content
		for _, op := range ops {
			switch {
			case op.Kind == history.Append:
				v.require(op.Acknowledged() && op.Answer.Offset == log.Size(), "an append did not land behind those before it", op)
				log = op.Applied(log)
			case op.Kind == history.Get && op.Name == "a" && op.Answer.Status != 0:
				v.count(readWhole(op))
				v.require(op.Succeeded() && op.ReadExactly(log), "a log is not its acknowledged appends", op)
			}
		}
	}
}

// unheardWrites: a sound cluster stores a whole put although its sender has left. It counts those puts.
func unheardWrites(r *record, v *Verdict) {
	for _, ops := range r.families {
		if put := ops[0]; put.Unheard {
			v.count(true)
			stored := slices.ContainsFunc(ops, func(op *history.Op) bool { return readWhole(op) && op.ReadExactly(put.Applied(content.Content{})) })
			v.require(stored, "a whole put was dropped because its sender had left", put)
		}
	}
}
