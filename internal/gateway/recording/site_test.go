package recording

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const oneOff, persistent, lastChunk = "Connection: close\r\n", "Connection: keep-alive\r\n", "0\r\n\r\n"

// uncertain is the status of a write that may have taken effect.
const uncertain = http.StatusInternalServerError

// request is one as ffmpeg sends it. Its path is its name, and its query tells it from the others.
func request(method, target, headers, body string) string {
	if body != "" {
		body = fmt.Sprintf("%x\r\n%s\r\n", len(body), body)
	}
	return method + " /" + target + " HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/59\r\nTransfer-Encoding: chunked\r\n" + headers + "\r\n" + body + lastChunk
}

func put(target string) string { return request("PUT", target, oneOff, "x") }

func remove(target string) string { return request("DELETE", target, oneOff, "") }

func listOf(segments ...string) string {
	return "#EXTM3U\n#EXTINF:1,\n" + strings.Join(segments, "\n#EXTINF:1,\n") + "\n"
}

// site stores files, and refuses a late write by the rule of a shard.
type site struct {
	t         *testing.T
	address   string
	recorders *Recorders
	// step, if set, is called before a write's "key", "body", "commit" and "answer". The last two may fail with a status.
	step func(step, query string) (status int)

	mu     sync.Mutex
	stamps map[string]time.Time
	files  map[string]string
	// changed has the times of their commits.
	changed map[string]time.Time
	// ended has the queries of the writes in the order of their ends, with the status of those that have failed.
	ended []string
}

// patient never gives up within a test, so that a busy machine changes no order.
var patient = patience{write: time.Minute, own: time.Minute, foreign: time.Minute, silence: 100 * time.Millisecond, playlist: time.Minute}

func serve(t *testing.T, p patience, step func(step, query string) int) *site {
	s, start := listen(t, p, step)
	start()
	return s
}

// listen returns a site that stands still until it is started.
func listen(t *testing.T, p patience, step func(step, query string) int) (_ *site, start func()) {
	t.Parallel()
	l, err := httpserver.NewAdmission(task.System(), 4096).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t, address: l.Addr().String(), changed: map[string]time.Time{}, step: step, stamps: map[string]time.Time{}, files: map[string]string{}}
	s.recorders = New(Config{Stat: s.stat, ClusterTime: time.Now, Logger: slog.New(slog.DiscardHandler)})
	s.recorders.patience = p
	return s, func() {
		ctx, stop := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		serving.Go(func() { _ = httpserver.Serve(ctx, l, s, budget.NoLimit, slog.New(slog.DiscardHandler)) })
		t.Cleanup(func() {
			stop()
			serving.Wait()
		})
	}
}

// siteKey reaches all names but those in the folder "private".
type siteKey flow.Key

func (k siteKey) FlowKey() flow.Key { return flow.Key(k) }

func (siteKey) Allow(_ keyring.Right, name string) error {
	if strings.HasPrefix(name, "private/") {
		return keyring.ErrForbidden
	}
	return nil
}

func (s *site) stat(_ context.Context, name string) (*catalog.Info, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, found := s.files[name]; !found {
		return nil, errors.New("no such file")
	}
	return &catalog.Info{ModifiedAt: s.changed[name].UnixNano()}, nil
}

// putElsewhere stores a file as another gateway does.
func (s *site) putElsewhere(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[name], s.changed[name] = "x", time.Now()
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	httpserver.KeepPipeline(r)
	if status := s.write(r); status != 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.ended = append(s.ended, fmt.Sprint(r.URL.RawQuery, ":", status))
		if w.WriteHeader(status); status != uncertain {
			sender.NoteRefused(r.Context())
		}
	}
}

func (s *site) write(r *http.Request) (status int) {
	name, query, key, from := r.URL.Path[1:], r.URL.RawQuery, flow.Key("key"+r.Header.Get("Key")), sender.From(r.Context())
	step := func(step string) int {
		if s.step == nil {
			return 0
		}
		return s.step(step, query)
	}
	step("key")
	upload := s.recorders.Enter(r, siteKey(key), name, nil)
	if httpserver.Admit(r, key, nil) != nil || upload.Await() != nil {
		return http.StatusServiceUnavailable
	}
	httpserver.NameWrite(r, name)
	step("body")
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return http.StatusBadRequest
	}
	if status := step("commit"); status != 0 {
		return status
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	before, ages := time.Now(), from.Ages()
	if time.Since(s.stamps[name]) < ages.InTurn && from.Left() {
		return http.StatusServiceUnavailable
	}
	if stamp := before.Add(-ages.Least); stamp.After(s.stamps[name]) {
		s.stamps[name] = stamp
	}
	if status := step("answer"); status != 0 {
		return status
	}
	s.changed[name] = time.Now()
	if s.files[name], s.ended = string(body), append(s.ended, query); r.Method == http.MethodDelete {
		delete(s.files, name)
	}
	return 0
}

type connection struct {
	net.Conn
	t *testing.T
}

func (s *site) open(text string) connection {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	return connection{conn, s.t}.send(text)
}

// leave sends each request on a connection of its own, and closes that.
func (s *site) leave(requests ...string) {
	for _, text := range requests {
		_ = s.open(text).Close()
	}
}

func (c connection) send(text string) connection {
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
	return c
}

func (c connection) want(status int) {
	c.t.Helper()
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	if _ = answer.Body.Close(); answer.StatusCode != status {
		c.t.Fatalf("the answer is %s, want %d", answer.Status, status)
	}
}

func (s *site) awaitEnded(writes int) (ended []string) {
	for deadline := time.Now().Add(30 * time.Second); len(ended) < writes && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		s.mu.Lock()
		ended = slices.Clone(s.ended)
		s.mu.Unlock()
	}
	return ended
}

func (s *site) wantEnded(want ...string) {
	s.t.Helper()
	if got := s.awaitEnded(len(want)); !slices.Equal(got, want) {
		s.t.Fatalf("the writes have ended as %v, want %v", got, want)
	}
}

func (s *site) file(name string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[name]
}

// slowAt delays the write "first", so that it would be passed if the others did not wait.
func slowAt(slowStep string) func(step, query string) int {
	return func(step, query string) int {
		if step == slowStep && query == "first" {
			time.Sleep(300 * time.Millisecond)
		}
		return 0
	}
}
