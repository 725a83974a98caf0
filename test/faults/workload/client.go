package workload

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const (
	// timeLimit is how long a write is retried. It is well inside the ten
	// minutes for which an idempotency key lasts.
	timeLimit = 5 * time.Minute

	firstTimeout = 5 * time.Second
	lastTimeout  = 40 * time.Second
	retryPause   = 25 * time.Millisecond

	// One write in hangUpOdds loses its first answer, faults or none.
	hangUpOdds = 40
)

// client is one user, who does one thing at a time within one family.
type client struct {
	*Workload
	random  *rand.Rand
	family  string
	texture uint64 // content.Noise, or zero

	gateways gateways                  // all, unless it knows better
	pace     func(io.Reader) io.Reader // holds back its bodies, if set
}

// do sends a request and records it. A write is retried through other gateways
// until it has a definite answer, even after ctx is done; a read is tried once.
func (c *client) do(ctx context.Context, request history.Request) *history.Op {
	return c.persist(ctx, c.newOp(request))
}

func (c *client) newOp(request history.Request) *history.Op {
	request.Family = c.family
	return &history.Op{ID: c.lastID.Add(1) | c.texture, Request: request, Call: c.recorder.Now()}
}

func (c *client) persist(ctx context.Context, op *history.Op) *history.Op {
	defer c.recorder.Record(history.Event{Op: op})

	gateway := c.gateways.pick(c.random)
	if op.Kind.Writes() && c.random.IntN(hangUpOdds) == 0 {
		if c.attempt(ctx, op, gateway.url, c.upTo(5*time.Millisecond)) {
			return op
		}
		gateway = c.gateways.pick(c.random)
	}
	for timeout := firstTimeout; !c.attempt(ctx, op, gateway.url, timeout); {
		gateway.avoid()
		if !op.Kind.Writes() || op.End-op.Call > timeLimit {
			break
		}
		if op.End-op.LastCall >= timeout {
			timeout = min(2*timeout, lastTimeout)
		}
		time.Sleep(retryPause)
		gateway = c.gateways.pick(c.random)
	}
	return op
}

// attempt reports whether it got a definite answer.
func (c *client) attempt(ctx context.Context, op *history.Op, gateway string, timeout time.Duration) bool {
	exchange, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	timer := time.AfterFunc(timeout, hangUp)
	defer timer.Stop()

	op.LastCall, op.Answer = c.recorder.Now(), history.Answer{Gateway: gateway}
	err := func() error {
		newRequest, readAnswer := c.newRequest, c.readAnswer
		if op.API == history.S3 {
			newRequest, readAnswer = c.newS3Request, c.readS3Answer
		}
		request, err := newRequest(exchange, gateway, op)
		if err != nil {
			return err
		}
		if c.pace != nil {
			request.Body, request.GetBody = io.NopCloser(c.pace(request.Body)), nil
		}
		response, err := c.http.Do(request)
		op.Return = c.recorder.Now()
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusInsufficientStorage {
			op.NoSpace = op.Return
		}
		switch op.Kind {
		case history.Get:
			timer.Reset(op.Linger + timeLimit)
		case history.Follow:
			timer.Reset(op.Linger)
		default:
		}
		return readAnswer(ctx, op, response)
	}()
	op.End = c.recorder.Now()
	if err != nil {
		op.Doubts++
		op.Answer = history.Answer{Gateway: gateway, Message: err.Error()}
	}
	return err == nil
}

// repeat sends an acknowledged write again under its idempotency key, now and
// then with another body, if the door says what that gets.
func (c *client) repeat(ctx context.Context, first *history.Op) {
	if first == nil || !first.Acknowledged() || c.recorder.Now()-first.Call > time.Minute {
		return
	}
	request := first.Request
	request.Repeats, request.Batch, request.Position = first.ID, 0, 0
	request.OtherBody = request.API == history.Native && request.Length > 0 && c.random.IntN(4) == 0
	c.do(ctx, request)
}
