package httpserver

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// A proxy has the request at hand, and cannot send it until the gateway has shaken hands.
func TestARequestIsAsOldAsAHandshakeThatLayUnread(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	l, plain := listen(t)
	go func() { _, _ = io.WriteString(tls.Client(plain, trusting(certified)), wholePut) }()
	time.Sleep(cutLasts)
	if age := <-serveHeadAges(t, tls.NewListener(l, certified.TLS)); age < cutLasts-sender.Simultaneous {
		t.Errorf("its head is %v old", age)
	}
}

// haproxy gives up a handshake after its "timeout connect", and connects again for the same request.
func TestARequestIsAsOldAsAnEarlierTryOfItsHandshake(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	l, firstTry := listen(t)
	_ = firstTry.SetDeadline(time.Now().Add(2 * cutLasts))
	_ = tls.Client(firstTry, trusting(certified)).Handshake()
	_ = firstTry.(*net.TCPConn).SetLinger(0)
	_ = firstTry.Close()
	secondTry := (&site{t: t, address: l.Addr().String()}).dial()
	go func() { _, _ = io.WriteString(tls.Client(secondTry.Conn, trusting(certified)), wholePut) }()
	time.Sleep(cutLasts)
	if age := <-serveHeadAges(t, tls.NewListener(l, certified.TLS)); age < 3*cutLasts-sender.Simultaneous {
		t.Errorf("its head is %v old", age)
	}
}

// The end of the body found no room in the socket until the gateway read again. It must not date the request, for which no tombstone is old enough.
func TestABodyThatLayUnreadForVeryLongIsNotDatedByItsEnd(t *testing.T) {
	l, client := listen(t)
	ages := make(chan time.Duration, 1)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sessionOf(r).conn.age.staleAge = cutLasts
		_, _ = io.WriteString(client, "a")
		time.Sleep(2 * cutLasts)
		_, _ = io.CopyN(io.Discard, r.Body, 1)
		_, _ = io.WriteString(client, "b")
		_, _ = io.Copy(io.Discard, r.Body)
		ages <- sender.From(r.Context()).Ages().Last
	}))
	_, _ = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n")
	if age := <-ages; age < 2*cutLasts-sender.Simultaneous {
		t.Errorf("its end is %v old", age)
	}
}

func TestAConnectionEndsAfterARequestThatLayUnreadForVeryLong(t *testing.T) {
	l, client := listen(t)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if sessionOf(r).conn.age.staleAge = cutLasts; r.URL.Path == "/unread" {
			time.Sleep(4 * cutLasts)
		}
		_, _ = io.Copy(io.Discard, r.Body)
	}))
	for _, path := range []string{"slow", "unread"} {
		_, _ = io.WriteString(&cutConn{Conn: client, cut: true}, writeWithLength("PUT", path, 4))
		if answer, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || answer.Close != (path == "unread") {
			t.Fatalf("the %s request got %+v, %v", path, answer, err)
		}
	}
}

// The network holds back all but the first byte of a head. A starved server may read both parts at once, so it has several tries.
func TestAHeadIsDatedByItsFirstByte(t *testing.T) {
	for held := 200 * time.Millisecond; ; held *= 2 {
		l, client := listen(t)
		dated := make(chan time.Time, 1)
		serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			asked := time.Now()
			dated <- asked.Add(-sender.From(r.Context()).Ages().InTurn)
		}))
		_, _ = io.WriteString(client, "D")
		time.Sleep(held)
		rest := time.Now()
		if _, err := io.WriteString(client, "ELETE / HTTP/1.1\r\nHost: h\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		if before := rest.Sub(<-dated); before > held/2 {
			return
		} else if held > 10*time.Second {
			t.Fatalf("it is dated %v before its rest, which was held for %v", before, held)
		}
	}
}
