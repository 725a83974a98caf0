package tcp

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far *Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrap := func(plain net.Conn, err error) *Conn {
		var c *Conn
		if err == nil {
			c, err = New(plain)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestAWriteLargerThanTheKernelsBuffersArrivesWholeAndIsFollowedByTheEnd(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		if count, err := near.Write(sent); count != len(sent) || err != nil {
			t.Errorf("wrote %d of %d bytes: %v", count, len(sent), err)
		}
		_ = near.CloseWrite()
	}()
	if received, err := io.ReadAll(far); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("read %d of %d bytes, or other bytes: %v", len(received), len(sent), err)
	}
}

func TestAWriteThatMeetsItsDeadlineCountsWhatLeft(t *testing.T) {
	near, far := pair(t)
	data := make([]byte, 64<<20)
	tried := near.TryWrite(data)
	_ = near.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
	count, err := near.Write(data)
	if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) { //nolint:errorlint // net/http asks in this way.
		t.Fatalf("the write ended with %v", err)
	}
	_ = near.CloseWrite()
	if arrived, err := io.Copy(io.Discard, far); err != nil || tried == 0 || int(arrived) != tried+count {
		t.Fatalf("%d and %d bytes were written, and %d arrived: %v", tried, count, arrived, err)
	}
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	_ = near.SetReadDeadline(time.Now())
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read after its deadline: %v", err)
	}
	_ = near.SetReadDeadline(time.Time{})
	_ = far.tcpConn.(*net.TCPConn).SetLinger(0) // Closing then resets the connection.
	_ = far.Close()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a read of a connection that was reset: %v", err)
	}
	if _, err := near.Write([]byte{1}); !errors.Is(err, syscall.EPIPE) {
		t.Errorf("a write to a connection that was reset: %v", err)
	}
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read of a closed connection: %v", err)
	}
}
