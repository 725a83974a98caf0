package httpserver

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/tcp"
)

// dateArrivals returns once the kernel has begun to date them.
func dateArrivals(t *testing.T, l listener) {
	probe, client := listen(t)
	accepted, err := probe.Listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	tcp.DateArrivals(l.Listener.(*net.TCPListener))
	tcp.DateArrivals(accepted.(*net.TCPConn))
	_ = accepted.SetDeadline(time.Now().Add(time.Minute))
	for isDated := false; !isDated; time.Sleep(time.Millisecond) {
		_, _ = client.Write([]byte{0})
		isDated = time.Now().After(tcp.FirstArrival(accepted.(*net.TCPConn)))
		if _, err := accepted.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}

// hangUp sends a request on a new connection, which is closed before the gateway can look.
func (s *shard) hangUp(request string) {
	s.ports.mu.Lock()
	defer s.ports.mu.Unlock()
	_ = s.send(request).Close()
}

func (s *shard) answeredConnection() visitor {
	kept := s.send(wholePut)
	kept.wantAnswer(s.t, http.StatusOK)
	return kept
}

// The put arrives while the one before it commits, on a connection that has been no pipeline so far.
func TestADeleteWaitsForAPipelineThatBeginsAfterAnAnswer(t *testing.T) {
	committing, sent := make(chan string, 1), make(chan struct{})
	s := serveShard(t, turnWait, func(query string) int {
		if query == "slow" {
			committing <- query
			<-sent
			time.Sleep(shortWait)
		}
		return http.StatusOK
	})
	kept := s.answeredConnection()
	_, _ = io.WriteString(kept, writeWithLength("PUT", "other?slow", 1))
	wantServed(t, committing, "slow")
	_, _ = io.WriteString(kept, writeWithLength("PUT", "name?first", 1))
	_ = s.send(fromFFmpeg("DELETE", "name?second")).Close()
	close(sent)
	s.wantWritten("/name", "first", "second")
}

// The put has reached the gateway, which has not checked its key yet.
func TestADeleteWaitsForAPutOnAConnectionWhoseAnswersHaveAllLeft(t *testing.T) {
	s := serveShard(t, turnWait, nil)
	_, _ = io.WriteString(s.answeredConnection(), strings.Replace(writeWithLength("PUT", "name?first", 1), "\r\n", "\r\nSlow-Key: 1s\r\n", 1))
	_ = s.send(writeWithLength("DELETE", "name?second", 0)).Close()
	s.wantWritten("/name", "first", "second")
}

func TestEveryKindOfWriteWaitsForAnEarlierOneOnAKeptConnection(t *testing.T) {
	for _, first := range []string{"PUT", "POST", "DELETE"} {
		for _, second := range []string{"PUT", "POST", "DELETE"} {
			t.Run(first+second, func(t *testing.T) {
				t.Parallel()
				s := serveShard(t, turnWait, nil)
				s.listsStalled.Store(true)
				kept := s.send("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
				kept.wantAnswer(t, http.StatusOK)
				_, _ = io.WriteString(kept, withHeader(writeWithLength(first, "name?first", 1), "Slow-Key", 2*shortWait))
				_ = s.send(writeWithLength(second, "name?second", 1)).Close()
				s.wantWritten("/name", "first", "second")
			})
		}
	}
}

// The first write lies unread behind one to another name, which is being committed.
func TestAWriteWaitsForOneThatLiesBehindACommit(t *testing.T) {
	for story, c := range map[string]struct {
		connect     func(*shard) visitor
		busy, first string
	}{
		"a put behind an append":      {(*shard).answeredConnection, "POST", "PUT"},
		"an append behind an append":  {(*shard).answeredConnection, "POST", "POST"},
		"a put behind a first delete": {(*shard).dial, "DELETE", "PUT"},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			committing, sent := make(chan string, 1), make(chan struct{})
			s := serveShard(t, turnWait, func(query string) int {
				if query == "slow" {
					committing <- query
					<-sent
					time.Sleep(shortWait / 2)
				}
				return slowerAtFirst(query)
			})
			s.listsStalled.Store(true)
			kept := c.connect(s)
			_, _ = io.WriteString(kept, writeWithLength(c.busy, "other?slow", 1))
			wantServed(t, committing, "slow")
			_, _ = io.WriteString(kept, writeWithLength(c.first, "name?first", 1))
			_ = s.send(writeWithLength("PUT", "name?second", 1)).Close()
			close(sent)
			s.wantWritten("/name", "first", "second")
		})
	}
}

// The gateway has the put in hand when the delete asks for its turn. But the put came later.
func TestAWriteDoesNotWaitForALaterOneOnAKeptConnection(t *testing.T) {
	s := serveShard(t, turnWait, nil)
	kept := s.answeredConnection()
	_ = s.send(withHeader(writeWithLength("DELETE", "name?first", 0), "Slow-Key", shortWait/4)).Close()
	_, _ = io.WriteString(kept, withHeader(writeWithLength("PUT", "name?second", 1), "Slow-Key", time.Second))
	s.wantWritten("/name", "first", "second")
}

// The first write's connection has not even been accepted when the second is read.
func TestAWriteOnAKeptConnectionWaitsForAnEarlierOneWhoseClientHasLeft(t *testing.T) {
	for _, first := range []string{"PUT", "POST", "DELETE"} {
		for _, second := range []string{"PUT", "POST", "DELETE"} {
			t.Run(first+second, func(t *testing.T) {
				t.Parallel()
				s := serveShard(t, turnWait, slowerAtFirst)
				s.listsStalled.Store(true)
				kept := s.answeredConnection()
				s.ports.mu.Lock()
				_ = s.send(writeWithLength(first, "name?first", 1)).Close()
				_, _ = io.WriteString(kept, writeWithLength(second, "name?second", 1))
				time.Sleep(sender.Simultaneous)
				s.ports.mu.Unlock()
				s.wantWritten("/name", "first", "second")
			})
		}
	}
}
