package model

import (
	"net/http"
	"strings"

	"fernhill.example/quarry/test/faults/history"
)

// grounds is why a write can be refused. The contract ranks no reason above
// another, so any status that applies is right.
type grounds struct {
	statuses []int
	certain  bool // the write must be refused
}

func (g *grounds) may(applies bool, statuses ...int) {
	if applies {
		g.statuses = append(g.statuses, statuses...)
	}
}

func (g *grounds) must(applies bool, statuses ...int) {
	g.may(applies, statuses...)
	g.certain = g.certain || applies
}

func (s state) groundsToRefuse(op *history.Op) grounds {
	var g grounds
	f, now := s[slot(op.Name)], during(op)
	creates := op.Kind == history.Put || op.Kind == history.Append
	if op.API == history.S3 {
		g.asS3Has(op, f)
	} else {
		g.must(!f.exists() && !creates, http.StatusNotFound)
	}

	switch op.Kind {
	case history.Link:
		g.must(s[slot(op.Target)].exists(), http.StatusConflict)
	case history.Rename:
		g.must(op.Condition.Absent && s[slot(op.Target)].exists(), http.StatusPreconditionFailed, http.StatusConflict)
	case history.SetExpiry:
		expires := f.withExpiry(op.Expiry).expires
		g.may(f.exists() && expires.mayHavePassed(now), http.StatusBadRequest)
		g.must(f.exists() && expires.hasPassed(now), http.StatusBadRequest)
	default:
		g.may(op.Assembled && span{op.Expiry.At, op.Expiry.At}.mayHavePassed(now), http.StatusNotFound)
		g.may(span{op.Expiry.At, op.Expiry.At}.mayHavePassed(now), http.StatusBadRequest)
		g.test(op.Condition, f)
	}
	return g
}

// asS3Has adds where S3 differs: deleting nothing is a success, an append names its offset,
// and a move is kept from deleting what has grown since its download.
func (g *grounds) asS3Has(op *history.Op, f file) {
	needsFile := op.Kind == history.Rename || op.Condition.ETag != "" || op.Offset > 0
	g.must(!f.exists() && needsFile, http.StatusNotFound)
	g.must(op.Kind == history.Append && op.Offset != f.content.Size(), http.StatusBadRequest)
	g.may(op.AfterDownload && strings.Trim(op.Condition.ETag, "*") == "" && f.exists() && !f.asPut, http.StatusConflict)
}

func (g *grounds) test(condition history.Condition, f file) {
	const failed = http.StatusPreconditionFailed
	// A value that no answer has revealed yet may be the wanted one or not.
	compare := func(wanted, actual string) {
		g.may(wanted != actual, failed)
		g.must(wanted != actual && actual != "", failed)
	}
	switch {
	case condition == history.Condition{}:
	case condition.Absent:
		g.must(f.exists(), failed)
	case !f.exists():
		g.must(true, failed)
	case condition.Size != 0:
		g.must(condition.Size != f.content.Size(), failed)
	case condition.FileID != "":
		compare(condition.FileID, f.id)
	case condition.ETag != "*":
		compare(condition.ETag, f.etag)
	}
}
