package api_test

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAPutIsNotAcknowledgedWithTheOldContentsExpiry(t *testing.T) {
	file, _ := begin(t)
	file.Put([]byte("old"))
	conn, err := net.Dial("tcp", addressOf(file))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	request := wire(file, "PUT", "", tenBytes, len(tenBytes), "Quarry-TTL: none")
	_, head := conn.Write(request[:len(request)-1])
	time.Sleep(time.Second)
	file.Post("?expiry", "Quarry-TTL: 3600")
	time.Sleep(time.Second)
	_, tail := conn.Write(request[len(request)-1:])
	closing := conn.(*net.TCPConn).CloseWrite()
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err := errors.Join(head, tail, closing, err); err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if expiry := file.Head().Header.Get("Quarry-Expires-At"); answer.StatusCode == http.StatusOK && expiry != "" {
		t.Errorf("a permanent file was acknowledged, and expires at %s", expiry)
	}
}
