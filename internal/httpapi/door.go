// Package httpapi is the HTTP door, as docs/api.md describes it. It translates
// and authenticates, and has no rules of its own.
package httpapi

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/metrics"
	"fernhill.example/quarry/internal/patient"
	"fernhill.example/quarry/internal/repack"
)

// Config is what the door leads to.
type Config struct {
	Files     *files.Service
	Repacker  *repack.Repacker
	Inspector inspect.Inspector
	Members   members.Operator
	Keys      *keyring.Ring
	Metrics   metrics.Door
	Logger    *slog.Logger
}

type door struct {
	Config
	crowd patient.Crowd
}

// New returns the handler of everything under /v1/.
func New(c Config) http.Handler {
	return &door{Config: c}
}

// exchange is one request and its answer.
type exchange struct {
	*door
	fields
	w      http.ResponseWriter
	r      *http.Request
	query  url.Values
	caller *keyring.Key
	// name is "bucket/key", or a bucket.
	name string
	// answering is set once the status line is out, and an error can only break the connection.
	answering bool
}

// operation is one thing that can be asked for.
type operation struct {
	name  string
	serve func(*exchange) error
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	began, x := time.Now(), &exchange{door: d, fields: fields(r.Header), w: w, r: r}
	op, err := x.route()
	if err == nil {
		if err = files.ErrOverloaded; d.crowd.Enter() {
			defer d.crowd.Leave()
			err = op.serve(x)
		}
	}
	status := http.StatusOK
	if err != nil {
		status = x.fail(err)
	}
	d.Metrics.Served(r.Context(), op.name, status, time.Since(began))
	if err != nil && x.answering {
		panic(http.ErrAbortHandler) // A short body must never look like a whole one.
	}
}

// appendQuery is nearly every request's, and is parsed once. Nothing changes a query.
var appendQuery = url.Values{"append": {""}}

// route returns what the request asks for, if its key allows that.
func (x *exchange) route() (op operation, err error) {
	if err := x.authenticate(); err != nil {
		return op, err
	}
	if x.r.URL.RawQuery == "append" {
		x.query = appendQuery
	} else if x.query, err = url.ParseQuery(x.r.URL.RawQuery); err != nil {
		return op, invalid("the query cannot be read: %v", err)
	}
	var isFile bool
	if x.name, isFile = strings.CutPrefix(x.r.URL.Path, "/v1/files/"); isFile {
		return x.routeFile()
	}
	if x.r.URL.Path == "/v1/appends" {
		return x.routeBatch()
	}
	return x.routeCluster()
}

// number returns a parameter that is a whole number, or otherwise if it is absent.
func (x *exchange) number(parameter string, otherwise int64) (int64, error) {
	if !x.query.Has(parameter) {
		return otherwise, nil
	}
	return files.ParseNumber(parameter, x.query.Get(parameter))
}

func (x *exchange) answerJSON(status int, value any) error {
	x.w.Header().Set("Content-Type", "application/json")
	x.w.WriteHeader(status)
	x.answering = true
	return json.NewEncoder(x.w).Encode(value)
}
