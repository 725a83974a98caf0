package testcluster

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

// Wire returns the bytes that a client would send for a request.
func Wire(t testing.TB, request *http.Request) []byte {
	t.Helper()
	var wire bytes.Buffer
	if err := request.Write(&wire); err != nil {
		t.Fatal(err)
	}
	return wire.Bytes()
}

// SendAndHalfClose sends requests on one connection, closes its own direction, and
// returns the answers that came.
func SendAndHalfClose(t testing.TB, address string, wire []byte) (answers []Answer) {
	t.Helper()
	conn := sendRaw(t, address, wire)
	defer conn.Close()
	_ = conn.CloseWrite() // It fails if the server has refused a request and hung up.
	for from := bufio.NewReader(conn); ; {
		response, err := http.ReadResponse(from, nil)
		if err != nil {
			return answers
		}
		body, err := io.ReadAll(response.Body)
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, Answer{Request: "a raw request", Status: response.StatusCode, Header: response.Header, Body: body})
	}
}

// SendAndClose sends requests on one connection, and closes it without reading an answer.
func SendAndClose(t testing.TB, address string, wire []byte) {
	t.Helper()
	if err := sendRaw(t, address, wire).Close(); err != nil {
		t.Fatal(err)
	}
}

func sendRaw(t testing.TB, address string, wire []byte) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(Timeout))
	if _, err := conn.Write(wire); err != nil {
		t.Fatal(err)
	}
	return conn.(*net.TCPConn)
}
