package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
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
	s := serveShard(t, turnWait, nil)
	one, other := s.answeredConnection(), s.answeredConnection()
	_, _ = io.WriteString(one, withHeader(writeWithLength("POST", "name?first", 1), "Slow-Key", time.Second))
	_ = one.Close()
	_, _ = io.WriteString(other, withHeader(writeWithLength("POST", "name?second", 1), "Slow-Key", shortWait))
	_ = other.Close()
	s.wantWritten("/name", "first", "second")
}

// The gateway gets to them in another order, and their connections are of another age.
func TestHungUpWritesOnThreeKeptConnectionsKeepTheirOrder(t *testing.T) {
	for _, method := range []string{"POST", "PUT"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			s := serveShard(t, turnWait, nil)
			s.listsStalled.Store(true)
			kept := []visitor{s.kept(), s.kept(), s.kept()}
			for i, delay := range []time.Duration{3 * shortWait, 4 * shortWait, 2 * shortWait} {
				write := withHeader(writeWithLength(method, fmt.Sprint("name?", i), 1), "Slow-Key", delay)
				_, _ = io.WriteString(kept[i], withHeader(write, "Slow-Body", time.Duration(2-i)*shortWait/4))
				_ = kept[i].Close()
			}
			s.wantWritten("/name", "0", "1", "2")
		})
	}
}

// The last append is read before its client has left.
func TestAWriteWaitsForAPipelineThatHasNotBegun(t *testing.T) {
	s := serveShard(t, turnWait, func(query string) int {
		if query == "0" {
			time.Sleep(shortWait)
		}
		return http.StatusOK
	})
	line := func(i int) string { return writeWithLength("POST", fmt.Sprint("name?", i), 1) }
	s.hangUp(line(0))
	s.hangUp(withHeader(line(1), "Slow-Body", 2*shortWait) + line(2) + line(3))
	last := s.send(line(4))
	s.awaitTurns(3)
	time.Sleep(sender.Simultaneous)
	_ = last.Close()
	s.wantWritten("/name", "0", "1", "2", "3", "4")
}

// With a quarter of a second for each delete, they would take minutes.
func TestPipelinesWithDeletesDoNotWaitForEachOther(t *testing.T) {
	const pipelines, pairs = 3, 300
	s := serveShard(t, turnWait, func(string) int {
		time.Sleep(time.Millisecond)
		return http.StatusOK
	})
	var clients []visitor
	for range pipelines {
		clients = append(clients, s.kept())
	}
	for i, client := range clients {
		_ = client.SetDeadline(time.Now().Add(turnWait))
		_, _ = io.WriteString(client, strings.Repeat(writeWithLength("PUT", i/2, 1)+writeWithLength("DELETE", i/2, 0), pairs))
	}
	for _, client := range clients {
		for range 2 * pairs {
			client.wantAnswer(t, http.StatusOK)
		}
	}
}

func TestABodyThatIsNotReadHoldsUpNoHungUpWriteToAnotherName(t *testing.T) {
	knownbug.Open(t, "stalled-upload-holds-up-unawaited-writes")
	s := serveShard(t, turnWait, nil)
	s.hangUp(withHeader(writeWithLength("PUT", "other", 30_000), "Slow-Body", turnWait))
	s.awaitTurns(1)
	s.hangUp(writeWithLength("PUT", "name?only", 1))
	s.wantWritten("/name", "only")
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

func TestAHungUpAppendOnAKeptConnectionWaitsForAWholePipeline(t *testing.T) {
	knownbug.Open(t, "unawaited-order-has-bounds")
	s := serveShard(t, turnWait, nil)
	pipeline, last := s.kept(), s.kept()
	line := func(i int) string { return writeWithLength("POST", fmt.Sprint("name?", i), 1) }
	_, _ = io.WriteString(pipeline, withHeader(line(0), "Slow-Body", time.Second)+withHeader(line(1), "Slow-Body", shortWait))
	_ = pipeline.Close()
	_, _ = io.WriteString(last, withHeader(line(2), "Slow-Key", shortWait))
	_ = last.Close()
	s.wantWritten("/name", "0", "1", "2")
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
