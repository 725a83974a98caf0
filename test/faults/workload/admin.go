package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"
)

// statusError is an answer to the administrator other than a success.
type statusError int

func (e statusError) Error() string { return "status " + strconv.Itoa(int(e)) }

// admin sends one request with the admin token. The body and the answer may be nil.
func (w *Workload) admin(ctx context.Context, method, url string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+w.cluster.AdminToken)
	response, err := w.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return statusError(response.StatusCode)
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

// command repeats a request of the administrator until it has a definite answer.
func (c *client) command(ctx context.Context, method, path, body string, answer any) error {
	return c.retry(ctx, func(ctx context.Context, gateway string) error {
		return c.admin(ctx, method, gateway+path, []byte(body), answer)
	})
}

// retry tries one gateway after another until one gives a definite answer, or ctx is done.
func (c *client) retry(ctx context.Context, try func(ctx context.Context, gateway string) error) error {
	for timeout := firstTimeout; ; timeout = min(timeout+time.Second, lastTimeout) {
		gateway := c.gateways.pick(c.random)
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := try(attempt, gateway.url)
		cancel()
		if status, answered := errors.AsType[statusError](err); err == nil || answered && doubt(int(status), "") == nil {
			return err
		}
		gateway.avoid()
		if !sleep(ctx, retryPause) {
			return err
		}
	}
}
