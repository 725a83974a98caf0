package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
)

// ledger is an AsyncHandler that notes the requests of each Host, in the order in which it carries them out. A request's path says how.
type ledger struct {
	*site
	stop func()
	// inLoop counts the requests that have been begun there.
	inLoop atomic.Int64
	// backlog is what the loop has last reported.
	backlog atomic.Int64
	// held gets the ready of each request for /hold.
	held chan func()

	mu      sync.Mutex
	entries map[string][]string
}

func entryOf(method, path string, body []byte) string {
	return fmt.Sprintf("%s %s %d %08x", method, path, len(body), crc32.ChecksumIEEE(body))
}

func (l *ledger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/refuse" || Admit(r, "key", nil) != nil {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	entry := entryOf(r.Method, r.URL.Path, body)
	l.mu.Lock()
	l.entries[r.Host] = append(l.entries[r.Host], entry)
	l.mu.Unlock()
	if r.URL.Path == "/long" {
		w.Header().Set("Filler", strings.Repeat("x", 3000))
	}
	_, _ = io.WriteString(w, entry)
}

func (l *ledger) NoteBacklog(requests int, _ time.Duration) { l.backlog.Store(int64(requests)) }

func (*ledger) Takes(r *http.Request) bool { return r.Method == http.MethodPost }

func (l *ledger) Begin(w http.ResponseWriter, r *http.Request, ready func()) Begun {
	if KeepPipeline(r); sessionOf(r).conn.inLoop {
		l.inLoop.Add(1)
	}
	switch r.URL.Path {
	case "/hold":
		l.held <- ready
	case "/later":
		go ready()
	case "/panic":
		panic("on purpose")
	default:
		ready()
	}
	return ledgerEntry{l, w, r}
}

type ledgerEntry struct {
	*ledger
	w http.ResponseWriter
	r *http.Request
}

func (ledgerEntry) ListMemory(*prefetch.List) {}

func (e ledgerEntry) End() (ended bool) {
	if ended = BodyArrived(e.r) && e.r.URL.Path != "/retry"; ended {
		e.ServeHTTP(e.w, e.r)
	}
	return ended
}

func (e ledgerEntry) Retry() {
	if sessionOf(e.r).conn.inLoop {
		e.t.Error("Retry was called in the loop")
	}
	e.ServeHTTP(e.w, e.r)
}

func (l *ledger) entriesOf(host string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[host])
}

// forEachLedger runs a test against a server without TLS, and one with. The handler may be wrapped, and the listener changed.
func forEachLedger(t *testing.T, prepare func(*listener, *ledger) http.Handler, test func(*ledger)) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			plain, first := listen(t)
			_, plain.check = first.Close(), check
			plain.admission = NewAdmission(task.System(), 4096) // A head that comes in pieces counts for twenty connections.
			l := &ledger{site: &site{t: t, address: plain.Addr().String()}, held: make(chan func(), 1), entries: map[string][]string{}}
			var handler http.Handler = l
			if prepare != nil {
				handler = prepare(&plain, l)
			}
			l.admission = plain.admission
			var public net.Listener = plain
			if scheme == "https" {
				public, l.secure = tls.NewListener(plain, certified.TLS), trusting(certified)
			}
			l.stop = serve(t, public, handler)
			test(l)
		})
	}
}

func post(host, path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, host, len(body), body)
}

// next returns the status and the body of an answer, or why there is none.
func (v visitor) next() string {
	answer, err := http.ReadResponse(v.answers, nil)
	if err != nil {
		return err.Error()
	}
	body, err := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s %v", answer.StatusCode, body, err)
}

func success(entry string) string { return "200 " + entry + " <nil>" }

// join returns a connection that has been served in the loop.
func (l *ledger) join() visitor {
	v := l.dial()
	_ = v.SetDeadline(time.Now().Add(2 * time.Minute))
	for before, tries := l.inLoop.Load(), 0; l.inLoop.Load() == before; tries++ {
		_, _ = io.WriteString(v, post("joining", "/now", "a"))
		if got := v.next(); got != success(entryOf("POST", "/now", []byte("a"))) || tries == 100 {
			l.t.Fatalf("try %d to get into the loop: %s", tries, got)
		}
	}
	return v
}

func (l *ledger) await(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("%s has not happened", what)
		}
	}
}

// script is what one client sends, and what a server that takes one request after the other makes of it.
type script struct {
	requests, answers, entries []string
}

func randomScript(random *rand.Rand, host string) (s script) {
	for range 1 + random.IntN(40) {
		body := make([]byte, random.IntN([]int{2, 1000, 1000, 2 * longHeadBytes, 2 * mostGatheredBytes}[random.IntN(5)]))
		for i := range body {
			body[i] = "POST /\r\n0"[random.IntN(9)]
		}
		method, path := "POST", []string{"/now", "/now", "/later", "/later", "/long", "/retry", "/refuse"}[random.IntN(7)]
		request := post(host, path, string(body))
		switch random.IntN(12) {
		case 0:
			method, request = "PUT", "PUT"+request[len(method):]
		case 1:
			method, body, request = "GET", nil, fmt.Sprintf("GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, host)
		case 2:
			body = append(body, '.')
			request = fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", path, host, len(body), body)
		case 3:
			request = strings.Replace(request, "\r\n", "\r\nFiller: "+strings.Repeat("x", random.IntN(2*longHeadBytes))+"\r\n", 1)
		case 4:
			request += "\r\n"
		}
		if s.requests = append(s.requests, request); path == "/refuse" {
			s.answers = append(s.answers, "403  <nil>")
		} else {
			s.answers, s.entries = append(s.answers, success(entryOf(method, path, body))), append(s.entries, entryOf(method, path, body))
		}
	}
	return s
}

// play cuts the requests at random places, and now and then waits for their answers. It ends with a request that breaks off.
func (s script) play(random *rand.Rand, v visitor, host string) (answers []string) {
	got := make(chan string, len(s.requests))
	go func() {
		for range s.requests {
			got <- v.next()
		}
	}()
	collect := func(count int) {
		for len(answers) < count {
			answers = append(answers, <-got)
		}
	}
	send := func(text string) {
		for text != "" {
			count := min(len(text), 1+random.IntN([]int{20, 2000, 100_000}[random.IntN(3)]))
			_, _ = io.WriteString(v, text[:count]) // The answers show what is missing.
			if text = text[count:]; text != "" && random.IntN(300) == 0 {
				time.Sleep(gatherTime * 3 / 2)
			} else if random.IntN(2) == 0 {
				time.Sleep(100 * time.Microsecond)
			}
		}
	}
	unsent := ""
	for i, request := range s.requests {
		if unsent += request; random.IntN(3) > 0 {
			send(unsent)
			unsent = ""
			collect(i + 1)
		}
	}
	broken := post(host, "/now", strings.Repeat("b", 100))
	send(unsent + broken[:random.IntN(len(broken))])
	_ = v.Conn.(interface{ CloseWrite() error }).CloseWrite()
	collect(len(s.requests))
	_, _ = io.Copy(io.Discard, v.answers) // The server has then done all that it will.
	return answers
}

func TestRandomRequestsAreServedInOrderInTheLoopAndOutOfIt(t *testing.T) {
	ways := map[string]func(*listener, *ledger) http.Handler{
		"loop": nil, "goroutines": func(_ *listener, l *ledger) http.Handler { return http.HandlerFunc(l.ServeHTTP) },
	}
	for way, prepare := range ways {
		t.Run(way, func(t *testing.T) {
			forEachLedger(t, prepare, func(l *ledger) {
				var clients sync.WaitGroup
				for seed := range uint64(48) {
					v, host, random := l.dial(), fmt.Sprint("seed-", seed), rand.New(rand.NewPCG(seed, 0))
					_ = v.SetDeadline(time.Now().Add(2 * time.Minute))
					clients.Go(func() {
						s := randomScript(random, host)
						if got := s.play(random, v, host); !slices.Equal(got, s.answers) {
							l.t.Errorf("%s was answered\n%q, not\n%q", host, got, s.answers)
						}
						if got := l.entriesOf(host); !slices.Equal(got, s.entries) {
							l.t.Errorf("%s has made\n%q, not\n%q", host, got, s.entries)
						}
					})
				}
				if clients.Wait(); (l.inLoop.Load() > 0) != (way == "loop") {
					l.t.Errorf("%d requests were served in the loop", l.inLoop.Load())
				}
				l.await("the release of all room", func() bool { return l.admission.connLimit.Held() == 0 && l.admission.requests.Usage().Held == 0 })
				l.await("the end of the backlog", func() bool { return l.backlog.Load() == 0 })
			})
		})
	}
}

func TestTheLoopCarriesOutTheRequestsOfAClientThatHasLeft(t *testing.T) {
	forEachLedger(t, nil, func(l *ledger) {
		v := l.join()
		_, _ = io.WriteString(v, post("h", "/hold", "a")+post("h", "/later", "b"))
		ready := <-l.held
		_, _ = io.WriteString(v, post("h", "/now", strings.Repeat("c", 2*longHeadBytes))+post("h", "/retry", "d")+post("h", "/now", "e"))
		_ = v.Close()
		ready()
		l.await("the last request", func() bool { return len(l.entriesOf("h")) == 5 })
	})
}

// The client reads nothing until the server's answers have filled both sockets, and its own requests too.
func TestAClientThatReadsLateGetsEveryAnswerFromTheLoop(t *testing.T) {
	const requests = 5000
	forEachLedger(t, nil, func(l *ledger) {
		v, body := l.join(), strings.Repeat("a", 3000)
		var sent atomic.Int64
		go func() {
			for i := range requests {
				_, _ = io.WriteString(v, post("h", "/long", fmt.Sprint(i, body)))
				sent.Add(1)
			}
		}()
		for before := int64(-1); sent.Load() != before; time.Sleep(200 * time.Millisecond) {
			before = sent.Load()
		}
		l.join()
		for i := range requests {
			if got, want := v.next(), success(entryOf("POST", "/long", fmt.Append(nil, i, body))); got != want {
				l.t.Fatalf("request %d got %s, not %s", i, got, want)
			}
		}
	})
}

func wantEnd(t *testing.T, v visitor) {
	t.Helper()
	if rest, err := io.ReadAll(v.answers); len(rest) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection went on with %q, %v", rest, err)
	}
}

func TestABodyThatStallsInTheLoopEndsItsConnection(t *testing.T) {
	forEachLedger(t, func(plain *listener, l *ledger) http.Handler {
		plain.check, plain.writerStall = time.Millisecond, 20*time.Millisecond
		return l
	}, func(l *ledger) {
		v, request := l.join(), post("h", "/now", "ab")
		if _, _ = io.WriteString(v, request[:len(request)-1]); v.next() != "400  <nil>" {
			l.t.Error("it was not refused")
		}
		wantEnd(l.t, v)
	})
}

func TestAParkedConnectionIsClosedToMakeRoom(t *testing.T) {
	forEachLedger(t, func(plain *listener, l *ledger) http.Handler {
		plain.admission = NewAdmission(task.System(), testConnections)
		return l
	}, func(l *ledger) {
		oldest := l.join()
		for range 2 * testConnections {
			l.join()
		}
		wantEnd(l.t, oldest)
	})
}

func TestAPanicInTheLoopEndsOnlyItsConnection(t *testing.T) {
	forEachLedger(t, nil, func(l *ledger) {
		v := l.join()
		_, _ = io.WriteString(v, post("h", "/panic", "a"))
		wantEnd(l.t, v)
		l.join()
	})
}

func TestAServerThatStopsAnswersWhatTheLoopHasBegun(t *testing.T) {
	forEachLedger(t, nil, func(l *ledger) {
		idle, busy := l.join(), l.join()
		_, _ = io.WriteString(busy, post("h", "/hold", "a"))
		ready, asked := <-l.held, time.Now()
		go l.stop()
		wantEnd(l.t, idle)
		ready()
		answer, err := http.ReadResponse(bufio.NewReader(busy), nil)
		if inGrace := time.Since(asked) < stopGrace; err == nil && (answer.StatusCode != http.StatusOK || !answer.Close) || err != nil && inGrace {
			l.t.Errorf("got %+v, %v", answer, err)
		}
		l.await("the request", func() bool { return len(l.entriesOf("h")) == 1 || err != nil })
	})
}
