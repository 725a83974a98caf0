package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

func TestAServerThatStopsAnswersWhatItHasBegun(t *testing.T) {
	l, busy := listen(t)
	begun := make(chan struct{})
	stop := serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/follow" {
			return
		}
		ctx := UntilHangUp(r.Context(), r)
		close(begun)
		if <-ctx.Done(); Stopping(ctx) {
			w.WriteHeader(http.StatusAccepted)
		}
	}))
	idle, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer idle.Close()
	(visitor{idle, bufio.NewReader(idle)}).ask("", "")
	_, _ = io.WriteString(busy, "GET /follow HTTP/1.1\r\nHost: h\r\n\r\n")
	<-begun
	stop()
	if answer, err := http.ReadResponse(bufio.NewReader(busy), nil); err != nil || answer.StatusCode != http.StatusAccepted || !answer.Close {
		t.Errorf("got %+v, %v", answer, err)
	}
	_ = idle.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the idle connection gave %v", err)
	}
}

func TestAWatchForAHangUpLeavesTheNextRequestWhole(t *testing.T) {
	forEachScheme(t, func(s *site) {
		v := s.dial()
		for i := range 200 { // The site watches each, so the watch ends before, while and after the next one's first byte comes.
			if _, _ = io.WriteString(v, "GET /key HTTP/1.1\r\nHost: h\r\n\r\n"); v.ask("key", "") != http.StatusOK {
				s.t.Fatalf("request %d failed", i)
			}
			if answer, err := http.ReadResponse(v.answers, nil); err != nil || answer.StatusCode != http.StatusOK {
				s.t.Fatalf("the one behind request %d got %v, %v", i, answer, err)
			}
		}
	})
}

func TestPlainHTTPOnAPortWithTLSIsToldSo(t *testing.T) {
	forEachScheme(t, func(s *site) {
		if s.secure != nil {
			if s.secure = nil; s.dial().ask("key", "") != http.StatusBadRequest {
				s.t.Error("it got no 400")
			}
		}
	})
}

func TestALongHandshakeWaitsForATurnAsALongHeadDoes(t *testing.T) {
	forEachScheme(t, func(s *site) {
		if s.secure == nil {
			return
		}
		all, _ := s.admission.longHeads.TryAcquire(flow.NoKey, longHeadTurns)
		defer all.Release()
		const recordOf16KiB, helloOf60KiB = "\x16\x03\x01\x40\x00", "\x01\x00\xf0\x00"
		record := recordOf16KiB + helloOf60KiB + strings.Repeat("a", 16<<10-len(helloOf60KiB))
		_, _ = io.WriteString(s.dial().Conn.(*tls.Conn).NetConn(), record+record)
		s.awaitWaitingHeads(1)
	})
}

// A handler that took the end of a discarded body for its real end would store a part as the whole.
func TestABodyThatTheAnswerHasOvertakenFails(t *testing.T) {
	l, client := listen(t)
	failures := make(chan error, 1)
	serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		_, err := io.ReadAll(r.Body)
		failures <- err
	}))
	for range 2 { // The connection is kept all the same.
		_, _ = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\nab")
		select {
		case err := <-failures:
			if !errors.Is(err, errBodyLeft) {
				t.Fatalf("reading the body gave %v", err)
			}
		case <-time.After(20 * time.Second):
			t.Fatal("the request was not served")
		}
	}
}
