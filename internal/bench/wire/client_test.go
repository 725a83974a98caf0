package wire

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client/balance"
)

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("Quarry-Offset", r.Header.Get("Idempotency-Key"))
	switch r.URL.Path {
	case "/readyz":
		w.Header().Del("Quarry-Offset")
	case "/busy":
		w.WriteHeader(http.StatusTooManyRequests)
	case "/trailer":
		w.Header().Set("Trailer", "Quarry-Follow-End")
		defer w.Header().Set("Quarry-Follow-End", "deleted")
	case "/short":
		w.Header().Set("Content-Length", "1000")
	}
	_, _ = w.Write(body)
}

func fetch(client *Client, request Request) (response Response, body []byte, err error) {
	request.IdempotencyKey = "42"
	response, err = client.Do(&request, func(r io.Reader) (err error) {
		body, err = io.ReadAll(r)
		return err
	})
	return response, body, err
}

func TestEveryFramingSharesOneConnection(t *testing.T) {
	var connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(echo))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()
	client, err := NewClient(t.Context(), []string{server.URL}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	large := bytes.Repeat([]byte("quarry"), 100_000)
	for _, c := range []struct {
		request Request
		want    []byte
	}{
		{Request{Method: "POST", Path: "/counted", Body: large[:6]}, large[:6]},
		{Request{Method: "POST", Path: "/chunked", Body: large}, large},
		{Request{Method: "POST", Path: "/trailer", Body: large[:6]}, large[:6]},
		{Request{Method: "HEAD", Path: "/short"}, nil},
		{Request{Method: "PUT", Path: "/stream", Stream: &io.LimitedReader{R: bytes.NewReader(large), N: 500}}, large[:500]},
	} {
		response, body, err := fetch(client, c.request)
		if err != nil || response.Offset != 42 || !bytes.Equal(body, c.want) {
			t.Errorf("%s: %+v, %d bytes, %v", &c.request, response, len(body), err)
		}
	}
	_, _, err = fetch(client, Request{Method: "POST", Path: "/busy", Body: []byte("later")})
	if refusal, ok := errors.AsType[*StatusError](err); !ok || refusal.Status != 429 || !strings.Contains(err.Error(), "later") {
		t.Errorf("a refusal gave %v", err)
	}
	if _, _, err = fetch(client, Request{Method: "POST", Path: "/short", Body: large[:6]}); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a body that broke off gave %v", err)
	}
	if n := connections.Load(); n != 1 {
		t.Errorf("used %d connections", n)
	}
}

func TestConnectionsToAllServersShareOneBound(t *testing.T) {
	const inFlight = 20
	var arrived sync.WaitGroup
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived.Done()
		arrived.Wait()
	})
	var urls []string
	for range 4 {
		server := httptest.NewServer(handler)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	client, err := NewClient(t.Context(), urls, nil)
	if err != nil {
		t.Fatal(err)
	}
	client.KeepAtMost(inFlight)
	all := client.servers
	for i := range all { // Each server in its turn holds all the requests.
		client.servers = append(slices.Clone(all[i:]), all[:i]...)
		client.balancer = balance.New(1, nil)
		arrived.Add(inFlight)
		var requests sync.WaitGroup
		for range inFlight {
			requests.Go(func() { _, _ = client.Do(&Request{Method: "GET", Path: "/"}, nil) })
		}
		requests.Wait()
	}
	if open := client.open.Load(); open > 2*inFlight {
		t.Errorf("%d connections are open", open)
	}
}

func TestARequestDoesNotWaitOutAFrozenServer(t *testing.T) {
	sound := httptest.NewServer(http.HandlerFunc(echo))
	defer sound.Close()
	frozen := httptest.NewUnstartedServer(nil) // It listens, and accepts nothing.
	defer frozen.Close()
	client, err := NewClient(t.Context(), []string{sound.URL, "http://" + frozen.Listener.Addr().String()}, nil)
	for err == nil { // Each server gets a turn.
		_, _, err = fetch(client, Request{Method: "GET", Path: "/", Timeout: time.Minute})
	}
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("it ended with %v", err)
	}
}

func TestRequestsThatWaitForAConnectionAllEnd(t *testing.T) {
	const requests = 1000
	server := httptest.NewServer(http.HandlerFunc(echo))
	client, err := NewClient(t.Context(), []string{server.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	client.PaceDials()
	for _, want := range []int64{requests, 0} {
		var answered atomic.Int64
		var all sync.WaitGroup
		for range requests {
			all.Go(func() {
				if _, _, err := fetch(client, Request{Method: "GET", Path: "/"}); err == nil {
					answered.Add(1)
				}
			})
		}
		if all.Wait(); answered.Load() != want {
			t.Errorf("%d were answered, not %d", answered.Load(), want)
		}
		server.Close()
	}
}
