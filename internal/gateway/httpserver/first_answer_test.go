package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func writeWithLength(method string, path any, length int) string {
	return fmt.Sprint(method, " /", path, " HTTP/1.1\r\nHost: h\r\nContent-Length: ", length, "\r\n\r\n", strings.Repeat("x", length))
}

func TestNoWriteIsAnsweredWhileTheFirstPipelineIsStillArriving(t *testing.T) {
	for _, method := range []string{"PUT", "POST", "PATCH", "DELETE"} {
		for _, length := range []int{0, 50_000} {
			t.Run(fmt.Sprint(method, length), func(t *testing.T) {
				t.Parallel()
				sent, answered := make(chan struct{}), make(chan bool)
				withPipeline(t, func(_ http.ResponseWriter, r *http.Request) {
					if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/first" {
						<-sent
					} else if r.URL.Path == "/second" {
						answered <- !sessionOf(r).conn.holding.holds()
					}
				}, func(t *testing.T, client visitor, _ func()) {
					// The last is so long that the socket is not empty before its turn, however slow the machine is.
					_, _ = io.WriteString(client, writeWithLength(method, "first", length)+writeWithLength(method, "second", 0))
					_, _ = io.WriteString(client, writeWithLength(method, "last", 40_000))
					if sent <- struct{}{}; <-answered {
						t.Error("the first answer has left")
					}
					for range 3 {
						client.wantAnswer(t, http.StatusOK)
					}
				})
			})
		}
	}
}

func TestAClientThatHasWaitedForAnAnswerIsNeverKeptWaitingAgain(t *testing.T) {
	var held atomic.Bool
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) {
		if sessionOf(r).conn.holding.holds() {
			held.Store(true)
		}
		_, _ = io.Copy(io.Discard, r.Body)
	}, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, writeWithLength("POST", 0, 1))
		client.wantAnswer(t, http.StatusOK)
		_, _ = io.WriteString(client, strings.Repeat(writeWithLength("POST", 1, 5000), 10))
		for range 10 {
			client.wantAnswer(t, http.StatusOK)
		}
		if held.Load() {
			t.Error("an answer was held back")
		}
	})
}

func TestASteadyTrickleOfPipelinedWritesIsAnswered(t *testing.T) {
	withPipeline(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, strings.Repeat(writeWithLength("POST", 0, 1), 3))
		go func() {
			for err := error(nil); err == nil; time.Sleep(pause / 10) {
				_, err = io.WriteString(client, writeWithLength("POST", 1, 1))
			}
		}()
		client.wantAnswer(t, http.StatusOK)
		_ = client.Close()
	})
}

// The refusal is held, as input waits. It must leave before the close, which resets the connection.
func TestAHeldRefusalLeavesBeforeTheLingering(t *testing.T) {
	sent, held := make(chan struct{}), make(chan bool)
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		<-sent
		s := sessionOf(r)
		w.WriteHeader(http.StatusBadRequest)
		_ = s.answer.FlushError()
		s.linger()
		held <- s.conn.holding.holds()
	}, func(t *testing.T, client visitor, _ func()) {
		_, _ = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\nno length\r\n")
		_, _ = io.WriteString(client, strings.Repeat("x", 40_000))
		if sent <- struct{}{}; <-held {
			t.Error("the refusal was held to the end")
		}
	})
}

// To a read, a pause of the gateway is a deadline that has passed while bytes were waiting.
func TestAGatewaysOwnPauseDoesNotCountAsItsClientsStall(t *testing.T) {
	l, client := listen(t)
	server, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	c := server.(*conn)
	for _, _ = io.WriteString(client, "x"); !c.holding.hasInput(); {
		time.Sleep(time.Millisecond)
	}
	c.readBy = time.Now().Add(-time.Hour)
	_ = c.socket.SetReadDeadline(c.readBy)
	if _, err := c.Read(make([]byte, 1)); err != nil {
		t.Errorf("a byte that had come in time was given up: %v", err)
	}
}

func TestTheRefusalOfAWriteThatHasArrivedWholeIsNotHeld(t *testing.T) {
	timerSet := make(chan bool, 2)
	withPipeline(t, func(w http.ResponseWriter, r *http.Request) {
		KeepPipeline(r)
		holding := sessionOf(r).conn.holding
		holding.mu.Lock()
		timerSet <- holding.looking
		holding.mu.Unlock()
		w.WriteHeader(http.StatusTooManyRequests)
	}, func(t *testing.T, client visitor, _ func()) {
		for range 2 {
			_, _ = io.WriteString(client, writeWithLength("POST", 0, 100))
			if client.wantAnswer(t, http.StatusTooManyRequests); <-timerSet {
				t.Error("the answer before was held back")
			}
		}
	})
}
