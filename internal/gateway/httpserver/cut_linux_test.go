package httpserver

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/test/knownbug"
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
		ages <- sender.From(r.Context()).HeadAge()
	}))
	return ages
}

func serveHeadAgesOverTLS(t *testing.T) (client *tls.Conn, link *cutConn, ages <-chan time.Duration) {
	certified := httptest.NewTLSServer(nil)
	t.Cleanup(certified.Close)
	l, plain := listen(t)
	link = &cutConn{Conn: plain}
	client = tls.Client(link, &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"})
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
	knownbug.Open(t, "cut-upload-undoes-later-write")
	l, plain := listen(t)
	if _, err := io.WriteString(&cutConn{Conn: plain, cut: true}, wholePut); err != nil {
		t.Fatal(err)
	}
	if age := <-serveHeadAges(t, l); age < cutLasts/2 {
		t.Errorf("its head is %v old", age)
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
	client := tls.Client(plain, &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"})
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
