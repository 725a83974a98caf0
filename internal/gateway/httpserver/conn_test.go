package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/task"
)

func listen(t *testing.T) (listener, net.Conn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = inner.Close(), client.Close() })
	return listener{inner, NewAdmission(task.System(), 256), time.Millisecond, writerStall}, client
}

// serve runs a server until the test ends, or stop is called.
func serve(t testing.TB, l net.Listener, handler http.Handler) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := Serve(ctx, l, handler, budget.NoLimit, slog.New(slog.DiscardHandler)); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	t.Cleanup(stop)
	return stop
}

func TestAReadEndsAtItsDeadlineAndAtNoCheckBefore(t *testing.T) {
	l, client := listen(t)
	server, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	deadline := time.Now().Add(50 * l.check)
	_ = server.SetReadDeadline(deadline)
	if _, err := server.Read(make([]byte, 2)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
		t.Fatalf("%v, with %v to go", err, time.Until(deadline))
	}
	_ = server.SetReadDeadline(time.Time{})
	time.AfterFunc(50*l.check, func() { _, _ = client.Write([]byte("x")) })
	if count, err := server.Read(make([]byte, 2)); count != 1 || err != nil {
		t.Fatalf("without a deadline: %d, %v", count, err)
	}
}

func TestAHangUpIsNoticedOnAConnectionThatHasCarriedBodies(t *testing.T) {
	l, client := listen(t)
	waiting, cancelled := make(chan struct{}), make(chan struct{})
	serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/echo" {
			_, _ = io.Copy(w, r.Body)
		} else if r.Method == http.MethodGet {
			close(waiting)
			<-UntilHangUp(r.Context(), r).Done()
			close(cancelled)
		}
	}))
	answers := bufio.NewReader(client)
	for _, step := range [][2]string{{"/echo", "x"}, {"/ignore", ""}, {"/echo", "x"}, {"/ignore", ""}} {
		_, _ = fmt.Fprintf(client, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx", step[0])
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(answer.Body); string(got) != step[1] || answer.Body.Close() != nil {
			t.Fatalf("%s answered %q", step[0], got)
		}
	}
	_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	<-waiting
	_ = client.Close()
	<-cancelled
}

func TestAStalledBodyEndsItsConnection(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, scheme := range []string{"http", "https"} {
		for _, path := range []string{"/read", "/ignore"} {
			t.Run(scheme+path, func(t *testing.T) {
				l, client := listen(t)
				l.writerStall = 20 * l.check
				var public net.Listener = l
				if scheme == "https" {
					public = tls.NewListener(l, certified.TLS)
					trust := certified.Client().Transport.(*http.Transport).TLSClientConfig
					client = tls.Client(client, &tls.Config{RootCAs: trust.RootCAs, ServerName: "example.com"})
				}
				serve(t, public, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/read" {
						_, _ = io.ReadAll(r.Body)
					}
				}))
				_ = client.SetDeadline(time.Now().Add(10 * time.Second))
				_, _ = fmt.Fprintf(client, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nx", path)
				if answer, err := io.ReadAll(client); err != nil || len(answer) == 0 {
					t.Fatalf("got %q, %v", answer, err)
				}
			})
		}
	}
}

// io.Copy would go around a connection's rules if that had a ReadFrom.
func TestACopyOutlastsTheChecks(t *testing.T) {
	l, client := listen(t)
	server, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	time.AfterFunc(50*l.check, func() { _, _ = io.Copy(io.Discard, client) })
	const length = 32 << 20
	if count, err := io.Copy(server, io.LimitReader(bytes.NewReader(make([]byte, length)), length)); err != nil {
		t.Fatalf("after %d bytes: %v", count, err)
	}
}
