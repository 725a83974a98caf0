package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// probeTimeout lets a probe outlast an election.
	probeTimeout = 2 * time.Second
	// probeLife is how long its result is repeated, since anyone may ask for it.
	probeLife = 250 * time.Millisecond
	// leaveTime is how long a gateway serves on after it was told to stop, if it was asked for its readiness within askedLately.
	// A balancer that asks each second, and wants two failures, has left it by then.
	leaveTime, askedLately = 3 * time.Second, 15 * time.Second
)

// readiness tells a load balancer whether a gateway can serve. Other nodes have none.
type readiness struct {
	probe func(context.Context) error
	// forReads answers a balancer that looks for a last resort.
	forReads *readiness

	// failure is set if the last probe has failed. Only one caller then waits for the next.
	failure atomic.Pointer[error]
	askedAt atomic.Pointer[time.Time]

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
		r.askedAt.Store(new(time.Now()))
		w.Header().Set("Cache-Control", "no-store")
		asked := r
		if request.URL.Query().Has("reads") {
			asked = r.forReads
		}
		if err := asked.check(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
}

// outlast returns a context that ends with ctx, or as much later as a load balancer needs to notice that.
// Until then it would send connections to a closed port, and ffmpeg and browsers repeat nothing.
func (r *readiness) outlast(ctx context.Context) (context.Context, context.CancelFunc) {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if r != nil && r.askedAt.Load() != nil && time.Since(*r.askedAt.Load()) < askedLately {
			task.Sleep(serving, task.System(), leaveTime)
		}
		stop()
	})
	return serving, stop
}

func (r *readiness) check(running context.Context) error {
	r.refresh(running)
	switch failure := r.failure.Load(); {
	case running.Err() != nil:
		return errors.New("the gateway is stopping")
	case failure != nil:
		return fmt.Errorf("%w: see quarry status", *failure)
	}
	return nil
}

func (r *readiness) refresh(running context.Context) {
	if r.failure.Load() == nil {
		r.mu.Lock()
	} else if !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	if time.Since(r.probedAt) > probeLife {
		ctx, cancel := context.WithTimeout(running, probeTimeout)
		defer cancel()
		if err := r.probe(ctx); err != nil {
			r.failure.Store(&err)
		} else {
			r.failure.Store(nil)
		}
		r.probedAt = time.Now()
	}
}
