package httpserver

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

const cutLasts, wholePut = time.Second, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nbody"

// cutConn holds back the last bytes of each write while it is cut.
type cutConn struct {
	net.Conn
	cut bool
	// gathered, if set, takes all that is written.
	gathered *bytes.Buffer
}

func (c *cutConn) Write(data []byte) (int, error) {
	if c.gathered != nil {
		return c.gathered.Write(data)
	} else if !c.cut {
		return c.Conn.Write(data)
	}
	first, _ := c.Conn.Write(data[:len(data)-2])
	time.Sleep(cutLasts)
	rest, err := c.Conn.Write(data[first:])
	return first + rest, err
}

func serveHeadAges(t *testing.T, l net.Listener) <-chan time.Duration {
	ages := make(chan time.Duration, 1)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		ages <- sender.From(r.Context()).Ages().InTurn
	}))
	return ages
}

func serveHeadAgesOverTLS(t *testing.T) (client *tls.Conn, link *cutConn, ages <-chan time.Duration) {
	certified := httptest.NewTLSServer(nil)
	t.Cleanup(certified.Close)
	l, plain := listen(t)
	link = &cutConn{Conn: plain}
	client = tls.Client(link, trusting(certified))
	return client, link, serveHeadAges(t, tls.NewListener(l, certified.TLS))
}

func TestARequestBehindACutRecordHasItsOwnDate(t *testing.T) {
	client, link, ages := serveHeadAgesOverTLS(t)
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	link.gathered = &bytes.Buffer{}
	for range 2 {
		_, _ = io.WriteString(client, wholePut)
	}
	_, _ = link.Conn.Write(link.gathered.Next(20))
	time.Sleep(cutLasts)
	healed := time.Now()
	_, _ = link.Conn.Write(link.gathered.Bytes())
	<-ages
	if age := <-ages; age > time.Since(healed)+cutLasts/2 {
		t.Errorf("its head is %v old", age)
	}
}

func TestAHeadIsDatedByTheBeginningOfItsTLSRecord(t *testing.T) {
	client, link, ages := serveHeadAgesOverTLS(t)
	for _, link.cut = range []bool{false, true, false} {
		began := time.Now()
		if _, err := io.WriteString(client, wholePut); err != nil {
			t.Fatal(err)
		}
		if age := <-ages; link.cut && age < cutLasts/10 || age > time.Since(began)+cutLasts/2 {
			t.Errorf("its head is %v old after %v", age, time.Since(began))
		}
	}
}

func TestAHeadThatLayUnreadIsNotDatedByItsTail(t *testing.T) {
	l, plain := listen(t)
	if _, err := io.WriteString(&cutConn{Conn: plain, cut: true}, wholePut); err != nil {
		t.Fatal(err)
	}
	if age := <-serveHeadAges(t, l); age < cutLasts/2 {
		t.Errorf("its head is %v old", age)
	}
}

// behindAWaitingRequest sends a deletion that is served until rest has returned, and returns the age of the put's head behind it.
func behindAWaitingRequest(t *testing.T, secured bool, first string, rest func(client io.Writer, link *cutConn)) time.Duration {
	l, plain := listen(t)
	link := &cutConn{Conn: plain}
	var port net.Listener = l
	var client io.Writer = link
	if secured {
		certified := httptest.NewTLSServer(nil)
		defer certified.Close()
		port = tls.NewListener(l, certified.TLS)
		client = tls.Client(link, trusting(certified))
	}
	begun, sent, ages := make(chan struct{}), make(chan struct{}), make(chan time.Duration, 2)
	serve(t, port, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			ages <- sender.From(r.Context()).Ages().InTurn
			return
		}
		if r.URL.Path == "/watched" {
			Connection(r)
		}
		close(begun)
		<-sent
	}))
	_, _ = io.WriteString(client, "DELETE "+first)
	<-begun
	rest(client, link)
	close(sent)
	return <-ages
}

func TestAHeadBehindAWaitingRequestHasItsOwnDate(t *testing.T) {
	const head = " HTTP/1.1\r\nHost: h\r\n\r\n"
	for name, c := range map[string]struct {
		first, early, late string
		cut                bool
	}{
		"its end is held back":              {first: "/" + head, early: wholePut, cut: true},
		"another follows later":             {first: "/" + head, early: wholePut, late: wholePut},
		"a hang-up is watched for":          {first: "/watched" + head + wholePut[:len(wholePut)-2], late: "dy"},
		"it is sent at the end of the wait": {first: "/" + head, late: wholePut},
	} {
		for _, secured := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %v", name, secured), func(t *testing.T) {
				t.Parallel()
				var resumed time.Time
				age := behindAWaitingRequest(t, secured, c.first, func(client io.Writer, link *cutConn) {
					link.cut = c.cut
					_, _ = io.WriteString(client, c.early)
					link.cut = false
					time.Sleep(cutLasts)
					resumed = time.Now()
					_, _ = io.WriteString(client, c.late)
					time.Sleep(cutLasts / 10)
				})
				least, most := cutLasts*3/4, forever
				if c.cut {
					least += cutLasts
				} else if c.early == "" && c.late == wholePut {
					least, most = 0, time.Since(resumed)+cutLasts/2
				}
				if age < least || age > most {
					t.Errorf("its head is %v old", age)
				}
			})
		}
	}
}

func TestTheEndOfAClientsTLSDoesNotCutItsAnswer(t *testing.T) {
	const length = 8 << 20
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	l, plain := listen(t)
	asked, ended := make(chan struct{}), make(chan struct{})
	serve(t, tls.NewListener(l, certified.TLS), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		close(asked)
		<-ended
		_, _ = w.Write(make([]byte, length))
	}))
	client := tls.Client(plain, trusting(certified))
	_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
	<-asked
	_ = client.CloseWrite()
	close(ended)
	var read int64
	for ; ; time.Sleep(5 * time.Millisecond) { // Slowly, so that the gateway closes first.
		count, err := io.CopyN(io.Discard, client, 256<<10)
		if read += count; err != nil {
			break
		}
	}
	if read < length {
		t.Errorf("it got %d bytes", read)
	}
}
