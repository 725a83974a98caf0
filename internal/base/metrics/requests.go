package metrics

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

// The operations that append: one record, or many.
const (
	appendOperation = "append"
	batchOperation  = "batch"
)

// The outcomes of a request, the same in every API.
const (
	ok         = "ok"
	refused    = "refused"
	overloaded = "overloaded"
	failed     = "failed"
	abandoned  = "abandoned"
)

// Requests measures the requests to a gateway's HTTP and S3 APIs.
type Requests struct {
	durations *prometheus.HistogramVec
	appends   atomic.Int64
	// These count ingested records.
	stored, rejected prometheus.Counter

	mu sync.Mutex
	// appending holds the histograms of the requests that appended.
	appending []prometheus.Histogram
}

// NewRequests registers a gateway's metrics.
func NewRequests(registry prometheus.Registerer) *Requests {
	with := promauto.With(registry)
	r := &Requests{durations: with.NewHistogramVec(latency("quarry_gateway_request_duration_seconds",
		"Time to serve a request. It ends ok, refused (4xx), overloaded (429), failed (5xx) or abandoned by its client.",
	), []string{"door", "operation", "outcome"})}
	with.NewCounterFunc(prometheus.CounterOpts{Name: "quarry_gateway_appends_total", Help: "Appends acknowledged, alone or in batches."},
		func() float64 { return float64(r.appends.Load()) })
	records := with.NewCounterVec(prometheus.CounterOpts{
		Name: "quarry_gateway_ingested_records_total", Help: "Log records of ingest requests that were carried out. Each is stored or rejected.",
	}, []string{"outcome"})
	r.stored, r.rejected = records.WithLabelValues("stored"), records.WithLabelValues("rejected")
	return r
}

// API measures the requests of one protocol.
type API struct {
	requests *Requests
	name     string
	appended prometheus.Histogram
}

// API is called once for each API. Its name is the value of the label "door".
func (r *Requests) API(name string) API {
	histogram := func(operation, outcome string) prometheus.Histogram {
		return r.durations.WithLabelValues(name, operation, outcome).(prometheus.Histogram)
	}
	// A series that began with its first event would hide that event from rate().
	for _, outcome := range []string{overloaded, failed} {
		histogram(appendOperation, outcome)
	}
	api := API{r, name, histogram(appendOperation, ok)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.appending = append(r.appending, api.appended, histogram(batchOperation, ok))
	return api
}

// Served records the end of the request whose context is ctx. The operation is one
// of a fixed set, or empty if the request was turned away before that was known.
func (a API) Served(ctx context.Context, operation string, status int, took time.Duration) {
	outcome := outcomeOf(ctx, status)
	if operation == appendOperation && outcome == ok {
		a.requests.appends.Add(1)
		a.appended.Observe(took.Seconds())
		return
	}
	a.requests.durations.WithLabelValues(a.name, cmp.Or(operation, "unknown"), outcome).Observe(took.Seconds())
}

// Batched counts the appends that a batch got acknowledged.
func (a API) Batched(appends int) { a.requests.appends.Add(int64(appends)) }

// Ingested counts the log records of a request that has succeeded.
func (a API) Ingested(stored, rejected int) {
	a.requests.stored.Add(float64(stored))
	a.requests.rejected.Add(float64(rejected))
}

func outcomeOf(ctx context.Context, status int) string {
	switch {
	case status < http.StatusBadRequest:
		return ok
	case ctx.Err() != nil:
		return abandoned
	case status == http.StatusTooManyRequests:
		return overloaded
	case status < http.StatusInternalServerError, status == http.StatusNotImplemented:
		return refused
	default:
		return failed
	}
}

// Appends returns how many appends all APIs have acknowledged, and how many of
// their requests took up to each bound and longer than the one before. A last count
// is of those beyond all bounds.
func (r *Requests) Appends() (count int64, boundsSeconds []float64, requests []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	requests = make([]uint64, len(latencyBounds)+1)
	for _, histogram := range r.appending {
		var metric dto.Metric
		_ = histogram.Write(&metric) // A histogram's never fails.
		var below uint64
		for i, bucket := range metric.Histogram.Bucket {
			requests[i] += bucket.GetCumulativeCount() - below
			below = bucket.GetCumulativeCount()
		}
		requests[len(latencyBounds)] += metric.Histogram.GetSampleCount() - below
	}
	return r.appends.Load(), latencyBounds[:], requests
}
