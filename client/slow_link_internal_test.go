package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The gateway stands for one at the end of a slow link, whose shards refuse a batch that took too long.
func TestBatchesShrinkToWhatASlowLinkCarriesInTime(t *testing.T) {
	const appends, appendBytes, term = 500, 16 << 10, 115 * time.Second
	var elapsed, timePerByte, requests, landed atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		took := int64(len(body)) * timePerByte.Load()
		elapsed.Add(took)
		requests.Add(1)
		var results []string
		for range bytes.Count(body, []byte("default/log ")) {
			if took > int64(term) {
				results = append(results, `{"status": 503, "code": "unavailable"}`)
			} else {
				results = append(results, fmt.Sprintf(`{"status": 200, "offset": %d}`, landed.Add(1)-1))
			}
		}
		_, _ = fmt.Fprintf(w, `{"results": [%s]}`, strings.Join(results, ","))
	}))
	defer gateway.Close()
	c, err := New(Cluster{Gateways: []string{gateway.URL}}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	c.now = func() time.Time { return start.Add(time.Duration(elapsed.Load())) }
	send := func(bytesPerSecond int64) {
		timePerByte.Store(int64(time.Second) / bytesPerSecond)
		landed.Store(0)
		requests.Store(0)
		all := make([]Append, appends)
		for i := range all {
			all[i] = Append{File: c.File(DefaultBucket, "log"), Data: make([]byte, appendBytes)}
		}
		for i, result := range c.AppendAll(t.Context(), all) {
			if result.Err != nil || result.Offset != int64(i) {
				t.Fatalf("at %d bytes a second, append %d: %+v", bytesPerSecond, i, result)
			}
		}
	}
	send(20 << 10)
	send(10 << 20)
	if send(10 << 20); requests.Load() != 2 {
		t.Errorf("once the link is fast again, two batches take %d requests", requests.Load())
	}
}
