package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// A forwarder in front of a dead gateway closes each connection without a word.
func TestAReadThatCannotFinishDoesNotEndWithEOF(t *testing.T) {
	var answered atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !answered.Swap(true) {
			for name, value := range map[string]string{"Content-Length": "8", "Quarry-Size": "8", "Quarry-Version": "1", "Etag": `"1"`, "Last-Modified": "Mon, 04 Jan 2027 00:00:00 GMT"} {
				w.Header().Set(name, value)
			}
			_, _ = io.WriteString(w, "half")
			_ = http.NewResponseController(w).Flush()
		}
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	c := must(client.New(client.Cluster{Gateways: []string{server.URL}}, client.Options{RetryFor: 100 * time.Millisecond}))
	defer c.Close()
	reader := must(c.File("default", "a").Open(t.Context()))
	defer reader.Close()
	if _, err := io.ReadAll(reader); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("half a file ended with %v", err)
	}
}
