package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
)

const oneOff, lastChunk = "Connection: close\r\n", "0\r\n\r\n"

// shard serves writes by the rule of the real ones. A request's path is its name, and its query tells it from the others.
type shard struct {
	*site
	lines *lines
	ports *ports
	// commit, if set, is called before a write is judged. It may refuse it with a status.
	commit func(query string) (status int)
	// lastQueued has a channel for each name, which is closed when its last queued append has been decided.
	lastQueued sync.Map
	// listsStalled has written also show, in its place, a write that is refused for a later one after the gateway has stood still.
	// The guarantees demand that refusal, and a busy machine makes such pauses.
	listsStalled atomic.Bool
	// stalled counts those writes.
	stalled atomic.Int64
	// afterAnswer has the names that were put on a connection which had carried an answer.
	afterAnswer sync.Map
	// asked counts the calls of AwaitTurn.
	asked atomic.Int64

	mu      sync.Mutex
	stamps  map[string]time.Time
	written map[string][]string
}

func serveShard(t *testing.T, turnWait time.Duration, commit func(query string) int) *shard {
	l, unused := listen(t)
	_ = unused.Close()
	dateArrivals(t, l)
	l.check, l.admission = check, NewAdmission(task.System(), 1024)
	l.admission.turnWait = turnWait
	s := &shard{site: &site{t: t, address: l.Addr().String()}, lines: &l.admission.lines, ports: &l.admission.ports, commit: commit, stamps: map[string]time.Time{}, written: map[string][]string{}}
	serve(t, l, s)
	return s
}

func (s *shard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, from, isPost := r.URL.Path, sender.From(r.Context()), r.Method == http.MethodPost
	if delay, err := time.ParseDuration(r.Header.Get("Slow-Key")); err == nil {
		time.Sleep(delay)
	}
	_ = Admit(r, flow.Key("key"+r.Header.Get("Key")), nil)
	if r.Method == http.MethodPut && sessionOf(r).conn.holding.answered.Load() {
		s.afterAnswer.Store(name, true)
	}
	s.asked.Add(1)
	AwaitTurn(r, Write{Names: []string{name}, Partial: isPost, Append: isPost && name != "/batch", Batch: name == "/batch"})
	if delay, err := time.ParseDuration(r.Header.Get("Slow-Body")); err == nil {
		time.Sleep(delay)
	}
	status := http.StatusOK
	_, err := io.Copy(io.Discard, r.Body)
	var ahead any
	if letNextIn := Queue(r); letNextIn != nil {
		decided := make(chan struct{})
		defer close(decided)
		ahead, _ = s.lastQueued.Swap(name, decided)
		letNextIn()
	}
	if err != nil {
		status = http.StatusBadRequest
	} else if s.commit != nil {
		status = s.commit(r.URL.RawQuery)
	}
	if ahead != nil {
		<-ahead.(chan struct{})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	before, ages := time.Now(), from.Ages()
	if r.Method != http.MethodPost && time.Since(s.stamps[name]) < ages.InTurn && from.Left() {
		sender.NoteRefused(r.Context())
		status = http.StatusServiceUnavailable
		if s.listsStalled.Load() && from.Progress() > 0 {
			s.stalled.Add(1)
			s.written[name] = append(s.written[name], r.URL.RawQuery)
		}
	}
	if w.WriteHeader(status); status == http.StatusOK {
		s.stamps[name], s.written[name] = later(s.stamps[name], before.Add(-ages.Least)), append(s.written[name], r.URL.RawQuery)
	}
}

func (s *shard) send(text string) visitor {
	client := s.dial()
	_, _ = io.WriteString(client, text)
	return client
}

func (s *shard) awaitWritten(name string, writes int) (got []string) {
	for deadline := time.Now().Add(30 * time.Second); len(got) < writes && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		s.mu.Lock()
		got = s.written[name]
		s.mu.Unlock()
	}
	return got
}

func (s *shard) wantWritten(name string, want ...string) {
	s.t.Helper()
	if got := s.awaitWritten(name, len(want)); !slices.Equal(got, want) {
		s.t.Fatalf("%s was written by %v, want %v", name, got, want)
	}
}

// slowerAtFirst would turn the order of writes round if they ran side by side.
func slowerAtFirst(query string) int {
	if query == "first" {
		time.Sleep(5 * time.Millisecond)
	}
	return http.StatusOK
}

func TestWritesThatAreNotAwaitedKeepTheOrderOfTheirConnections(t *testing.T) {
	s, methods := serveShard(t, turnWait, slowerAtFirst), []string{"PUT", "POST", "DELETE"}
	for _, first := range methods {
		for _, second := range methods {
			for _, length := range []int{0, 30_000} {
				name := fmt.Sprint(first, second, length)
				_ = s.send(writeWithLength(first, name+"?first", length)).Close()
				_ = s.send(writeWithLength(second, name+"?second", 0)).Close()
				s.wantWritten("/"+name, "first", "second")
			}
		}
	}
}

// Each key takes the gateway so long to check. The second write is closed only after it has been read.
func TestAGatewaysOwnDelaysDoNotChangeTheOrderOfWritesThatAreNotAwaited(t *testing.T) {
	for story, c := range map[string]struct {
		silence time.Duration
		keys    []time.Duration
	}{
		"a slow key":                     {0, []time.Duration{headWait + shortWait, 0}},
		"a connection that sends late":   {2 * shortWait, []time.Duration{shortWait / 2, 0}},
		"keys that are checked together": {0, []time.Duration{2*headWait + shortWait, 2 * headWait}},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			s := serveShard(t, turnWait, nil)
			for i, delay := range c.keys {
				client := s.dial()
				if i == 0 {
					time.Sleep(c.silence)
				}
				_, _ = fmt.Fprintf(client, "DELETE /name?%d HTTP/1.1\r\nHost: h\r\nSlow-Key: %v\r\n\r\n", i, delay)
				time.Sleep(time.Duration(i) * sender.Simultaneous)
				_ = client.Close()
			}
			s.wantWritten("/name", "0", "1")
		})
	}
}

// Were each to count its own wait, all would give up on the stalled upload at the same moment, and race.
func TestWritesThatOutwaitAStalledUploadKeepTheirOrder(t *testing.T) {
	s := serveShard(t, headWait, func(query string) int {
		if query == "first" {
			time.Sleep(sender.Simultaneous)
		}
		return http.StatusOK
	})
	upload := writeWithLength("PUT", "name?stalled", 1000)
	s.send(upload[:len(upload)-1])
	for _, query := range []string{"first", "second", "third"} {
		_ = s.send(writeWithLength("DELETE", "name?"+query, 0)).Close()
	}
	s.wantWritten("/name", "first", "second", "third")
}

// The delete takes the connection for a pipeline at first, as its upload is still unread. But that client waits for each answer.
func TestAWriteDoesNotWaitForAConnectionThatWaitsForIt(t *testing.T) {
	s := serveShard(t, turnWait, nil)
	kept := s.send(strings.Replace(writeWithLength("PUT", "other", 30_000), "\r\n", "\r\nSlow-Body: 150ms\r\n", 1))
	_ = s.send(writeWithLength("DELETE", "name?first", 0)).Close()
	s.wantWritten("/other", "")
	if _, err := kept.Read(make([]byte, 1024)); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(kept, writeWithLength("PUT", "name?second", 1))
	s.wantWritten("/name", "first", "second")
}

func TestWritesKeepTheirOrderOnTheOpenConnectionsOfAProxy(t *testing.T) {
	s := serveShard(t, turnWait, slowerAtFirst)
	s.send(writeWithLength("PUT", "name?first", 1000))
	s.send(writeWithLength("DELETE", "name?second", 0))
	s.wantWritten("/name", "first", "second")
}

// Each first write stays at its commit until the second has been answered.
func TestWritesOfClientsThatWaitRunSideBySide(t *testing.T) {
	for story, c := range map[string]struct{ earlier, first, second string }{
		"appends on new connections": {"", writeWithLength("POST", "name?first", 1), writeWithLength("POST", "name", 1)},
		"puts on used connections":   {"GET /other HTTP/1.1\r\nHost: h\r\n\r\n", writeWithLength("PUT", "name?first", 1), writeWithLength("PUT", "name", 1)},
		"uploads to other names":     {"", chunkedPut("name?first", oneOff), chunkedPut("other", oneOff)},
		"uploads of another key":     {"", chunkedPut("name?first", oneOff), chunkedPut("name", oneOff+"Key: other\r\n")},
	} {
		t.Run(story, func(t *testing.T) {
			committing, answered := make(chan string, 1), make(chan struct{})
			defer close(answered)
			s := serveShard(t, turnWait, func(query string) int {
				if query == "first" {
					committing <- query
					<-answered
				}
				return http.StatusOK
			})
			s.send(c.first)
			wantServed(t, committing, "first")
			second := s.send(c.earlier)
			if c.earlier != "" {
				second.wantAnswer(t, http.StatusOK)
			}
			_, _ = io.WriteString(second, c.second)
			_ = second.SetDeadline(time.Now().Add(turnWait / 3))
			second.wantAnswer(t, http.StatusOK)
		})
	}
}

// The older connection holds back its head, or the end of its body, until the newer one has stopped waiting for it.
func TestAOneOffUploadThatWasPassedIsRefusedUnlessTheLaterOneFails(t *testing.T) {
	upload := chunkedPut("list?older", oneOff)
	for _, early := range []int{0, len(upload) - len(lastChunk)} {
		for newerStatus, olderStatus := range map[int]int{200: 503, 400: 200} {
			t.Run(fmt.Sprint(early, newerStatus), func(t *testing.T) {
				t.Parallel()
				s := serveShard(t, headWait, func(query string) int { return map[string]int{"older": http.StatusOK, "newer": newerStatus}[query] })
				older := s.send(upload[:early])
				s.send(chunkedPut("list?newer", oneOff)).wantAnswer(t, newerStatus)
				_, _ = io.WriteString(older, upload[early:])
				older.wantAnswer(t, olderStatus)
			})
		}
	}
}

// The newer upload has stopped waiting, and its client has left. The older then gets to its commit first.
func TestAOneOffUploadThatWasPassedDropsNoLaterOne(t *testing.T) {
	committing, commit := make(chan string, 1), make(chan struct{})
	s := serveShard(t, headWait, func(query string) int {
		if query == "newer" {
			committing <- query
			<-commit
		}
		return http.StatusOK
	})
	older := s.dial()
	_ = s.send(chunkedPut("list?newer", oneOff)).Close()
	wantServed(t, committing, "newer")
	_, _ = io.WriteString(older, chunkedPut("list?older", oneOff))
	older.wantAnswer(t, http.StatusOK)
	close(commit)
	s.wantWritten("/list", "older", "newer")
}

func TestNoUploadWaitsForOneThatHasBeenPassed(t *testing.T) {
	l := &line{}
	var turns []*turn
	for range 3 {
		next := &turn{session: &session{line: l, conn: &conn{age: &age{}, admission: &Admission{turnWait: turnWait}}}}
		next.Names, next.declared, next.unawaited, next.place = []string{"list"}, true, true, l.turns.PushBack(next)
		next.session.conn.age.oneOff.Store(true)
		turns = append(turns, next)
	}
	if obstacle, _ := turns[1].obstacle(time.Now()); obstacle != turns[0] {
		t.Fatal("the second upload does not wait for the first")
	}
	turns[0].started, turns[0].whole = time.Now().Add(-turnWait), true
	turns[1].obstacle(turns[0].started)
	l.turns.Remove(turns[1].place)
	if obstacle, _ := turns[2].obstacle(time.Now()); obstacle != nil {
		t.Error("the third upload waits for the stalled one")
	}
}

// Three puts lay unread, and only the date of the last is known.
func TestAPipelinedWriteFollowsOnlyOneThatHasChangedItsName(t *testing.T) {
	for first, follows := range map[string]bool{"name": true, "other": false, "name?refused": false} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			l, client := listen(t)
			_, _ = io.WriteString(client, writeWithLength("PUT", first, 1)+writeWithLength("PUT", "name?second", 1))
			time.Sleep(cutLasts)
			resumed, dated := time.Now(), make(chan time.Time, 1)
			_, _ = io.WriteString(client, wholePut)
			serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				AwaitTurn(r, Write{Names: []string{r.URL.Path}})
				if _, _ = io.Copy(io.Discard, r.Body); r.URL.RawQuery == "refused" {
					sender.NoteRefused(r.Context())
				} else if r.URL.RawQuery == "second" {
					dated <- time.Now().Add(-sender.From(r.Context()).Ages().InTurn)
				}
			}))
			if early := resumed.Sub(<-dated); (early < cutLasts/2) != follows {
				t.Errorf("the second put is dated %v before the third", early)
			}
		})
	}
}

func TestOnlyTheGatewaysWaitsCountAsStalls(t *testing.T) {
	const long = 2 * sender.LongestStep
	for waiter, counts := range map[string]bool{"client": false, "handler": true, "listener": true} {
		t.Run(waiter, func(t *testing.T) {
			t.Parallel()
			waitIn := func(place string) {
				if place == waiter {
					time.Sleep(long)
				}
			}
			l, client := listen(t)
			_, _ = io.WriteString(client, wholePut[:len(wholePut)-1])
			waitIn("listener")
			stalls := make(chan time.Duration, 1)
			serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				waitIn("handler")
				_, _ = io.Copy(io.Discard, r.Body)
				stalls <- sender.From(r.Context()).Progress()
			}))
			waitIn("client")
			_, _ = io.WriteString(client, "y")
			if stalled := <-stalls; (stalled >= long*9/10) != counts {
				t.Errorf("it has stalled for %v", stalled)
			}
		})
	}
}
