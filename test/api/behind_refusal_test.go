package api_test

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// Two whole PUTs are sent on one connection. The first is refused before its body is read. A short body is the control.
func TestAWriteBehindARefusedOneIsCarriedOut(t *testing.T) {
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
				t.Fatal(err)
			}
			awaitContent(file, []byte("sound"))
		})
	}
}

func TestEveryKindOfRefusalLeavesThePipelineWhole(t *testing.T) {
	const size = 8 * mib
	for framing, length := range map[string]int{"length": size, "chunks": -1} {
		for status, header := range map[int]string{400: "Quarry-TTL: soon", 401: "X: y", 412: `If-Match: "none"`} {
			t.Run(fmt.Sprint(framing, status), func(t *testing.T) {
				file, _ := begin(t)
				refused := file.Beside("-refused")
				if status == 401 {
					refused.Gateway.Token = "wrong"
				}
				requests := wire(refused, "PUT", "", make([]byte, size), length, header)
				answers := testcluster.SendAndHalfClose(t, addressOf(file), append(requests, wire(file, "PUT", "", tenBytes, len(tenBytes))...))
				if len(answers) != 2 {
					t.Fatalf("got %d answers to two requests", len(answers))
				}
				answers[0].Want(t, status)
				answers[1].Want(t, 200)
				file.WantContent(tenBytes)
			})
		}
	}
}
