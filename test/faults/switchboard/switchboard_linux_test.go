package switchboard

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACutHoldsBytesBackUntilHealed(t *testing.T) {
	board, client, accepted := connect(t)
	board.Cut("server", "client")
	one := []byte{1}
	for _, step := range []func([]byte) (int, error){accepted.Write, client.Write, accepted.Read} {
		_, err := step(one)
		must(t, err)
	}
	requireHeldBack(t, board, client)
}

func TestACutOfCallsSparesThoseOfTheOtherSide(t *testing.T) {
	board, client, accepted := connect(t)
	board.CutCalls("server", "client")
	one := []byte{1}
	for _, step := range []func([]byte) (int, error){accepted.Write, client.Read, client.Write, accepted.Read} {
		_, err := step(one)
		must(t, err)
	}
	board.CutCalls("client", "server")
	_, err := accepted.Write(one)
	must(t, err)
	requireHeldBack(t, board, client)
}

func connect(t *testing.T) (board *Switchboard, client, accepted net.Conn) {
	board = New(t.Context())
	t.Cleanup(board.Wait)
	server, err := net.Listen("tcp4", "127.0.0.2:0")
	must(t, err)
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Addr().String())
	must(t, board.Add("server", "127.0.0.3:"+port, server.Addr().String(), func() int { return 0 }))
	must(t, board.Add("client", "127.0.0.3:0", "", os.Getpid))

	client, err = net.Dial("tcp4", "127.0.0.3:"+port)
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err = server.Accept()
	must(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return board, client, accepted
}

// requireHeldBack expects a byte that reaches the client only after healing.
func requireHeldBack(t *testing.T, board *Switchboard, client net.Conn) {
	one := []byte{1}
	must(t, client.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	if _, err := client.Read(one); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut: %v", err)
	}

	board.Heal()
	must(t, client.SetReadDeadline(time.Time{}))
	_, err := io.ReadFull(client, one)
	must(t, err)
}
