package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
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

	mu       sync.Mutex
	probedAt time.Time
	failure  error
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
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.probedAt) > probeLife {
		ctx, cancel := context.WithTimeout(running, probeTimeout)
		defer cancel()
		r.failure = r.probe(ctx)
		r.probedAt = time.Now()
	}
	switch {
	case running.Err() != nil:
		return errors.New("the gateway is stopping")
	case r.failure != nil:
		return errors.New("the gateway gets no answer from the metadata: see quarry status")
	}
	return nil
}
