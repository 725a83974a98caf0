package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeTimeout lets a probe outlast an election.
	probeTimeout = 2 * time.Second
	// probeLife is how long its result is repeated, since anyone may ask for it.
	probeLife = 250 * time.Millisecond
)

// readiness tells a load balancer whether a gateway can serve. Other nodes have none.
type readiness struct {
	probe func(context.Context) error

	// failing is set if the last probe has failed. Only one caller then waits for the next.
	failing atomic.Bool

	mu       sync.Mutex
	probedAt time.Time
}

// before serves /readyz in front of a port's handler, for a node that runs until ctx ends.
// A request that is signed for S3 means the bucket of that name.
func (r *readiness) before(ctx context.Context, next http.Handler) http.Handler {
	if r == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" || request.Header.Get("X-Amz-Content-Sha256") != "" || request.URL.Query().Has("X-Amz-Signature") {
			next.ServeHTTP(w, request)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if err := r.check(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
}

func (r *readiness) check(running context.Context) error {
	r.refresh(running)
	switch {
	case running.Err() != nil:
		return errors.New("the gateway is stopping")
	case r.failing.Load():
		return errors.New("the gateway gets no answer from the metadata: see quarry status")
	}
	return nil
}

func (r *readiness) refresh(running context.Context) {
	if !r.failing.Load() {
		r.mu.Lock()
	} else if !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	if time.Since(r.probedAt) > probeLife {
		ctx, cancel := context.WithTimeout(running, probeTimeout)
		defer cancel()
		r.failing.Store(r.probe(ctx) != nil)
		r.probedAt = time.Now()
	}
}
