package httpserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

func TestAClientThatEndsTLSButNotTCPHasLeft(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, moment := range []string{"before the body is read", "afterwards"} {
			t.Run(fmt.Sprint(tls.VersionName(version), " ", moment), func(t *testing.T) {
				certified := httptest.NewTLSServer(nil)
				defer certified.Close()
				l, plain := listen(t)
				settings := trusting(certified)
				settings.MaxVersion = version
				client, done := tls.Client(plain, settings), make(chan error, 1)
				serve(t, tls.NewListener(l, certified.TLS), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					done <- leaveDuring(r, client, moment)
				}))
				if _, err := io.WriteString(client, "PUT /a HTTP/1.1\r\nHost: q\r\nContent-Length: 2\r\n\r\n"); err != nil {
					t.Fatal(err)
				}
				if err := <-done; err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// leaveDuring plays both sides. The body's record is as long as an alert.
func leaveDuring(r *http.Request, client *tls.Conn, moment string) error {
	_, err := io.WriteString(client, "ok")
	if moment == "afterwards" {
		_, _ = io.ReadAll(r.Body)
	}
	if sender.From(r.Context()).Left() {
		return errors.New("a client that waits has left")
	}
	if err := errors.Join(err, client.CloseWrite()); err != nil {
		return err
	}
	_, _ = io.ReadAll(r.Body)
	for deadline := time.Now().Add(10 * time.Second); !sender.From(r.Context()).Left(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("the client still counts as waiting")
		}
	}
	return nil
}
