package wire

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("Quarry-Offset", r.Header.Get("Idempotency-Key"))
	switch r.URL.Path {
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

func TestASlowServerGetsOnlyEnoughToShowItsRecovery(t *testing.T) {
	client, err := NewClient(t.Context(), []string{"http://a", "http://b", "http://c"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	share := func(latencies ...time.Duration) map[string]int {
		const requests, inFlight = 100_000, 30
		var chosen []*server
		counts := map[string]int{}
		for i := range requests {
			chosen = append(chosen, client.choose(time.Now()))
			chosen[i].inFlight.Add(1)
			chosen[i].latency.Note(latencies[chosen[i].address[0]-'a'])
			if i >= inFlight {
				chosen[i-inFlight].inFlight.Add(-1)
			}
			if i >= requests-1000 {
				counts[chosen[i].address]++
			}
		}
		for _, s := range chosen[requests-inFlight:] {
			s.inFlight.Add(-1)
		}
		return counts
	}
	if got := share(10*time.Millisecond, 11*time.Millisecond, 30*time.Millisecond); got["c:http"] > 10 || got["b:http"] < 400 {
		t.Errorf("with c slow, of 1,000 requests: %v", got)
	}
	if got := share(10*time.Millisecond, 11*time.Millisecond, 10*time.Millisecond); got["c:http"] < 300 {
		t.Errorf("after it recovered: %v", got)
	}
}

func TestAServerThatHasNeverAnsweredIsNotTakenForTheQuickest(t *testing.T) {
	client, err := NewClient(t.Context(), []string{"http://a", "http://b", "http://c", "http://silent"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range client.servers[:3] {
		for range 1000 {
			s.latency.Note(20 * time.Millisecond)
		}
	}
	for range 1000 {
		client.choose(time.Now()).inFlight.Add(1)
	}
	if got := client.servers[3].inFlight.Load(); got > 500 {
		t.Errorf("it got %d of 1,000 requests", got)
	}
}
