package httpserver

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// lyingUnread sends two texts, cutLasts apart, and leaves, all before the gateway runs. It returns the first request's dates.
func lyingUnread(t *testing.T, first, second string) (headAge, leeway time.Duration) {
	l, client := listen(t)
	_, _ = io.WriteString(client, first)
	time.Sleep(cutLasts)
	_, _ = io.WriteString(client, second)
	_ = client.(*net.TCPConn).CloseWrite()
	time.Sleep(5 * sender.Simultaneous)
	dates := make(chan [2]time.Duration, 2)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete {
			_, _ = io.ReadAll(r.Body)
		}
		ages := sender.From(r.Context()).Ages()
		dates <- [2]time.Duration{ages.InTurn, ages.Most - ages.InTurn}
	}))
	found := <-dates
	return found[0], found[1]
}

func TestARequestThatLayUnreadIsNotDatedByTheNextForOtherGateways(t *testing.T) {
	for _, first := range []string{wholePut, "DELETE / HTTP/1.1\r\nHost: h\r\n\r\n"} {
		if age, leeway := lyingUnread(t, first, wholePut); age+leeway < cutLasts {
			t.Errorf("its head is %v old", age+leeway)
		}
	}
	if _, leeway := lyingUnread(t, "", wholePut); leeway != 0 {
		t.Errorf("a lone request is dated %v early", leeway)
	}
}

func TestARequestWhoseBodyIsNotReadIsNotDatedByTheNext(t *testing.T) {
	for _, body := range []string{
		"Content-Length: 2\r\n\r\n{}",
		"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
		"Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\nTrailing: yes\r\n\r\n",
	} {
		request := "DELETE / HTTP/1.1\r\nHost: h\r\n" + body
		if age, leeway := lyingUnread(t, request, wholePut); age+leeway < cutLasts {
			t.Errorf("%q: its head is %v old", body, age+leeway)
		}
		if _, leeway := lyingUnread(t, "", request); leeway != 0 {
			t.Errorf("%q: a lone request is dated %v early", body, leeway)
		}
	}
}

func TestARequestWhoseLongBodyIsNotReadIsNotDatedByTheNext(t *testing.T) {
	request := "DELETE / HTTP/1.1\r\nHost: h\r\nContent-Length: 5000\r\n\r\n" + strings.Repeat(" ", 5000)
	if age, leeway := lyingUnread(t, request, wholePut); age+leeway < cutLasts {
		t.Errorf("its head is %v old", age+leeway)
	}
}

func TestARequestThatLayUnreadIsNotDatedByTheNextForItsOwnGateway(t *testing.T) {
	if age, _ := lyingUnread(t, wholePut, wholePut); age < cutLasts {
		t.Errorf("its head is %v old", age)
	}
}

// The request came at the beginning of a wait, and its client gave up at the end, which under TLS sends bytes.
func TestARequestBehindTheEndOfTLSIsNotDatedByThatEnd(t *testing.T) {
	age := behindAWaitingRequest(t, true, "/ HTTP/1.1\r\nHost: h\r\n\r\n", func(client io.Writer, _ *cutConn) {
		_, _ = io.WriteString(client, wholePut)
		time.Sleep(cutLasts)
		_ = client.(*tls.Conn).Close()
	})
	if age < cutLasts*3/4 {
		t.Errorf("its head is %v old", age)
	}
}
