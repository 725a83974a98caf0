package httpserver

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"weak"
)

// forgetful is a ledger that tells whether its requests are still in memory.
type forgetful struct {
	*ledger
	requests chan weak.Pointer[http.Request]
}

func (f forgetful) Begin(w http.ResponseWriter, r *http.Request, ready func()) Begun {
	if r.URL.Path == "/heavy" {
		f.requests <- weak.Make(r)
	}
	return f.ledger.Begin(w, r, ready)
}

// A parsed head can take twenty times what an idle connection counts for.
func TestAnIdleConnectionKeepsNoLongHead(t *testing.T) {
	var fields strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&fields, "%x:\r\n", i)
	}
	requests := make(chan weak.Pointer[http.Request], 1)
	forEachLedger(t, func(_ *listener, l *ledger) http.Handler { return forgetful{l, requests} }, func(l *ledger) {
		for _, v := range []visitor{l.dial(), l.join()} {
			_, _ = fmt.Fprintf(v, "POST /heavy HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n%s\r\n", &fields)
			if got := v.next(); got != success(entryOf("POST", "/heavy", nil)) {
				l.t.Fatal(got)
			}
			request := <-requests
			l.await("the head's release", func() bool {
				runtime.GC()
				return request.Value() == nil
			})
		}
	})
}
