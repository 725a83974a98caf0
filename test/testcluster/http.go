package testcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
)

// plainClient follows no redirect and asks for no compression, so that a test
// sees what the server said.
var plainClient = &http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// An Endpoint sends raw requests to one address with one token. Its methods take
// a target such as "/v1/files/default/log?append", and headers as "Name: value".
type Endpoint struct {
	URL   string
	Token string
}

// Gateway returns a gateway, counted from 0, with the user's token.
func (c *Cluster) Gateway(index int) Endpoint { return Endpoint{c.Gateways[index], c.Token} }

// Admin returns a gateway, counted from 0, with the admin token.
func (c *Cluster) Admin(index int) Endpoint { return Endpoint{c.Gateways[index], c.AdminToken} }

// FilePath is the target of a key in the default bucket.
func FilePath(key string) string {
	return "/v1/files/default/" + strings.ReplaceAll(url.PathEscape(key), "%2F", "/")
}

// Open sends a request and leaves the answer's body for the caller to read and close.
func (e Endpoint) Open(ctx context.Context, method, target string, body io.Reader, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.URL+target, body)
	if err != nil {
		return nil, err
	}
	if e.Token != "" {
		request.Header.Set("Authorization", "Bearer "+e.Token)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		request.Header.Set(name, strings.TrimSpace(value))
	}
	return plainClient.Do(request)
}

// Try sends a request and reads the whole answer. Only a broken exchange is an error.
func (e Endpoint) Try(ctx context.Context, method, target string, body io.Reader, headers ...string) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	response, err := e.Open(ctx, method, target, body, headers...)
	if err != nil {
		return Answer{}, err
	}
	content, err := io.ReadAll(response.Body)
	answer := Answer{Request: method + " " + target, Status: response.StatusCode, Header: response.Header, Body: content}
	return answer, errors.Join(err, response.Body.Close())
}

// Do is Try for exchanges that must not break.
func (e Endpoint) Do(t testing.TB, method, target string, body []byte, headers ...string) Answer {
	t.Helper()
	answer, err := e.Try(t.Context(), method, target, bytes.NewReader(body), headers...)
	if err != nil {
		t.Fatalf("%s %s: %v", method, target, err)
	}
	return answer
}

// Persist repeats a request until its outcome is known: neither a broken
// exchange, nor 5xx, nor 429. A write needs an Idempotency-Key for that.
func (e Endpoint) Persist(ctx context.Context, method, target string, body []byte, headers ...string) (answer Answer, err error) {
	gaveUp := poll(Timeout, func() error {
		answer, err = e.Try(ctx, method, target, bytes.NewReader(body), headers...)
		if err == nil && (answer.Status >= 500 || answer.Status == http.StatusTooManyRequests) {
			err = errors.New(answer.String())
		}
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
	if gaveUp != nil {
		return answer, gaveUp
	}
	return answer, err
}

// An Answer is a whole HTTP response.
type Answer struct {
	Request string
	Status  int
	Header  http.Header
	Body    []byte
}

func (a Answer) String() string {
	return fmt.Sprintf("%.200s: %d %.300q", a.Request, a.Status, a.Body)
}

// Want fails the test unless the answer has that status.
func (a Answer) Want(t testing.TB, status int) Answer {
	t.Helper()
	if a.Status != status {
		t.Fatalf("%v, want status %d", a, status)
	}
	return a
}

// WantError fails the test unless the answer is the error of that status and code.
func (a Answer) WantError(t testing.TB, status int, code string) {
	t.Helper()
	var failure struct{ Code, Message string }
	a.Want(t, status).Decode(t, &failure)
	if failure.Code != code || failure.Message == "" {
		t.Fatalf("%v, want code %s and a message", a, code)
	}
}

// Decode reads the body as JSON.
func (a Answer) Decode(t testing.TB, into any) {
	t.Helper()
	if err := json.Unmarshal(a.Body, into); err != nil {
		t.Fatalf("%v: %v", a, err)
	}
}

// Int returns a header that must be an integer.
func (a Answer) Int(t testing.TB, header string) int64 {
	t.Helper()
	value, err := strconv.ParseInt(a.Header.Get(header), 10, 64)
	if err != nil {
		t.Fatalf("%v: header %s: %v", a, header, err)
	}
	return value
}
