package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/client/balance"
)

// suspectAgainAfter spaces out the probes of a gateway that is alive, but has nothing to say.
const suspectAgainAfter = 3 * time.Second

// restlessAfter is how many gateways a request leaves before its probes are spaced out too. The gateways
// are then more likely starved than frozen, and a slow request that left at each hiccup would never end.
const restlessAfter = 2

// missedHeartbeats is three times the pause between those of a follow or a search.
const missedHeartbeats = 15 * time.Second

// The buffers of sockets and relays hide up to mostBuffered bytes of a body that are still on their way.
// A link that is merely slow passes on at least leastProgress of them within a timeout.
const mostBuffered, leastProgress = 8 << 20, 128 << 10

// A lost connection looks like such a link. So the attempt after a stall gets only firstPatience more timeouts,
// and each that follows three times as many in all as the one that has used them up.
const firstPatience = 2

var (
	errStalled = errors.New("the gateway stalled")
	// errTooHasty ends an attempt that has used up its patience. It does not count against RetryFor, or the longer waits would never come.
	errTooHasty = fmt.Errorf("%w, or the link is very slow", errStalled)
)

// watchdog ends an attempt on a gateway that is frozen or cut off. It runs only
// while the gateway is being waited for, so a transfer may take any time, and
// the program at this end may be as slow as it likes.
type watchdog struct {
	timeout time.Duration
	timer   *time.Timer
	cancel  context.CancelCauseFunc
	// suspicion, if set, runs out sooner than timer, and then asks whether the gateway is frozen.
	suspicion *time.Timer
	waiting   atomic.Bool
	// patient is set while the gateway may rightly be silent. It must then answer probes instead.
	patient atomic.Bool
	// extensions is how often the wait for a body's buffered bytes may begin anew, if the gateway has just answered a probe.
	extensions atomic.Int64
	pauses     atomic.Int64
	// curtailed is set if the extensions are fewer than a slow link may need.
	curtailed atomic.Bool
	// alive stands in for the answer to a probe, which may be queued behind the body.
	alive func() bool
	// heartbeats, if set, ends a patient wait whatever the probes say. Behind a balancer, another gateway may be answering those.
	heartbeats *time.Timer
}

func startWatchdog(ctx context.Context, timeout time.Duration, probe func(context.Context) bool, alive func() bool) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watchdog{timeout: timeout, cancel: cancel, alive: alive}
	w.timer = time.AfterFunc(math.MaxInt64, func() {
		if !w.patient.Load() {
			w.extendOrEnd(ctx, probe)
			return
		}
		probeCtx, endProbe := context.WithTimeout(ctx, timeout)
		defer endProbe()
		// Only silence counts: a gateway that is stopping refuses a probe, and still finishes its work.
		switch silent := !probe(probeCtx) && probeCtx.Err() != nil; {
		case !w.patient.Load():
		case silent:
			cancel(errStalled)
		default:
			w.timer.Reset(timeout)
		}
	})
	w.timer.Reset(timeout)
	return ctx, w
}

// extendOrEnd spends the last part of a timeout on a probe, so a gateway that does not answer it is left no later than any other.
func (w *watchdog) extendOrEnd(ctx context.Context, probe func(context.Context) bool) {
	pauses := w.pauses.Load()
	if w.extensions.Add(-1) < 0 {
		if w.curtailed.Load() {
			w.cancel(errTooHasty)
		}
		w.cancel(errStalled)
		return
	}
	probeCtx, endProbe := context.WithTimeout(ctx, w.timeout/2)
	defer endProbe()
	answered := probe(probeCtx)
	switch <-probeCtx.Done(); {
	case w.pauses.Load() != pauses || ctx.Err() != nil: // That wait is over.
	case (answered || w.alive()) && !isHurried(ctx):
		w.timer.Reset(w.untilCheck())
	default:
		w.cancel(errStalled)
	}
}

// nextPatience returns the patience for the attempt after one that has stalled.
func nextPatience(patience int64, cause error) int64 {
	if errors.Is(cause, errTooHasty) {
		return 3*patience + 2
	}
	return max(patience, firstPatience)
}

// hurriedKey holds a [Shipper]'s Hurried in a context.
type hurriedKey struct{}

func isHurried(ctx context.Context) bool {
	hurried, _ := ctx.Value(hurriedKey{}).(func() bool)
	return hurried != nil && hurried()
}

func (w *watchdog) untilCheck() time.Duration {
	if w.extensions.Load() > 0 {
		return w.timeout / 2
	}
	return w.timeout
}

// alsoAsk lets frozen end a wait long before the timeout. It must be called right after the start.
// stalls is how many attempts at the request have been ended as stalled.
func (w *watchdog) alsoAsk(ctx context.Context, frozen func() bool, stalls int) {
	w.suspicion = time.AfterFunc(w.timeout, func() {
		// The transport may read a body, and so start a wait, after the attempt has ended.
		waiting := func() bool { return w.waiting.Load() && ctx.Err() == nil }
		switch {
		case waiting() && frozen():
			w.cancel(errStalled)
		case !waiting():
		case w.patient.Load() || stalls >= restlessAfter:
			w.suspicion.Reset(suspectAgainAfter)
		default: // The gateway was heard from lately, but that may have been its last answer.
			w.suspicion.Reset(balance.SuspectAfter)
		}
	})
	w.suspect(balance.SuspectAfter)
}

// expectHeartbeats must be called before the waits that it is for, and not beside one.
func (w *watchdog) expectHeartbeats() {
	w.heartbeats = time.AfterFunc(math.MaxInt64, func() { w.cancel(errStalled) })
}

func (w *watchdog) suspect(after time.Duration) {
	if w.suspicion != nil {
		w.waiting.Store(true)
		w.suspicion.Reset(after)
	}
}

func (w *watchdog) pause() {
	if w.timer.Stop(); w.suspicion != nil {
		w.waiting.Store(false)
		w.suspicion.Stop()
	}
	if w.heartbeats != nil {
		w.heartbeats.Stop()
	}
	w.patient.Store(false)
	w.extensions.Store(0)
	w.pauses.Add(1)
}

// watchPatiently begins a wait that may take any time, as long as the gateway is alive.
func (w *watchdog) watchPatiently() {
	w.patient.Store(true)
	w.timer.Reset(w.timeout)
	w.suspect(suspectAgainAfter)
	if w.heartbeats != nil {
		w.heartbeats.Reset(max(w.timeout, missedHeartbeats))
	}
}

func (w *watchdog) watch() {
	w.timer.Reset(w.untilCheck())
	w.suspect(balance.SuspectAfter)
}

func (w *watchdog) end() {
	w.pause()
	w.cancel(nil)
}

// sourceError is a failure to read what was to be sent.
type sourceError struct{ error }

func (e *sourceError) Unwrap() error { return e.error }

// sentBody is a request's body. The gateway is waited for between its reads.
type sentBody struct {
	ctx        context.Context
	source     io.Reader
	size, sent int64
	watch      *watchdog
	progress   func(sentBytes int64)
	departure  *departure
	// patience bounds the extensions. It is zero unless the attempt before this one has stalled, which may have been for a slow link.
	patience int64
}

func (b *sentBody) Read(buffer []byte) (int, error) {
	b.watch.pause()
	defer b.watch.watch()
	n, err := b.source.Read(buffer)
	if b.sent += int64(n); b.progress != nil {
		b.progress(b.sent)
	}
	needed := min(b.sent, mostBuffered) / leastProgress
	b.watch.extensions.Store(min(needed, b.patience))
	b.watch.curtailed.Store(b.patience > 0 && b.patience < needed)
	if b.sent == b.size || errors.Is(err, io.EOF) {
		// The transport may read on after the attempt has ended, which by then passes for incomplete.
		if b.departure.noteSent(); b.ctx.Err() != nil {
			return 0, context.Cause(b.ctx)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = &sourceError{err}
	}
	return n, err
}

func (b *sentBody) Close() error { return nil }
