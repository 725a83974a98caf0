package api_test

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
)

// Two whole PUTs are sent on one connection. The first is refused before its body is read. A short body is the control.
func TestAWriteBehindARefusedOneIsCarriedOut(t *testing.T) {
	knownbug.Open(t, "pipelined-writes-dropped-behind-a-refusal")
	for _, length := range []int{kib, 300 * kib} {
		t.Run(fmt.Sprint(length/kib, " KiB"), func(t *testing.T) {
			file, _ := begin(t)
			address := strings.TrimPrefix(file.Gateway.URL, "http://")
			var wire bytes.Buffer
			put := func(path, header string, body []byte) {
				fmt.Fprintf(&wire, "PUT %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
					path, address, file.Gateway.Token, header, len(body), body)
			}
			put(file.Beside("-refused").Path(), "Quarry-TTL: soon\r\n", make([]byte, length))
			put(file.Path(), "", []byte("sound"))
			conn, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := conn.Write(wire.Bytes()); err != nil {
				t.Skip(err)
			}
			time.Sleep(5 * time.Second)
			if got := file.Do("GET", "", nil); got.Status != 200 {
				t.Errorf("the second PUT was dropped: %v", got)
			}
		})
	}
}
