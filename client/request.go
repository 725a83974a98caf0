package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"time"

	"fernhill.example/quarry/client/balance"
)

const (
	idempotencyHeader = "Idempotency-Key"
	encodingHeader    = "Content-Encoding"
	mtimeHeader       = "Quarry-Mtime"
	batchPath         = "/v1/appends"
	// userAgent has the version of the cluster whose settings this package knows.
	userAgent = "quarry/12"
)

// request is what is kept from one attempt to the next.
type request struct {
	method string
	path   string
	query  string
	token  string
	header http.Header
	body   payload
	// writesTo is a name in whose cell all of the request's writes lie, if there is one.
	writesTo string
	// progress, if set, hears how much of the body the current attempt has sent.
	progress func(sentBytes int64)
	// slowAnswer and quietBody say where silence is no sign of a stalled gateway. Such requests are safe to repeat.
	slowAnswer, quietBody bool
	// wholeAnswer has an attempt last until all of its answer is in memory.
	wholeAnswer bool
	// streamedAnswer says that the body is the request's own, and is not taken back. The transport
	// may still be looking for its end, and would close the connection under the answer.
	streamedAnswer bool
	doubt          doubt
	// stalls counts the attempts that the watchdog has ended.
	stalls int
	// patience is what its last stall has left for the next attempt: see [sentBody].
	patience int64
	// answer is the body of the last attempt that succeeded.
	answer *receivedBody
}

// escape encodes a value for a query, where a gateway takes no "+" for a space.
func escape(value string) string { return strings.ReplaceAll(url.QueryEscape(value), "+", "%20") }

// outcome is the end of one attempt.
type outcome struct {
	response *http.Response
	err      error
	// transient says that another attempt could succeed, and inDoubt that the
	// cluster may have acted on this one.
	transient, inDoubt bool
	signal             healthSignal
	// ofShard says that one append of a batch found its shard unavailable, which tells nothing of other names.
	ofShard bool
	// sentAt is when the request's last byte was about to leave, or zero if it never will.
	sentAt time.Time
}

// healthSignal is what an attempt says about its gateway. The zero value says nothing.
type healthSignal int

const (
	// timedAnswer is a success whose time can be compared with others'.
	timedAnswer healthSignal = iota + 1
	otherAnswer
	refusing
	silence
)

// report ends the attempt's use of its gateway.
func (o outcome) report(gateway *balance.Gateway, took time.Duration) {
	switch gateway.Done(); o.signal {
	case timedAnswer:
		gateway.Succeeded()
		gateway.Took(took)
	case otherAnswer:
		gateway.Succeeded()
	case refusing:
		gateway.Refused(took)
	case silence:
		gateway.Failed(took)
	}
}

// small tells whether a request should be quick, and costs little to make again.
func (r *request) small() bool {
	return !r.slowAnswer && r.body.size != unknownSize && r.body.size <= maxBatchBytes
}

// writes tells whether a request is a change that a cluster applies at most once.
func (r *request) writes() bool { return r.path == batchPath || r.header.Get(idempotencyHeader) != "" }

// idempotent tells whether a request is a read, or is applied at most once.
func (r *request) idempotent() bool {
	return r.method == http.MethodGet || r.method == http.MethodHead || r.writes()
}

// pickAndAttempt makes an attempt at the best gateway, and returns when it began. The caller reports the outcome.
// It passes over gateways whose certificates are refused, which have been sent nothing. If all are, no repeat helps.
func (c *Client) pickAndAttempt(ctx context.Context, r *request) (*balance.Gateway, time.Time, outcome) {
	const mostRounds = 8 // Concurrent requests take turns too, so this one may meet a gateway again.
	untrusted := map[int]bool{}
	for try := 1; ; try++ {
		gateway, began := c.pick(r), time.Now()
		if r.body.size == unknownSize && c.repeats && try < len(c.gateways) && !c.isReadySoon(ctx, gateway.Number) { // It may get only one attempt.
			outcome{signal: silence}.report(gateway, time.Since(began))
			continue
		}
		result := c.attempt(ctx, gateway, r)
		if _, refused := errors.AsType[*tls.CertificateVerificationError](result.err); !refused || !result.transient {
			return gateway, began, result
		}
		untrusted[gateway.Number] = true
		result.transient = c.repeats && len(untrusted) < len(c.gateways)
		if !result.transient || result.inDoubt || try == mostRounds*len(c.gateways) {
			return gateway, began, result
		}
		result.report(gateway, time.Since(began))
	}
}

func (c *Client) attempt(parent context.Context, gateway *balance.Gateway, r *request) outcome {
	if r.doubt.olderThan(maxRetryFor, c.now()) {
		return outcome{err: errKeyTooOld}
	}
	d := &departure{now: c.now, earlier: r.doubt}
	result := c.exchange(parent, gateway, r, d)
	if result.response != nil {
		c.clock.hear(gateway.Number, result.response)
	}
	// The transport itself repeats a request without a body, if a connection that was in use breaks.
	result.inDoubt, result.sentAt = result.inDoubt || d.connections.Load() > 1, d.sentAt()
	return result
}

func (c *Client) exchange(parent context.Context, gateway *balance.Gateway, r *request, d *departure) outcome {
	patience := max(r.patience, c.bodyPatience.Load())
	if r.stalls > 0 {
		patience = max(patience, firstPatience)
	}
	if patience > 0 && r.body.size >= leastProgress {
		c.probeAhead(parent, gateway.Number)
	}
	ctx, watch := startWatchdog(parent, c.options.StallTimeout, func(ctx context.Context) bool { return c.probe(ctx, gateway.Number) }, c.aliveSinceStall.Load)
	if c.repeats && len(c.gateways) > 1 && (r.slowAnswer || r.small() && r.idempotent()) {
		watch.alsoAsk(ctx, gateway.Frozen, r.stalls)
	}
	if r.slowAnswer && r.quietBody { // A search.
		watch.expectHeartbeats()
	}
	defer func() {
		next := int64(0)
		if errors.Is(context.Cause(ctx), errStalled) {
			next = nextPatience(patience, context.Cause(ctx))
			r.stalls, r.patience = r.stalls+1, next
		}
		if r.body.size != 0 {
			c.bodyPatience.Store(next)
		}
		if r.body.size != 0 && next > 0 {
			c.aliveSinceStall.Store(false)
		}
	}()
	ctx, wanted := withDemand(ctx)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: wanted.begin, GotConn: func(got httptrace.GotConnInfo) {
		wanted.end()
		// A program that stands still for long after this check loses its connection, as gateways close silent ones.
		if d.connections.Add(1); r.writes() && d.tooLate() {
			watch.cancel(errKeyTooOld)
			_ = got.Conn.Close()
		} else if r.body.size == 0 {
			d.noteSent()
		}
		if r.slowAnswer {
			watch.watchPatiently()
		}
	}})
	target := url.URL{Path: r.path, RawQuery: r.query}
	message, err := http.NewRequestWithContext(ctx, r.method, c.gateways[gateway.Number]+target.RequestURI(), http.NoBody)
	if err == nil {
		message.Header, err = r.headers()
	}
	if err != nil {
		watch.end()
		return outcome{err: err}
	}
	if r.body.size != 0 {
		message.ContentLength = r.body.size
		message.Body = &sentBody{
			ctx: ctx, source: r.body.openExactly(), size: r.body.size, watch: watch, progress: r.progress, departure: d,
			patience: patience,
		}
	}

	response, err := c.options.Transport.RoundTrip(message)
	connected := d.connections.Load() > 0
	if errors.Is(err, io.EOF) { // It must not reach a caller that reads, who would take it for the file's end.
		err = fmt.Errorf("the connection was closed without an answer: %w", io.ErrUnexpectedEOF)
	}
	if err != nil {
		watch.end()
		if parent.Err() != nil || isLocalFailure(err) {
			return outcome{err: err, inDoubt: connected}
		}
		return outcome{err: err, transient: r.body.rewind(), inDoubt: connected, signal: silence}
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		refusal := readError(response)
		watch.end()
		inDoubt := refusal.leavesDoubt()
		if !refusal.transient() {
			return outcome{err: refusal, inDoubt: inDoubt, signal: otherAnswer}
		}
		return outcome{err: refusal, transient: r.body.rewind(), inDoubt: inDoubt, signal: refusing}
	}
	watch.pause()
	r.answer = &receivedBody{ctx: parent, body: response.Body, gateway: gateway, watch: watch, quiet: r.quietBody}
	response.Body = r.answer
	if r.wholeAnswer {
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if err != nil {
			broken := outcome{err: fmt.Errorf("read the answer to %s: %w", r.path, err), inDoubt: true}
			if parent.Err() == nil {
				broken.transient, broken.signal = true, silence
			}
			return broken
		}
		response.Body = io.NopCloser(bytes.NewReader(answer))
	}
	if r.small() {
		return outcome{response: response, signal: timedAnswer}
	}
	return outcome{response: response, signal: otherAnswer}
}

// headers refuses what HTTP cannot carry, which would otherwise pass for a gateway's failure.
func (r *request) headers() (http.Header, error) {
	header := r.header.Clone()
	header.Set("Authorization", "Bearer "+r.token)
	// Otherwise http.Transport unzips a file that is stored with gzip, and sizes and offsets no longer fit.
	header.Set("Accept-Encoding", "identity")
	header.Set("User-Agent", userAgent)
	for name, values := range header {
		if strings.ContainsFunc(values[0], func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }) {
			return nil, fmt.Errorf("%w: %s has a control character", ErrBadRequest, name)
		}
	}
	return header, nil
}

// isLocalFailure reports whether a failure lies on this side, where no repeat helps.
func isLocalFailure(err error) bool {
	_, unreadable := errors.AsType[*sourceError](err)
	return unreadable
}
