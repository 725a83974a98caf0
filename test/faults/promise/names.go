package promise

import (
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/test/faults/history"
)

// identity: an id belongs to one file, and appears under another name only
// through a link or a rename. It counts those.
func identity(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		if len(f.writes) == 0 {
			v.require(false, "no write made this file", f.ops[0])
			continue
		}
		birth := f.writes[0]
		names := birth.Name
		for _, op := range f.ops {
			if op.Kind == history.Link || op.Kind == history.Rename {
				v.count(true)
				names += op.Target
			}
		}
		for _, op := range f.ops {
			v.require(op.Family == birth.Family && strings.Contains(names, op.Name), "an id was used for two files", birth, op)
		}
	}
}

// listing: a page is in key order, begins after the given key and keeps its
// limit. What it says of each name is left to linearizable. It counts the pages
// with several files.
func listing(r *record, v *Verdict) {
	for _, op := range r.Ops {
		if op.Kind != history.List || !op.Succeeded() {
			continue
		}
		v.count(len(op.Answer.Listed) > 1)
		v.require(int64(len(op.Answer.Listed)) <= op.Length, "a page is over its limit", op)
		before := op.Name
		for _, line := range op.Answer.Listed {
			v.require(before < line.Name && strings.Contains(history.Names, line.Name), "a key is out of place", op)
			before = line.Name
		}
	}
}

// documentedErrors: each refusal has a documented code that fits its status.
// It counts the refusals.
func documentedErrors(r *record, v *Verdict) {
	codes := map[history.API]map[int][]string{history.Native: {
		http.StatusBadRequest:                   {"expiry_in_past"},
		http.StatusNotFound:                     {"not_found"},
		http.StatusConflict:                     {"exists", "idempotency_conflict", inputsChanged},
		http.StatusPreconditionFailed:           {"precondition_failed"},
		http.StatusRequestedRangeNotSatisfiable: {"range_not_satisfiable"},
	}, history.S3: {
		http.StatusBadRequest:                   {"InvalidWriteOffset"},
		http.StatusNotFound:                     {"NoSuchKey"},
		http.StatusConflict:                     {"ConditionalRequestConflict"},
		http.StatusPreconditionFailed:           {"PreconditionFailed"},
		http.StatusRequestedRangeNotSatisfiable: {"InvalidRange"},
	}}
	for _, op := range r.Ops {
		if op.Answer.Status != 0 && !op.Succeeded() && op.Kind != history.Head {
			v.count(true)
			v.require(slices.Contains(codes[op.API][op.Answer.Status], op.Answer.Code), "a well-formed request got this refusal", op)
		}
	}
}
