package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

func TestARequestThatWaitsToBeAdmittedEndsWithItsPlace(t *testing.T) {
	public, err := NewAdmission(task.System(), testConnections).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	began, ended := make(chan struct{}), make(chan struct{})
	serve(t, public, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(began)
		<-UntilClosed(r).Done()
		close(ended)
	}))
	s := &site{t: t, address: public.Addr().String()}
	_, _ = io.WriteString(s.dial(), "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	<-began
	for range 2 * testConnections {
		s.dial()
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the request still waits, though its connection has had to make room")
	}
}
