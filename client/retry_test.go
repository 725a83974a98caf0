package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"fernhill.example/quarry/client"
)

// scripted is a gateway that answers each request with the next of its steps,
// and all further ones with the last.
type scripted struct {
	*httptest.Server
	requests atomic.Int64
}

func script(t *testing.T, steps ...http.HandlerFunc) *scripted {
	t.Helper()
	gateway := new(scripted)
	gateway.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		steps[min(int(gateway.requests.Add(1)), len(steps))-1](w, r)
	}))
	t.Cleanup(gateway.Close)
	return gateway
}

func (s *scripted) file(t *testing.T, options client.Options) client.File {
	t.Helper()
	return connect(t, client.Cluster{Gateways: []string{s.URL}}, options).File("default", "a")
}

func connect(t *testing.T, cluster client.Cluster, options client.Options) *client.Client {
	t.Helper()
	c := must(client.New(cluster, options))
	t.Cleanup(c.Close)
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// accept reports the body's length as the file's size.
func accept(w http.ResponseWriter, r *http.Request) {
	size, _ := io.Copy(io.Discard, r.Body)
	describe(w, "1", size)
}

func describe(w http.ResponseWriter, fileID string, size int64) {
	w.Header().Set("Quarry-File-Id", fileID)
	w.Header().Set("Quarry-Version", "1")
	w.Header().Set("Quarry-Size", fmt.Sprint(size))
	w.Header().Set("Quarry-Offset", "0")
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

func refuse(status int, code client.Code, retryAfter string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"code": %q, "message": "no"}`, code)
	}
}

func hangUp(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	panic(http.ErrAbortHandler)
}

func TestErrorsSayWhetherAWriteMayHaveHappened(t *testing.T) {
	t.Parallel()
	missing := refuse(404, client.ErrNotFound, "")
	for name, test := range map[string]struct {
		steps   []http.HandlerFunc
		want    error
		inDoubt bool
	}{
		"refused":               {[]http.HandlerFunc{missing, accept}, fs.ErrNotExist, false},
		"not built":             {[]http.HandlerFunc{refuse(501, client.ErrNotImplemented, ""), accept}, client.ErrNotImplemented, false},
		"overloaded for long":   {[]http.HandlerFunc{refuse(429, client.ErrOverloaded, "3600"), accept}, client.ErrOverloaded, false},
		"unavailable for long":  {[]http.HandlerFunc{refuse(503, client.ErrUnavailable, "3600"), accept}, client.ErrUnavailable, true},
		"refused after silence": {[]http.HandlerFunc{hangUp, missing, accept}, client.ErrUnknownOutcome, true},
	} {
		_, err := script(t, test.steps...).file(t, client.Options{}).Append(t.Context(), []byte("x"))
		if !errors.Is(err, test.want) || errors.Is(err, client.ErrUnknownOutcome) != test.inDoubt {
			t.Errorf("%s: %v", name, err)
		}
	}

	nobody := connect(t, client.Cluster{Gateways: []string{"http://127.0.0.1:1"}}, client.Options{RetryFor: 50 * time.Millisecond})
	_, err := nobody.File("default", "a").Append(t.Context(), []byte("x"))
	if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) {
		t.Errorf("never connected: %v", err)
	}
}

func TestAllAttemptsAtAWriteShareOneKey(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*client.Client) error{
		"an empty key": func(c *client.Client) error {
			return c.File("default", "a").Delete(t.Context(), client.WithIdempotencyKey(""))
		},
		"a bucket": func(c *client.Client) error { return c.CreateBucket(t.Context(), "logs") },
		"rules":    func(c *client.Client) error { return c.SetBucketRules(t.Context(), "logs", nil) },
	} {
		keys := make(chan string, 2)
		noting := func(step http.HandlerFunc) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				keys <- r.Header.Get("Idempotency-Key")
				step(w, r)
			}
		}
		gateway := script(t, noting(hangUp), noting(accept))
		if err := write(connect(t, client.Cluster{Gateways: []string{gateway.URL}}, client.Options{})); err != nil {
			t.Fatal(err)
		}
		if first, second := <-keys, <-keys; first == "" || first != second {
			t.Errorf("%s: %q, then %q", name, first, second)
		}
	}
}

func TestAHeaderThatCannotBeSentIsTheCallersMistake(t *testing.T) {
	t.Parallel()
	err := script(t, accept).file(t, client.Options{RetryFor: time.Second}).Delete(t.Context(), client.WithIdempotencyKey("a\nb"))
	if !errors.Is(err, client.ErrBadRequest) || errors.Is(err, client.ErrUnavailable) {
		t.Error(err)
	}
}

func TestAnAnswerThatBreaksOffIsAskedForAgain(t *testing.T) {
	t.Parallel()
	half := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "100")
		fmt.Fprint(w, `{"links": `)
	}
	whole := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"links": 2}`) }
	if layout, err := script(t, half, whole).file(t, client.Options{}).Layout(t.Context()); layout.Links != 2 {
		t.Errorf("got %+v, %v", layout, err)
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	t.Parallel()
	began := time.Now()
	must(script(t, refuse(429, client.ErrOverloaded, "1"), accept).file(t, client.Options{}).Append(t.Context(), []byte("x")))
	if waited := time.Since(began); waited < time.Second {
		t.Errorf("came back after %s", waited)
	}
}

func TestAFrozenGatewayIsLeft(t *testing.T) {
	t.Parallel()
	freeze := func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	frozen, live := script(t, freeze), script(t, accept)
	// Clients begin at a gateway of their own choice.
	for frozen.requests.Load() == 0 {
		c := connect(t, client.Cluster{Gateways: []string{frozen.URL, live.URL}}, client.Options{StallTimeout: 200 * time.Millisecond})
		must(c.File("default", "a").Append(t.Context(), []byte("x")))
	}
}

func TestCancellingLeavesAWriteInDoubt(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	gateway := script(t, func(w http.ResponseWriter, r *http.Request) {
		cancel()
		hangUp(w, r)
	})
	_, err := gateway.file(t, client.Options{}).Append(ctx, []byte("x"))
	if !errors.Is(err, client.ErrUnknownOutcome) || gateway.requests.Load() != 1 {
		t.Errorf("%d requests, then %v", gateway.requests.Load(), err)
	}
}

func TestPutIsRepeatedOnlyWithItsWholeContent(t *testing.T) {
	t.Parallel()
	const large = 17 << 20
	stream := func(size int) io.Reader { return io.MultiReader(bytes.NewReader(make([]byte, size))) }
	put := func(content io.Reader) (client.Info, error) {
		return script(t, hangUp, accept).file(t, client.Options{}).Put(t.Context(), content)
	}
	if info := must(put(stream(100))); info.Size != 100 {
		t.Errorf("a short stream arrived as %d bytes", info.Size)
	}
	file := strings.NewReader(strings.Repeat("x", large))
	must(file.Seek(5, io.SeekStart))
	if info := must(put(file)); info.Size != large-5 {
		t.Errorf("the rest of a file arrived as %d bytes", info.Size)
	}
	if info, err := put(stream(large)); !errors.Is(err, client.ErrUnknownOutcome) {
		t.Errorf("a long stream was repeated, as %d bytes: %v", info.Size, err)
	}
	unreadable := errors.New("bad sector")
	if _, err := put(io.MultiReader(stream(large), iotest.ErrReader(unreadable))); !errors.Is(err, unreadable) {
		t.Errorf("a failing source: %v", err)
	}
}

func TestFollowerChecksWhatItResumes(t *testing.T) {
	t.Parallel()
	serve := func(fileID, content, end string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			describe(w, fileID, int64(len(content)))
			w.Header().Set("Trailer", "Quarry-Follow-End")
			fmt.Fprint(w, content)
			w.Header().Set("Quarry-Follow-End", end)
		}
	}
	for name, test := range map[string]struct {
		resumed http.HandlerFunc
		content string
		end     error
	}{
		"appended":    {serve("1", "one two", "expired"), "one two", client.ErrNotFound},
		"overwritten": {serve("1", "ONE two", "expired"), "one", client.ErrChanged},
		"truncated":   {serve("1", "o", "expired"), "one", client.ErrChanged},
		"replaced":    {serve("2", "one two", "expired"), "one", client.ErrChanged},
	} {
		file := script(t, serve("1", "one", "shutdown"), test.resumed).file(t, client.Options{})
		content, err := io.ReadAll(must(file.Follow(t.Context(), 0)))
		if string(content) != test.content || !errors.Is(err, test.end) {
			t.Errorf("%s: read %q, then %v", name, content, err)
		}
	}
}

func TestAWriteWhoseBodyStoodStillIsRepeated(t *testing.T) {
	t.Parallel()
	for retryAfter, want := range map[string]error{"1": nil, "": client.ErrBadRequest} {
		file := script(t, refuse(400, client.ErrBadRequest, retryAfter), accept).file(t, client.Options{})
		if _, err := file.Append(t.Context(), []byte("x")); !errors.Is(err, want) {
			t.Errorf("with Retry-After %q: %v", retryAfter, err)
		}
	}
}
