package httpapi

import (
	"errors"
	"math"
	"strings"

	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/gateway/search"
)

// searchEndJSON is the last record of a search. It has Done, Next or Error.
type searchEndJSON struct {
	Done  bool             `json:"done,omitempty"`
	Next  string           `json:"next,omitempty"`
	Error *searchErrorJSON `json:"error,omitempty"`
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
	done, err := x.Searches.Search(x.ctx, query, out)
	switch {
	case !x.answering:
		return err
	case done:
		return out.end(searchEndJSON{Done: true})
	case err == nil || httpserver.Stopping(x.ctx):
		return out.end(searchEndJSON{Next: out.cursor.String()})
	}
	p := problemOf(err)
	failure := &searchErrorJSON{Problem: p, Status: p.Status, Retry: out.cursor.String()}
	if file, ok := errors.AsType[*search.FileError](err); ok {
		failure.Key, failure.Skip = file.Key, file.Skip().String()
	}
	if x.query.Has("unbroken") { // A browser drops what it has not yet read of a broken answer.
		err = nil
	}
	return errors.Join(err, out.end(searchEndJSON{Error: failure}))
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
	if q.Period, err = x.period(); err != nil {
		return q, err
	}
	if q.File, err = x.fileID(); err != nil {
		return q, err
	}
	q.After, err = search.ParseCursor(x.query.Get("after"))
	return q, err
}
