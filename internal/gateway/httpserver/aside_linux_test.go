package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"
)

// kept returns a connection that has had an answer.
func (s *shard) kept() visitor {
	client := s.send("GET /other HTTP/1.1\r\nHost: h\r\n\r\n")
	client.wantAnswer(s.t, http.StatusOK)
	return client
}

// onlyLine returns the line of the test's connections.
func (s *shard) onlyLine() (only *line) {
	s.lines.mu.Lock()
	defer s.lines.mu.Unlock()
	for _, each := range s.lines.byAddress {
		only = each
	}
	return only
}

// isAwaited reports whether a write waits for another.
func (l *line) isAwaited() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for place := l.turns.Front(); place != nil; place = place.Next() {
		if place.Value.(*turn).changed != nil {
			return true
		}
	}
	return false
}

func TestAnAppendOnAKeptConnectionPassesALineThatIsHeld(t *testing.T) {
	s := serveShard(t, turnWait, nil)
	client, held := s.kept(), s.onlyLine()
	held.mu.Lock()
	defer held.mu.Unlock()
	for range 2 {
		_, _ = io.WriteString(client, writeWithLength("POST", "name", 100))
		client.wantAnswer(t, http.StatusOK)
	}
}

// The append stays at its commit until the second write waits for it.
func TestAnAppendThatStoodAsideIsWaitedForIfEitherClientHasLeft(t *testing.T) {
	for _, method := range []string{"POST", "DELETE"} {
		for _, leaver := range []string{"first", "second"} {
			t.Run(method+" "+leaver, func(t *testing.T) {
				committing, commit := make(chan string, 1), make(chan struct{})
				s := serveShard(t, turnWait, func(query string) int {
					if query == "first" {
						committing <- query
						<-commit
					}
					return http.StatusOK
				})
				first, l := s.kept(), s.onlyLine()
				_, _ = io.WriteString(first, writeWithLength("POST", "name?first", 1))
				wantServed(t, committing, "first")
				l.mu.Lock() // The second is not read before its client has left.
				second := s.send(writeWithLength(method, "name?second", 0))
				_ = map[string]visitor{"first": first, "second": second}[leaver].Close()
				l.mu.Unlock()
				for deadline := time.Now().Add(turnWait / 2); !l.isAwaited() && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
				close(commit)
				s.wantWritten("/name", "first", "second")
			})
		}
	}
}
