package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/tcp"
)

// This is the earliest that it may have begun. Its place in the order of writes is its head's (one_off_place_test.go).
func TestAOneOffUploadIsDatedByItsConnection(t *testing.T) {
	before := time.Now()
	l, client := listen(t)
	after := time.Now()
	time.Sleep(10 * tcp.ArrivalError) // In the backlog.
	if _, err := io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	dated := make(chan [2]time.Time, 1)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked := time.Now()
		first, _ := sender.From(r.Context()).Ages()
		dated <- [2]time.Time{asked.Add(-first), time.Now().Add(-first)}
	}))
	if began := <-dated; began[0].After(after) || began[1].Before(before.Add(-headWait*3/4)) {
		t.Errorf("it is dated %v after its connection was made", began[0].Sub(after))
	}
}

// The network holds back all but the first byte of a head. A starved server may read both parts at once, so it has several tries.
func TestAHeadIsDatedByItsFirstByte(t *testing.T) {
	for held := 200 * time.Millisecond; ; held *= 2 {
		l, client := listen(t)
		dated := make(chan time.Time, 1)
		serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			asked := time.Now()
			dated <- asked.Add(-sender.From(r.Context()).HeadAge())
		}))
		_, _ = io.WriteString(client, "D")
		time.Sleep(held)
		rest := time.Now()
		if _, err := io.WriteString(client, "ELETE / HTTP/1.1\r\nHost: h\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		if before := rest.Sub(<-dated); before > held/2 {
			return
		} else if held > 10*time.Second {
			t.Fatalf("it is dated %v before its rest, which was held for %v", before, held)
		}
	}
}
