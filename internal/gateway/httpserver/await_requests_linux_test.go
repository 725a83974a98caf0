package httpserver

import (
	"io"
	"net"
	"testing"

	"fernhill.example/quarry/internal/base/task"
)

// A gateway needs the order in which the connections were made (order.go). Another node needs only those that speak.
func TestASilentConnectionWaitsOutsideOnlyIfRequestsAreAwaited(t *testing.T) {
	for name, awaits := range map[string]bool{"awaited": true, "not awaited": false} {
		t.Run(name, func(t *testing.T) {
			admission := NewAdmission(task.System(), testConnections)
			admission.AwaitRequests = awaits
			l, err := admission.Listen("127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			s := &site{t: t, address: l.Addr().String()}
			silent, speaking := s.dial(), s.dial()
			order := []net.Conn{silent, speaking}
			if awaits {
				order = []net.Conn{speaking, silent}
			}
			_, _ = io.WriteString(speaking, "G")
			for i, want := range order {
				accepted, err := l.Accept()
				if err != nil {
					t.Fatal(err)
				}
				defer accepted.Close()
				if accepted.RemoteAddr().String() != want.LocalAddr().String() {
					t.Fatalf("connection %d is the other one", i)
				}
				_, _ = io.WriteString(silent, "G")
			}
		})
	}
}
