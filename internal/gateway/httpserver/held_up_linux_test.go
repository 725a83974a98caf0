package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

func TestABodyThatIsNotReadHoldsUpNoAwaitedWriteToAnotherName(t *testing.T) {
	for story, write := range map[string]string{"with a length": writeWithLength("PUT", "name", 1), "in chunks": chunkedPut("name", "")} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			s := serveShard(t, turnWait, nil)
			kept := s.answeredConnection()
			_, _ = io.WriteString(kept, withHeader(writeWithLength("POST", "other", 30_000), "Slow-Body", turnWait))
			_ = kept.Close()
			s.awaitTurns(2)
			client := s.send(write)
			_ = client.SetDeadline(time.Now().Add(turnWait / 2))
			client.wantAnswer(t, http.StatusOK)
		})
	}
}

func TestATurnThatIsMovedAheadStopsWaitingForThoseThatItHasPassed(t *testing.T) {
	pipeline, woken := &session{}, make(chan struct{})
	l, moved := &line{}, &turn{session: pipeline}
	for _, next := range []*turn{{behind: map[*session]int64{pipeline: 1}, arrived: time.Now()}, {changed: woken}, moved} {
		l.enter(next)
	}
	l.yielding = 1
	if l.enter(moved); l.turns.Front() != moved.place {
		t.Fatal("it was not moved")
	}
	select {
	case <-woken:
	default:
		t.Error("it sleeps on")
	}
}

func TestHungUpAppendsOnTwoKeptConnectionsKeepTheirOrder(t *testing.T) {
	knownbug.Open(t, "appends-on-two-kept-connections-swap")
	s := serveShard(t, turnWait, nil)
	one, other := s.answeredConnection(), s.answeredConnection()
	_, _ = io.WriteString(one, withHeader(writeWithLength("POST", "name?first", 1), "Slow-Key", time.Second))
	_ = one.Close()
	_, _ = io.WriteString(other, withHeader(writeWithLength("POST", "name?second", 1), "Slow-Key", shortWait))
	_ = other.Close()
	s.wantWritten("/name", "first", "second")
}

// The first append stays at its commit until the second has got to its own.
func TestAnAppendOnAKeptConnectionSharesTheCommitOfAHungUpOne(t *testing.T) {
	committing, commit := make(chan string, 2), make(chan struct{})
	s := serveShard(t, time.Hour, func(query string) int {
		if query != "" {
			committing <- query
			<-commit
		}
		return http.StatusOK
	})
	kept := s.answeredConnection()
	s.hangUp(writeWithLength("POST", "name?first", 1))
	wantServed(t, committing, "first")
	_, _ = io.WriteString(kept, writeWithLength("POST", "name?second", 1))
	wantServed(t, committing, "second")
	close(commit)
	s.wantWritten("/name", "first", "second")
}

func TestAKeptAppendWaitsForAHungUpOneBeyondManyOpenConnections(t *testing.T) {
	knownbug.Open(t, "unawaited-order-has-bounds")
	s := serveShard(t, turnWait, nil)
	kept := s.answeredConnection()
	s.hangUp(withHeader(writeWithLength("POST", "name?first", 1), "Slow-Body", 5*time.Second))
	for range mostLooks {
		s.dial()
	}
	_, _ = io.WriteString(kept, writeWithLength("POST", "name?second", 1))
	s.wantWritten("/name", "first", "second")
}
