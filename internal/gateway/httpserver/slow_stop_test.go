package httpserver

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/task"
)

// Clients pipeline PUTs and read none of the answers. These are long here, so that few requests fill a socket.
func TestClientsThatReadNoAnswersDoNotDelayAStop(t *testing.T) {
	const clients, within = 80, 4 * stopGrace
	for name, framing := range map[string]string{"control with a length": "Content-Length: 0\r\n\r\n", "in chunks": "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := NewAdmission(task.System(), 1024).Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			stopped, refusal := make(chan error), make([]byte, 32<<10)
			var begun atomic.Int64
			refuse := func(w http.ResponseWriter, _ *http.Request) {
				begun.Add(1)
				_, _ = w.Write(refusal)
			}
			go func() {
				stopped <- Serve(ctx, listener, http.HandlerFunc(refuse), budget.NoLimit, slog.New(slog.DiscardHandler))
			}()
			for range clients {
				conn, err := net.Dial("tcp", listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				_, _ = conn.Write(bytes.Repeat([]byte("PUT /a HTTP/1.1\r\nHost: quarry\r\n"+framing), 700))
				time.Sleep(check / clients)
			}
			// Only a server that waits for its clients is timed. On a slow machine it is still computing their answers.
			for before := int64(0); before == 0 || before != begun.Load(); time.Sleep(2 * time.Second) {
				before = begun.Load()
			}
			began := time.Now()
			stop()
			<-stopped //nolint:errcheck // Only the time counts.
			took := time.Since(began).Round(100 * time.Millisecond)
			if t.Logf("the server stopped after %v", took); took > within {
				t.Errorf("that is over %v", within)
			}
		})
	}
}
