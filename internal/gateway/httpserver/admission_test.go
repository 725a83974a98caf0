package httpserver

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const testConnections = 64

// site is a small server. A request's path is its key, and its query says what it does.
type site struct {
	t         *testing.T
	admission *Admission
	address   string
	secure    *tls.Config
	revoked   atomic.Bool
}

var errRevoked = errors.New("revoked")

func (s *site) Revocation() error {
	if s.revoked.Load() {
		return errRevoked
	}
	return nil
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if Admit(r, flow.Key(r.URL.Path[1:]), s) != nil {
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	switch r.URL.RawQuery {
	case "stay":
		_ = http.NewResponseController(w).Flush()
		<-Connection(r).Done()
	case "wait":
		<-s.t.Context().Done()
	case "revoke":
		s.revoked.Store(true)
	default:
		if Connection(r).Err() != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
}

// forEachScheme runs a test against a server without TLS, and one with.
func forEachScheme(t *testing.T, test func(s *site)) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			admission := NewAdmission(task.System(), testConnections)
			public, err := admission.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			s := &site{t: t, admission: admission, address: public.Addr().String()}
			if scheme == "https" {
				public = tls.NewListener(public, certified.TLS)
				s.secure = &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
			}
			serve(t, public, s)
			test(s)
		})
	}
}

type visitor struct {
	net.Conn
	answers *bufio.Reader
}

func (s *site) dial() visitor { return s.visit(s.dialBare()) }

func (s *site) dialBare() net.Conn {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	return conn
}

// visit puts TLS on a connection if the site has it.
func (s *site) visit(conn net.Conn) visitor {
	if s.secure != nil {
		secured := tls.Client(conn, s.secure)
		return visitor{secured, bufio.NewReader(secured)}
	}
	return visitor{conn, bufio.NewReader(conn)}
}

// ask returns the status of an answer, or zero. What follows is sent along with the request.
func (v visitor) ask(target, following string) int {
	_, _ = fmt.Fprintf(v, "GET /%s HTTP/1.1\r\nHost: h\r\n\r\n%s", strings.ReplaceAll(target, " ", "%20"), following)
	answer, err := http.ReadResponse(v.answers, nil)
	if err != nil {
		return 0
	}
	return answer.StatusCode
}

func TestTheOperatorGetsInWhenManyKeysAndStrangersHaveFilledTheServer(t *testing.T) {
	forEachScheme(t, func(s *site) {
		refused := 0
		for i := range 2 * testConnections {
			if s.dial().ask(fmt.Sprint("key", i, "?stay"), "") == http.StatusTooManyRequests {
				refused++
			}
			s.dial() // It sends nothing, not even a handshake.
		}
		if want := 2*testConnections - testConnections/8*7; refused != want {
			s.t.Errorf("%d keys were refused, want %d", refused, want)
		}
		if status := s.dial().ask(string(flow.Operator), ""); status != http.StatusOK {
			s.t.Errorf("the operator got %d", status)
		}
	})
}

func TestAKeysIdleConnectionOutlastsAnotherKeysMany(t *testing.T) {
	forEachScheme(t, func(s *site) {
		modest, first := s.dial(), s.dial()
		modest.ask("modest", "")
		first.ask("hog", "")
		for range 2 * testConnections {
			s.dial().ask("hog", "")
		}
		if got, hog := modest.ask("modest", ""), first.ask("hog", ""); got != http.StatusOK || hog != 0 {
			s.t.Errorf("the modest key got %d, and the hog's oldest connection %d", got, hog)
		}
	})
}

// countingConn counts the bytes that are written to it.
type countingConn struct {
	net.Conn
	written int64
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.written += int64(len(data))
	return c.Conn.Write(data)
}

func TestAnUnfinishedHeadIsChargedEvenBehindAnotherRequest(t *testing.T) {
	forEachScheme(t, func(s *site) {
		unfinished := "GET /key HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 900)
		bare := &countingConn{Conn: s.dialBare()}
		first := s.visit(bare)
		first.ask("key", unfinished)
		// A connection's age counts from its last charge, which follows the answer.
		for deadline := time.Now().Add(10 * time.Second); s.admission.connLimit.Held() != headFactor*bare.written; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				s.t.Fatalf("%d bytes are charged as %d", bare.written, s.admission.connLimit.Held())
			}
		}
		for range testConnections / 2 { // They are few, but each weighs over twice as much as an idle one.
			s.dial().ask("key", unfinished)
		}
		if _, err := first.answers.ReadByte(); errors.Is(err, os.ErrDeadlineExceeded) {
			s.t.Error("the oldest was not closed")
		}
	})
}

var longHead = "GET /key HTTP/1.1\r\nHost: h\r\n" + strings.Repeat("a:\r\n", 6000)

func (s *site) awaitWaitingHeads(count int) {
	s.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); s.admission.longHeads.Usage().Waiting != count; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("%d long heads wait for a turn, want %d", s.admission.longHeads.Usage().Waiting, count)
		}
	}
}

func TestOnlyLongHeadsWaitForATurnAndOnlyWhileTheyHaveASlot(t *testing.T) {
	forEachScheme(t, func(s *site) {
		all, _ := s.admission.longHeads.TryAcquire(flow.NoKey, longHeadTurns)
		defer all.Release()
		_, _ = io.WriteString(s.dial(), longHead)
		s.awaitWaitingHeads(1)
		if status := s.dial().ask("key", ""); status != http.StatusOK {
			s.t.Errorf("a short head got %d", status)
		}
		for i := range testConnections { // Each has its own key, so the long head is the heaviest group.
			s.dial().ask(fmt.Sprint("key", i), "")
		}
		s.awaitWaitingHeads(0)
	})
}

func TestNoClientKeepsTheTurnOfALongHead(t *testing.T) {
	for name, rest := range map[string]string{
		"unfinished": "", "malformed": "no colon\r\n\r\n", "too long": longHead[len("GET /key HTTP/1.1\r\n"):] + "\r\n",
		"served for long": "Content-Length: 1\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			forEachScheme(t, func(s *site) {
				_, _ = io.WriteString(s.dial(), strings.Replace(longHead, "/key", "/key?wait", 1)+rest)
				for range 10 {
					next := s.dial()
					_, _ = io.WriteString(next, longHead+"\r\n")
					if answer, err := http.ReadResponse(next.answers, nil); err != nil || answer.StatusCode != http.StatusOK {
						s.t.Fatalf("the next long head got %v, %v", answer, err)
					}
					_ = next.Close()
				}
			})
		})
	}
}

func TestAConnectionWhoseKeyWasRevokedServesTheNext(t *testing.T) {
	forEachScheme(t, func(s *site) {
		shared := s.dial()
		shared.ask("key?revoke", "")
		if status := shared.ask("another", ""); status != http.StatusOK {
			s.t.Errorf("got %d", status)
		}
	})
}
