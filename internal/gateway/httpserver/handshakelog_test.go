package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
)

func TestFailedHandshakesDoNotFillTheLog(t *testing.T) {
	l, _ := listen(t)
	var log strings.Builder
	ctx, stop := context.WithCancel(t.Context())
	stopped, began := make(chan error), time.Now()
	go func() {
		stopped <- Serve(ctx, tls.NewListener(l, &tls.Config{}), http.NotFoundHandler(), budget.NoLimit, slog.New(slog.NewTextHandler(&log, nil)))
	}()
	for range 50 {
		stranger, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(stranger, "GET / HTTP/1.1\r\n\r\n")
		_, _ = io.ReadAll(stranger)
		_ = stranger.Close()
	}
	if stop(); <-stopped != nil {
		t.Error("the server failed")
	}
	if lines := strings.Count(log.String(), "\n"); lines < 1 || lines > 1+int(time.Since(began)/(10*time.Second)) {
		t.Errorf("%d lines were logged", lines)
	}
}
