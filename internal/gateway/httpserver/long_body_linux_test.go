package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func withHeader(request, name string, value any) string {
	return strings.Replace(request, "\r\n", fmt.Sprintf("\r\n%s: %v\r\n", name, value), 1)
}

// The gateway's sockets do not take these bodies, so no close shows until its body is read. The earlier a write, the later that is.
func TestLongWritesKeepTheirOrderThoughTheirClosesAreHidden(t *testing.T) {
	for _, method := range []string{"POST", "PUT"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := serveShard(t, turnWait, nil)
			for i, delay := range []time.Duration{4 * shortWait, 2 * shortWait, 0} {
				client := s.dial()
				go func() {
					_, _ = io.WriteString(client, withHeader(writeWithLength(method, fmt.Sprint("name?", i), 300_000), "Slow-Body", delay))
					_ = client.Close()
				}()
				s.awaitTurns(i + 1)
			}
			s.wantWritten("/name", "0", "1", "2")
		})
	}
}

func TestTheWaitsForSlowLongBodiesDoNotAddUp(t *testing.T) {
	const uploads = 200
	s, upload := serveShard(t, turnWait, nil), writeWithLength("POST", "name", 300_000)
	for range uploads {
		s.send(upload[:1000])
	}
	last := s.send(writeWithLength("POST", "name", 1))
	_ = last.SetDeadline(time.Now().Add(uploads * shortWait / 2))
	last.wantAnswer(t, http.StatusOK)
}

// awaitTurns waits until so many requests have come to ask for their turns.
func (s *shard) awaitTurns(count int) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); s.asked.Load() < int64(count); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("only %d of %d requests have come", s.asked.Load(), count)
		}
	}
}
