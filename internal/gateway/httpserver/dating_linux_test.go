package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// The network holds back all but the first byte of a head. A starved server may read both parts at once, so it has several tries.
func TestAHeadIsDatedByItsFirstByte(t *testing.T) {
	for held := 200 * time.Millisecond; ; held *= 2 {
		l, client := listen(t)
		dated := make(chan time.Time, 1)
		serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			asked := time.Now()
			dated <- asked.Add(-sender.From(r.Context()).Ages().InTurn)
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
