package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/task"
)

// witness is a handler that records the requests it gets. A request's path says how it answers.
type witness struct {
	mu   sync.Mutex
	seen []string
}

func (h *witness) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body []byte
	var err error
	if r.URL.Path != "/ignore" {
		body, err = io.ReadAll(r.Body)
	}
	h.mu.Lock()
	h.seen = append(h.seen, fmt.Sprintf("%s %q %s %q %d %q %q broken=%t", r.Method, r.RequestURI, r.Proto, r.Host, r.ContentLength, r.Header, body, err != nil))
	h.mu.Unlock()
	long := bytes.Repeat([]byte("long "), 4000)
	switch r.URL.Path {
	case "/long":
		_, _ = w.Write(long[:100])
		_, _ = w.Write(long)
	case "/sized", "/short", "/broken-sized":
		w.Header().Set("Content-Length", strconv.Itoa(len(long)))
		if _, _ = w.Write(long[1:]); r.URL.Path == "/sized" {
			_, _ = w.Write(long[:1])
		}
	case "/broken":
		_, _ = w.Write(long)
	case "/trailer":
		w.Header().Set("Trailer", "End")
		_ = http.NewResponseController(w).Flush()
		_, _ = w.Write(long[:10])
		w.Header().Set("End", "here")
	case "/204", "/304":
		w.Header().Set("Content-Type", "text/html")
		w.Header().Set("Content-Length", "4")
		status, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(status)
		_, _ = w.Write(long[:4])
	case "/inject":
		w.Header()["Value"], w.Header()["Name\r\nForged"] = []string{"a\r\nForged: 1\n\nb", "c"}, []string{"1"}
	case "/watch":
		Connection(r)
	default:
		_, _ = w.Write(body)
	}
	if strings.HasPrefix(r.URL.Path, "/broken") {
		panic(http.ErrAbortHandler)
	}
}

// asyncWitness serves in the loop whatever cannot block there.
type asyncWitness struct {
	*witness
	w http.ResponseWriter
	r *http.Request
}

func (asyncWitness) Takes(r *http.Request) bool {
	return r.URL.Path != "/watch" && r.Method != http.MethodOptions
}
func (asyncWitness) NoteBacklog(int, time.Duration) {}

func (asyncWitness) ListMemory(*prefetch.List) {}

func (a asyncWitness) Retry() { a.ServeHTTP(a.w, a.r) }

func (a asyncWitness) Begin(w http.ResponseWriter, r *http.Request, ready func()) Begun {
	ready()
	return asyncWitness{a.witness, w, r}
}

func (a asyncWitness) End() (ended bool) {
	if ended = BodyArrived(a.r); ended {
		a.Retry()
	}
	return ended
}

// converse sends all of a client's bytes, after some other requests, and describes what the handler saw and what came back.
func (h *witness) converse(t *testing.T, address string, others int, sent string) string {
	client, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = client.SetDeadline(time.Now().Add(20 * time.Second))
	for range others {
		_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil {
			t.Fatal(err)
		}
	}
	h.mu.Lock()
	h.seen = nil
	h.mu.Unlock()
	go func() {
		_, _ = io.WriteString(client, sent)
		_ = client.(*net.TCPConn).CloseWrite()
	}()
	received, _ := io.ReadAll(client) // A reset ends it too.
	h.mu.Lock()
	defer h.mu.Unlock()
	told, answers := strings.Join(h.seen, "\n"), bufio.NewReader(bytes.NewReader(received))
	for seen := h.seen; ; {
		request := &http.Request{}
		if len(seen) > 0 {
			request.Method, _, _ = strings.Cut(seen[0], " ")
		}
		answer, err := http.ReadResponse(answers, request)
		if err != nil {
			return fmt.Sprint(told, "\nthen whole: ", errors.Is(err, io.ErrUnexpectedEOF))
		}
		if len(seen) > 0 && strings.HasSuffix(seen[0], "broken=true") {
			answer.Close = true // net/http too closes after a broken body, but does not always say so.
			answer.Header.Del("Connection")
		}
		if told += "\n" + describe(answer); answer.StatusCode != http.StatusContinue && len(seen) > 0 {
			seen = seen[1:]
		}
	}
}

func describe(answer *http.Response) string {
	body, err := io.ReadAll(answer.Body)
	if answer.StatusCode >= http.StatusBadRequest { // The server's own, whose wording is free.
		return strconv.Itoa(answer.StatusCode)
	}
	if err != nil {
		body = nil // How much gets out of an answer that breaks off depends on buffers.
	}
	_, dated := answer.Header["Date"]
	delete(answer.Header, "Date")
	return fmt.Sprintf("%s %s dated=%t close=%t %q %q %q broken=%t %q",
		answer.Proto, answer.Status, dated, answer.Close, answer.TransferEncoding, answer.Header, body, err != nil, answer.Trailer)
}

func conversations() (all []string) {
	const next = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
	for _, path := range []string{"/", "/ignore", "/long", "/sized", "/short", "/broken", "/broken-sized", "/trailer", "/204", "/304", "/inject", "/watch"} {
		for _, rest := range []string{
			"GET %s HTTP/1.1\r\nHost: h\r\n\r\n", "HEAD %s HTTP/1.1\r\nHost: h\r\n\r\n", "GET %s HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n",
			"GET %s HTTP/1.0\r\n\r\n", "GET %s HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
			"POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: " + strconv.Itoa(len(next)) + "\r\n\r\n" + next,
			"PUT %s HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\nTail: 1\r\n\r\n",
			"PUT %s HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\nabPUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
			"PUT %s HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nab",
		} {
			all = append(all, fmt.Sprintf(rest, path)+next)
		}
	}
	for _, path := range []string{"/", "/ignore"} {
		for _, rest := range []string{
			"Content-Length: 2\r\n\r\nab\r\n", "Content-Length: 2\r\nContent-Length: 2\r\n\r\nab", "Content-Length: 2\r\nContent-Length: 3\r\n\r\nabc",
			"Content-Length : 2\r\n\r\nab", "Content-Length: +2\r\n\r\nab", "Content-Length: -1\r\n\r\n", "Content-Length: 999\r\n\r\n", "Content-Length:\r\n 2\r\n\r\nab",
			"Transfer-Encoding : chunked\r\n\r\n0\r\n\r\n", "Transfer-Encoding: identity\r\n\r\n",
			"Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
			"Transfer-Encoding: chunked\r\n\r\nx\r\n", "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n1\na\n0\n\n",
			"Host: i\r\n\r\n", "A: b\x00\r\n\r\n", "A: b\rContent-Length: 2\r\n\r\n", ": a\r\n\r\n", "Expect: more\r\n\r\n", "A: " + strings.Repeat("a", 40<<10) + "\r\n\r\n",
			"A: " + strings.Repeat("a", 31<<10) + "\r\n\r\n",
		} {
			all = append(all, "POST "+path+" HTTP/1.1\r\nHost: h\r\n"+rest+next)
		}
	}
	large := strings.Repeat(next, 2*mostDiscardedBytes/len(next))
	return append(all, "", "GET / HT", "GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nHost: a b\r\n\r\n", "GET / HTTP/3.0\r\nHost: h\r\n\r\n", "GET /%zz HTTP/1.1\r\nHost: h\r\n\r\n",
		fmt.Sprintf("PUT /ignore HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(large), large),
		fmt.Sprintf("PUT /ignore HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(large), large))
}

// differsOnPurpose reports whether a conversation has what the two servers are known to treat differently.
var differsOnPurpose = regexp.MustCompile(strings.Join([]string{
	`(?s)^.{1,3}$`,              // So short a first request gets no 400, as a later one never did.
	`(?i)host:\s*\n`,            // An empty Host counts as a missing one.
	` [^/\s]\S* HTTP/|CONNECT `, // So a target that names a host needs none, and HTTP/2's preface gets 505.
	`(?i)(connection|expect):.*[^\s,:][ \t]+[^\s,]`, // Only commas separate their words.
	`(?i)expect:[^\n]*\n(?s:.*)expect:`,             // A second Expect is heeded.
}, "|")).MatchString

var requestLine, emptyLine = regexp.MustCompile(`((?:PUT|POST|PATCH) \S+)? HTTP/1\.(\d)`), regexp.MustCompile(`\n\r?\n`)

// leavesAnEndInDoubt reports whether a conversation has a head that net/http serves, and RFC 9112 (6.1) says not to.
func leavesAnEndInDoubt(sent string) bool {
	return slices.ContainsFunc(requestLine.FindAllStringSubmatchIndex(sent, -1), func(at []int) bool {
		head, writes, isOld := strings.ToLower(emptyLine.Split(sent[at[1]:], 2)[0]), at[2] >= 0, sent[at[4]] == '0'
		hasLength, hasEncoding := strings.Contains(head, "\ncontent-length:"), strings.Contains(head, "\ntransfer-encoding:")
		return hasLength && hasEncoding || isOld && !hasLength && (writes || hasEncoding)
	})
}

// A request could be smuggled if the two disagreed on where one ends, or on whether to go on after it.
func FuzzServesAsNetHTTPDoes(f *testing.F) {
	ours, err := NewAdmission(task.System(), 256).Listen("127.0.0.1:0")
	theirs, otherErr := net.Listen("tcp", "127.0.0.1:0")
	looping, thirdErr := NewAdmission(task.System(), 256).Listen("127.0.0.1:0")
	if err = errors.Join(err, otherErr, thirdErr); err != nil {
		f.Fatal(err)
	}
	h := &witness{}
	serve(f, ours, h)
	serve(f, looping, asyncWitness{witness: h})
	standard := &http.Server{Handler: h, MaxHeaderBytes: maxHeaderBytes, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = standard.Serve(theirs) }()
	defer standard.Close()
	seeds := conversations()
	for _, sent := range seeds {
		f.Add(sent)
	}
	f.Fuzz(func(t *testing.T, sent string) {
		for others, l := range map[int]net.Listener{0: ours, 2: looping} { // Two requests take a connection into the loop.
			got, want := h.converse(t, l.Addr().String(), others, sent), h.converse(t, theirs.Addr().String(), others, sent)
			if got != want && (slices.Contains(seeds, sent) || !differsOnPurpose(sent) && !leavesAnEndInDoubt(sent)) {
				t.Errorf("for %.300q, after %d others\ngot  %.900s\nwant %.900s", sent, others, got, want)
			}
		}
	})
}
