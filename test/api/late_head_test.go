package api_test

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// The older upload has begun before the newer one connects, but the rest of its head is late, as after lost packets.
func TestOneOffUploadsKeepTheirOrderWhenAHeadIsSecondsLate(t *testing.T) {
	knownbug.Open(t, "one-off-uploads-reordered")
	for name, late := range map[string]time.Duration{"control, 0.3 s": 300 * time.Millisecond, "5 s": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			file, _ := begin(t)
			file.Put(nil)
			older, newer := wire(file, "PUT", "", []byte("older"), -1, "Connection: close"), wire(file, "PUT", "", []byte("newer"), -1, "Connection: close")
			var conns []net.Conn
			for _, start := range [][]byte{older[:len(older)/2], newer} {
				conn, err := net.Dial("tcp", addressOf(file))
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
				_, _ = conn.Write(start)
				conns = append(conns, conn)
			}
			time.Sleep(late)
			_, _ = conns[0].Write(older[len(older)/2:])
			for _, conn := range conns {
				answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					t.Fatal(err)
				}
				t.Log(answer.Status, "version", answer.Header.Get("Quarry-Version"))
			}
			file.WantContent([]byte("newer"))
		})
	}
}
