package s3api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/cors"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/recording"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	decodedAtOnce   = 4
	keptSigningKeys = 256

	requestIDHeader = "X-Amz-Request-Id"
)

// Config holds the services behind the API.
type Config struct {
	Files   *files.Service
	Buckets *buckets.Service
	Keys    *keyring.Ring
	Trail   *audit.Trail
	Hosts   Hosts
	Memory  budget.Memory
	Metrics metrics.API
	Logger  *slog.Logger
}

type handler struct {
	Config
	// documents bounds the memory of XML bodies, and decoding the cores that they keep busy.
	documents, decoding *flow.Limit
	signingKeys         *signingKeys
	recorders           *recording.Recorders
}

// New returns the handler of a port that serves nothing but S3.
func New(c Config) http.Handler {
	rt := task.System()
	keys, _ := lru.New[signer, []byte](keptSigningKeys) // It fails only for a size of zero.
	return &handler{
		Config:    c,
		documents: flow.NewLimit(rt, flow.Config{Capacity: c.Memory.Of(budget.Documents)}),
		decoding:  flow.NewSemaphore(rt, decodedAtOnce),

		signingKeys: keys,
		recorders:   recording.New(recording.Config{Stat: c.Files.Stat, ClusterTime: c.Keys.ClusterTime, Logger: c.Logger}),
	}
}

// exchange is one request and its answer.
type exchange struct {
	*handler
	ctx   context.Context
	w     http.ResponseWriter
	r     *http.Request
	query url.Values
	// bucket and key are empty where the request names none.
	bucket, key string

	caller    *keyring.Key
	signature *signature
	// document is its share of the documents' memory.
	document flow.Claim
	// status is set once the status line is out, and an error can only break the connection.
	status int
	// pauses is how many have passed in keepAlive.
	pauses int
	// documentHash is that of the body, once it has been read as a document.
	documentHash uint64
	// audit is nil unless the request may need lines in the audit trail.
	audit *audit.Request
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	began, x := time.Now(), &exchange{handler: h, ctx: r.Context(), w: w, r: r}
	httpserver.KeepPipeline(r)
	w.Header()[requestIDHeader] = []string{fmt.Sprintf("%016X", rand.Uint64())}
	if r.ContentLength == 0 && strings.EqualFold(x.header("Expect"), "100-continue") {
		// net/http would leave this out, and botocore then misreads the connection's next answer.
		w.WriteHeader(http.StatusContinue)
	}
	operation, err := x.serve()
	brokenOff := err != nil && x.status != 0
	switch {
	case brokenOff:
		if x.status = http.StatusServiceUnavailable; httpserver.Connection(r).Err() == nil {
			h.Logger.Warn("an S3 answer was broken off", "name", x.name(), "cause", err)
		}
	case err != nil:
		x.fail(err)
	case x.status == 0:
		x.answer(http.StatusOK)
	}
	x.finishAudit(operation, err)
	if errors.Is(err, files.ErrOverloaded) {
		x.status = http.StatusTooManyRequests // What it is counted as, though S3 spells it 503.
	}
	if brokenOff {
		h.Metrics.Served(httpserver.Connection(r), operation, x.status, time.Since(began))
		panic(http.ErrAbortHandler) // A short body must never look like a whole one.
	}
	h.Metrics.Served(r.Context(), operation, x.status, time.Since(began))
}

func (x *exchange) serve() (operation string, err error) {
	if x.bucket, x.key, err = x.Hosts.locate(x.r.Host, x.r.URL.Path); err != nil {
		return "", err
	}
	if x.query, err = url.ParseQuery(x.r.URL.RawQuery); err != nil {
		return "", invalidArgument("the query cannot be read: %v", err)
	}
	if cors.IsPreflight(x.r) && x.runsTheBucket(x.header("Access-Control-Request-Method")) {
		return "preflight", fmt.Errorf("%w: no other web origin may run a bucket", keyring.ErrForbidden)
	}
	if cors.Concerns(x.r) && x.bucket != "" {
		if err := cors.Mark(x.w.Header(), x.r, x.bucket, x.Keys); cors.IsPreflight(x.r) {
			return "preflight", err
		} else if err != nil {
			return "", err
		}
	}
	if err := x.identify(); err != nil {
		return "", err
	}
	route, err := x.route()
	if err != nil {
		return "", err
	}
	upload := x.recorders.Enter(x.r, x.caller, x.name(), nil)
	if err := route.allow(x.caller, x.bucket, x.key); err != nil {
		return route.name, err
	}
	if err := x.understand(route); err != nil {
		return route.name, err
	}
	if err := httpserver.Admit(x.r, x.caller.FlowKey(), x.caller); err != nil {
		return route.name, err
	}
	if err := upload.Await(); err != nil {
		return route.name, err
	}
	x.nameWrites(route)
	if err := x.beginAudit(route); err != nil {
		return route.name, err
	}
	defer x.document.Release()
	return route.name, route.serve(x)
}

// runsTheBucket reports whether the request, with this method, would be one that needs the right admin.
func (x *exchange) runsTheBucket(method string) bool {
	return x.key == "" && (method == http.MethodPut || method == http.MethodDelete || x.query.Has("lifecycle"))
}

func (x *exchange) name() string { return x.bucket + "/" + x.key }

func (x *exchange) answer(status int) {
	if x.status = status; !x.headIsOut() {
		x.w.WriteHeader(status)
	}
}

// header returns all values of a header, joined. has reports whether there is any.
func (x *exchange) header(name string) string { return strings.Join(x.r.Header.Values(name), ",") }
func (x *exchange) has(name string) bool      { return len(x.r.Header.Values(name)) > 0 }

// number returns a parameter that is a whole number, or otherwise if it is absent.
func (x *exchange) number(parameter string, otherwise int64) (int64, error) {
	if x.query.Get(parameter) == "" {
		return otherwise, nil
	}
	return parseNumber(parameter, x.query.Get(parameter))
}

func parseNumber(name, text string) (int64, error) {
	number, err := httpheader.ParseNumber(name, text)
	return number, withFields(err, "ArgumentName", name, "ArgumentValue", text)
}
