package patient

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"fernhill.example/quarry/internal/task"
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
	server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body := Body(r); r.URL.Path == "/echo" {
			_, _ = io.Copy(w, body)
		} else if r.Method == http.MethodGet {
			close(waiting)
			<-UntilHangUp(r).Context().Done()
			close(cancelled)
		}
	}))
	go func() { _ = server.Serve(l) }()
	defer server.Close()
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

// This fails if net/http comes to watch in another way, which would cost every append unseen.
func TestTheWatchAfterABodyIsRecognised(t *testing.T) {
	l, client := listen(t)
	server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(Body(r))
		for watch := &connWithBody(r).watch; watch.unwanted.Load() && t.Context().Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}))
	go func() { _ = server.Serve(l) }()
	defer server.Close()
	_ = client.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = io.WriteString(client, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nab")
	if _, err := bufio.NewReader(client).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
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
				server := newServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/read" {
						_, _ = io.ReadAll(Body(r))
					}
				}))
				go func() { _ = server.Serve(public) }()
				defer server.Close()
				_ = client.SetDeadline(time.Now().Add(10 * time.Second))
				_, _ = fmt.Fprintf(client, "POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nx", path)
				if answer, err := io.ReadAll(client); err != nil || len(answer) == 0 {
					t.Fatalf("got %q, %v", answer, err)
				}
			})
		}
	}
}

// net/http hands a copy into an answer to the connection's ReadFrom, if it has one.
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
