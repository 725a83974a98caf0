package workload

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// straggling is how long an attempt is waited for. It outlasts any pause of a gateway.
const straggling = 90 * time.Second

// A change is a call on a bucket or a key.
type change struct {
	history.Call
	method, path, body string
}

// An administrator changes one subject as an impatient client would: it sends each change
// through all gateways, goes on at the first answer, and sends old ones again much later.
type administrator struct {
	*client
	subject    string
	began      history.Time
	made       []change
	stragglers sync.WaitGroup
}

// carryOut returns the first definite answer. The other attempts stay under way.
func (a *administrator) carryOut(ctx context.Context, c change) history.Call {
	c.Subject, c.Change = a.subject, a.lastID.Add(1)
	a.made = append(a.made, c)
	for began := a.recorder.Now(); a.recorder.Now()-began < timeLimit; time.Sleep(10 * retryPause) {
		answers := make(chan history.Call, len(a.gateways))
		for _, gateway := range a.gateways {
			a.launch(ctx, c, gateway.url, answers)
		}
		if answer := firstDefinite(answers); answer.Status != 0 {
			return answer
		}
	}
	return history.Call{}
}

func firstDefinite(answers chan history.Call) (answer history.Call) {
	timeout := time.After(firstTimeout)
	for left := cap(answers); left > 0 && answer.Status == 0; left-- {
		select {
		case answer = <-answers:
		case <-timeout:
			return answer
		}
	}
	return answer
}

// repeatOne sends any earlier change again, and does not wait for it.
func (a *administrator) repeatOne(ctx context.Context) {
	if c := a.made[a.random.IntN(len(a.made))]; a.recorder.Now()-a.began < timeLimit {
		a.launch(ctx, c, a.gateways[a.random.IntN(len(a.gateways))].url, make(chan history.Call, 1))
	}
}

// launch starts an attempt, at once or a little late. Some lose their answer.
func (a *administrator) launch(ctx context.Context, c change, gateway string, answers chan<- history.Call) {
	delay := a.upTo([]time.Duration{0, 5 * time.Millisecond, 100 * time.Millisecond}[a.random.IntN(3)])
	timeout := straggling
	if a.random.IntN(5) == 0 {
		timeout = a.upTo(10 * time.Millisecond)
	}
	a.stragglers.Go(func() {
		time.Sleep(delay)
		exchange, hangUp := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer hangUp()
		call := c.Call
		call.Gateway, call.Call = gateway, a.recorder.Now()
		reply := a.send(exchange, c, gateway)
		call.Status, call.Return = reply.status, a.recorder.Now()
		if c.Verb == history.CreateKey {
			var key secret
			_ = json.Unmarshal(reply.body, &key) // the checker misses the id
			call.State = key.ID
		}
		a.recorder.Record(history.Event{Call: &call})
		answers <- call
	})
}

// A reply has the status zero unless it is definite.
type reply struct {
	status int
	header http.Header
	body   []byte
}

func (r reply) failure() error {
	switch {
	case r.status == 0:
		return errors.New("no definite answer")
	case r.status >= http.StatusMultipleChoices:
		return statusError(r.status)
	default:
		return nil
	}
}

func (w *Workload) send(ctx context.Context, c change, gateway string) reply {
	request, err := w.newCallRequest(ctx, c, gateway)
	if err != nil {
		return reply{}
	}
	response, err := w.http.Do(request)
	if err != nil {
		return reply{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || doubt(response.StatusCode, "") != nil {
		return reply{}
	}
	return reply{response.StatusCode, response.Header, body}
}

func (w *Workload) newCallRequest(ctx context.Context, c change, gateway string) (*http.Request, error) {
	key := w.idempotencyKey(&history.Op{ID: c.Change})
	if c.API == history.S3 {
		return w.cluster.S3.signed(ctx, gateway, c.method, c.path, http.Header{"Amz-Sdk-Invocation-Id": {key}}, []byte(c.body))
	}
	request, err := http.NewRequestWithContext(ctx, c.method, gateway+c.path, strings.NewReader(c.body))
	if err == nil {
		request.Header = http.Header{"Authorization": {"Bearer " + w.cluster.AdminToken}, "Idempotency-Key": {key}}
	}
	return request, err
}
