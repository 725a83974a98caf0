package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"
)

// The first append looks awaited when it begins, so it is in no queue that the second could join.
func TestAKeptAppendWaitsForOneWhoseClientLeftDuringItsCommit(t *testing.T) {
	committing, sent := make(chan string, 1), make(chan struct{})
	s := serveShard(t, time.Hour, func(query string) int {
		if query == "first" {
			committing <- query
			<-sent
			time.Sleep(2 * shortWait)
		}
		return http.StatusOK
	})
	kept := s.answeredConnection()
	first := s.send(writeWithLength("POST", "name?first", 1))
	wantServed(t, committing, "first")
	_ = first.Close()
	_, _ = io.WriteString(kept, writeWithLength("POST", "name?second", 1))
	close(sent)
	s.wantWritten("/name", "first", "second")
}
