package httpserver

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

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
	knownbug.Open(t, "write-on-an-answered-connection-is-passed")
	s := serveShard(t, turnWait, nil)
	_, _ = io.WriteString(s.answeredConnection(), strings.Replace(writeWithLength("PUT", "name?first", 1), "\r\n", "\r\nSlow-Key: 1s\r\n", 1))
	_ = s.send(writeWithLength("DELETE", "name?second", 0)).Close()
	s.wantWritten("/name", "first", "second")
}
