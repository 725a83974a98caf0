package httpserver

import (
	"net"
	"net/http"
	"testing"

	"fernhill.example/quarry/internal/base/task"
)

func TestAnAnswerThatOutweighsASmallLimitIsServedAlone(t *testing.T) {
	const connections = 64
	admission := NewAdmission(task.System(), connections)
	listener, err := admission.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	serve(t, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if Admit(r, "key", nil) != nil || Reserve(r, 2*connections*connBytes) != nil {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	if status := (&site{t: t, address: listener.Addr().String()}).dial().ask("", ""); status != http.StatusOK {
		t.Fatal(status)
	}
}

func TestAFloodOfIdleConnectionsDoesNotCloseARequestThatIsSetApart(t *testing.T) {
	const connections = 16
	listener, err := NewAdmission(task.System(), connections).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	begun, flooded, status := make(chan struct{}), make(chan struct{}), make(chan int, 1)
	serve(t, listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			SetApart(r, "metrics")
			close(begun)
			<-flooded
		}
	}))
	s := &site{t: t, address: listener.Addr().String()}
	scraper := s.dial()
	go func() { status <- scraper.ask("metrics", "") }()
	<-begun
	for range 4 * connections {
		s.dial().ask("healthz", "")
	}
	close(flooded)
	if got := <-status; got != http.StatusOK {
		t.Fatalf("the answer is %d", got)
	}
}

func TestRequestsThatAreSetApartDoNotCloseThoseOfAnotherAddress(t *testing.T) {
	const connections = 16
	listener, err := NewAdmission(task.System(), connections).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	begun, flooded, status := make(chan struct{}), make(chan struct{}), make(chan int, 1)
	serve(t, listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if SetApart(r, "metrics"); r.URL.Path == "/slow" {
			close(begun)
			<-flooded
		}
	}))
	s := &site{t: t, address: listener.Addr().String()}
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", s.address)
	if err != nil {
		t.Skip("there is no second loopback address: ", err)
	}
	defer func() { _ = conn.Close() }()
	go func() { status <- s.visit(conn).ask("slow", "") }()
	<-begun
	for range 4 * connections {
		s.dial().ask("metrics", "")
	}
	close(flooded)
	if got := <-status; got != http.StatusOK {
		t.Fatalf("the answer is %d", got)
	}
}
