package httpapi

import (
	"errors"
	"math"
	"strings"

	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/gateway/search"
)

// searchEndJSON is the last record of a search. It has Done, Next or Error.
type searchEndJSON struct {
	Done  bool             `json:"done,omitempty"`
	Next  string           `json:"next,omitempty"`
	Error *searchErrorJSON `json:"error,omitempty"`
	// These count within one answer, and go with Done and Next.
	ReadBytes    *int64 `json:"read_bytes,omitempty"`
	SkippedBytes *int64 `json:"skipped_bytes,omitempty"`
	// These go with any end.
	UntimedLines  int64 `json:"untimed_lines,omitempty"`
	WithinContext bool  `json:"within_context,omitempty"`
}

type searchErrorJSON struct {
	*problem.Problem
	Status int    `json:"status"`
	Retry  string `json:"retry"`
	Key    string `json:"key,omitempty"`
	Skip   string `json:"skip,omitempty"`
}

func (x *exchange) search() error {
	query, err := x.searchQuery()
	if err != nil {
		return err
	}
	out := &matchStream{x: x, cursor: query.After, checkpoints: x.query.Has("checkpoints")}
	defer out.stop()
	outcome, err := x.Searches.Search(x.ctx, query, out)
	end := searchEndJSON{Done: outcome.Done, ReadBytes: &outcome.ReadBytes, SkippedBytes: &outcome.SkippedBytes, UntimedLines: outcome.UntimedLines, WithinContext: out.cursor.IsWithinContext()}
	switch {
	case !x.answering:
		return err
	case outcome.Done:
		return out.end(end)
	case err == nil || httpserver.Stopping(x.ctx):
		end.Next = out.cursor.String()
		return out.end(end)
	}
	p := problemOf(err)
	failure := &searchErrorJSON{Problem: p, Status: p.Status, Retry: out.cursor.String()}
	if file, ok := errors.AsType[*search.FileError](err); ok {
		failure.Key, failure.Skip = file.Key, file.Skip().String()
	}
	if x.query.Has("unbroken") { // A browser drops what it has not yet read of a broken answer.
		err = nil
	}
	return errors.Join(err, out.end(searchEndJSON{Error: failure, UntimedLines: end.UntimedLines, WithinContext: end.WithinContext}))
}

func (x *exchange) searchQuery() (q search.Query, err error) {
	bucket, key, _ := strings.Cut(x.name, "/")
	if key != "" {
		return q, invalid("?grep takes a bucket; give the start of the keys as prefix")
	}
	q = search.Query{Bucket: bucket, Prefix: x.query.Get("prefix"), Pattern: x.query.Get("grep"), Encode: appendMatch}
	if q.Limit, err = x.number("limit", math.MaxInt64); err != nil {
		return q, err
	}
	if q.LimitPerFile, err = x.number("limit-per-file", math.MaxInt64); err != nil {
		return q, err
	}
	position := sinceEpoch
	if x.query.Get("by") == "event" {
		position = logline.Position
	}
	if q.Period, err = x.periodBy(position); err != nil {
		return q, err
	}
	if q.File, err = x.fileID(); err != nil {
		return q, err
	}
	if q.After, err = search.ParseCursor(x.query.Get("after")); err != nil {
		return q, err
	}
	return q, x.searchOptions(&q)
}

func (x *exchange) searchOptions(q *search.Query) (err error) {
	by, order := x.query.Get("by"), x.query.Get("order")
	q.Invert, q.ByEvent, q.Newest = x.query.Has("invert"), by == "event", order == "newest"
	switch {
	case !isSet(x.query.Get("invert")):
		return invalid("invert takes no value: leave it out for the lines that match")
	case by != "" && by != "event" && by != "commit":
		return invalid("by is event or commit")
	case order != "" && order != "newest":
		return invalid("order is newest, or is left out for the order of the keys")
	}
	for _, field := range x.query["field"] {
		name, value, _ := strings.Cut(field, "=")
		q.Fields = append(q.Fields, logline.Field{Name: name, Value: value})
	}
	if q.ContextBefore, err = x.number("context-before", 0); err == nil {
		q.ContextAfter, err = x.number("context-after", 0)
	}
	return err
}
