package lifecycle_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// An exactReader keeps crypto/tls from reading ahead, which OpenSSL does not do either.
type exactReader struct{ net.Conn }

func (r exactReader) Read(into []byte) (int, error) { return r.Conn.Read(into[:min(1, len(into))]) }

// The client sends one whole PUT and closes, without reading.
func TestAWriteIsStoredThoughItsClientLeavesOverHTTPS(t *testing.T) {
	t.Parallel()
	// A gateway gets HTTPS unless "quarry init" knows its address for a loopback one.
	for scheme, bind := range map[string]string{"http": "127.0.0.1", "https": "LOCALHOST"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Deploy(t, "{host: 127.0.0.1, bind: "+bind+", roles: [meta, meta, meta, store, store, store, gateway]}")
			cluster.Invoke(t, "put", "/dev/null", "default/ready").Must(t)
			send := func(key string, content []byte) error {
				conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.Gateways[0], scheme+"://"))
				if err != nil {
					return err
				}
				defer conn.Close()
				if err := conn.(*net.TCPConn).SetNoDelay(false); err != nil { // As in most other languages.
					return err
				}
				if scheme == "https" {
					config := cluster.TLS()
					config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // Like OpenSSL, it accepts tickets.
					conn = tls.Client(exactReader{conn}, config)
				}
				head := fmt.Appendf(nil, "PUT %s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n",
					testcluster.FilePath(key), cluster.Token, len(content))
				_, err = conn.Write(append(head, content...))
				return err
			}
			for _, size := range []int{10, 300_000, 5 * mib} {
				for try := range 5 {
					key := fmt.Sprint(size, "/", try)
					content := testcluster.Content(key, size)
					if err := send(key, content); err != nil {
						t.Fatal(err)
					}
					testcluster.Eventually(t, 30*time.Second, func() error {
						if cat := cluster.Invoke(t, "cat", "default/"+key); !cat.Succeeds() || cat.Output() != string(content) {
							return fmt.Errorf("over %s, a whole PUT of %d bytes is not stored: %.100q", scheme, size, cat.Output())
						}
						return nil
					})
				}
			}
		})
	}
}
