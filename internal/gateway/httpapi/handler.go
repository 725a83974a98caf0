// Package httpapi serves the HTTP API, as docs/api.md describes it. It authenticates requests
// and translates them into calls of the files and buckets services. It has no rules of its own.
package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/cors"
	"fernhill.example/quarry/internal/gateway/digest"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/recording"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Config holds the services behind the API.
type Config struct {
	Files     *files.Service
	Searches  *search.Service
	Buckets   *buckets.Service
	Repacker  *repack.Repacker
	Inspector inspect.Inspector
	Members   members.Operator
	Keys      *keyring.Ring
	Trail     *audit.Trail
	Metrics   metrics.API
	Logger    *slog.Logger
}

// A status holds a report of each node while it is made, and an fsck a number for each slab.
const statusesAtOnce, fscksAtOnce = 64, 4

type handler struct {
	Config
	statuses, fscks *flow.Limit
	recorders       *recording.Recorders
}

// New returns the handler of everything under /v1/. It is also an httpserver.AsyncHandler, for appends.
func New(c Config) http.Handler {
	return &handler{
		Config: c, statuses: flow.NewSemaphore(task.System(), statusesAtOnce), fscks: flow.NewSemaphore(task.System(), fscksAtOnce),
		recorders: recording.New(recording.Config{Stat: c.Files.Stat, ClusterTime: c.Keys.ClusterTime, Logger: c.Logger}),
	}
}

// exchange is one request and its answer.
type exchange struct {
	*handler
	fields
	began  time.Time
	ctx    context.Context
	w      http.ResponseWriter
	r      *http.Request
	query  url.Values
	caller *keyring.Key
	// digests must be verified before a body takes effect.
	digests *digest.Body
	// name is "bucket/key", or a bucket.
	name string
	// answering is set once the status line is out, and an error can only break the connection.
	answering bool
	// fromShipper is set on the routes for log shippers, which authenticate and fail in their own ways.
	fromShipper bool
	// noContent is set once it has been answered with 204.
	noContent bool
	// upload is nil unless the request is a recorder's.
	upload *recording.Upload
	// lender is the put whose key a recorder's post has borrowed.
	lender *recording.Upload
	// audit is nil unless the request may need lines in the audit trail.
	audit *audit.Request
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := h.newExchange(w, r)
	x.conclude(x.serve())
}

func (h *handler) newExchange(w http.ResponseWriter, r *http.Request) exchange {
	httpserver.KeepPipeline(r)
	return exchange{handler: h, fields: fields(r.Header), began: time.Now(), ctx: r.Context(), w: w, r: r, fromShipper: isIngest(r.URL.Path)}
}

// conclude answers an error, and counts the request.
func (x *exchange) conclude(operation string, err error) {
	status := http.StatusOK
	if err != nil {
		status = x.fail(err)
	}
	x.finishAudit(operation, status, err)
	if err != nil && x.answering {
		x.Metrics.Served(httpserver.Connection(x.r), operation, status, time.Since(x.began))
		panic(http.ErrAbortHandler) // A short body must never look like a whole one.
	}
	x.Metrics.Served(x.ctx, operation, status, time.Since(x.began))
}

// appendQuery is nearly every request's, and is parsed once. Nothing changes a query.
var appendQuery = url.Values{"append": {""}}

// serve does what the request asks for, if its key allows that.
func (x *exchange) serve() (operation string, err error) {
	if cors.Concerns(x.r) {
		if bucket := bucketForBrowsers(x.r.URL.Path); bucket != "" {
			if err := cors.Mark(x.w.Header(), x.r, bucket, x.Keys); cors.IsPreflight(x.r) {
				return "preflight", err
			} else if err != nil {
				return "", err
			}
		}
	}
	if err := x.authenticate(); err != nil {
		return "", err
	}
	route, err := x.accept()
	if route == nil {
		return "", err
	} else if err != nil {
		return route.name, err
	}
	if err := x.beginAudit(route); err != nil {
		return route.name, err
	}
	return route.name, route.serve(x)
}

// accept finds the route of a request whose key is known, and lets it in. It waits only if that is a recorder's put or delete.
func (x *exchange) accept() (route *route, err error) {
	if x.r.URL.RawQuery == "append" {
		x.query = appendQuery
	} else if strings.Contains(x.r.URL.RawQuery, "+") { // Some clients mean a space by it, and others a plus.
		return nil, invalid("a + in the query has two meanings: write %%2B for a plus, and %%20 for a space")
	} else if x.query, err = url.ParseQuery(x.r.URL.RawQuery); err != nil {
		return nil, invalid("the query cannot be read: %v", err)
	}
	if route, err = x.findRoute(); err != nil {
		return nil, err
	}
	x.upload = x.recorders.Enter(x.r, x.caller, x.name, x.lender)
	if err := route.allow(x.caller, x.name); err != nil {
		return route, err
	}
	if err := x.understand(route); err != nil {
		return route, err
	}
	if err := x.admit(); err != nil {
		return route, err
	}
	if err := x.upload.Await(); err != nil {
		return route, err
	}
	x.nameWrites(route)
	return route, x.checkPrivacy(route)
}

// operatorPaths begin the requests by which an operator finds out what is wrong, and repairs it.
var operatorPaths = []string{"/v1/status", "/v1/keys", "/v1/nodes", "/v1/replicas", "/v1/zones", "/v1/repack/", "/v1/audit"}

// admit counts an allowed request against its key's share. The operator has room beyond that.
func (x *exchange) admit() error {
	err := httpserver.Admit(x.r, x.caller.FlowKey(), x.caller)
	if err != nil && slices.ContainsFunc(operatorPaths, func(path string) bool { return strings.HasPrefix(x.r.URL.Path, path) }) {
		return httpserver.Admit(x.r, flow.Operator, x.caller)
	}
	return err
}

// number returns a parameter that is a whole number, or otherwise if it is absent.
func (x *exchange) number(parameter string, otherwise int64) (int64, error) {
	if !x.query.Has(parameter) {
		return otherwise, nil
	}
	return httpheader.ParseNumber(parameter, x.query.Get(parameter))
}
