package httpserver

import (
	"context"
	"log/slog"
	"math/bits"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/tcp"
)

func TestWritesThatAreNotAwaitedKeepTheirOrderBetweenPorts(t *testing.T) {
	admission := NewAdmission(task.System(), 1024)
	s := &shard{site: &site{t: t}, stamps: map[string]time.Time{}, written: map[string][]string{}}
	var listeners []net.Listener
	for range 2 {
		l, err := admission.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, l)
	}
	for _, l := range listeners {
		serve(t, l, s)
		s.address = l.Addr().String()
		s.send(wholePut).wantAnswer(t, http.StatusOK)
	}
	awaitDatedArrivals(t)
	sent := make([]string, 200)
	admission.ports.mu.Lock() // The first half find a gateway that stands still.
	for i := range sent {
		if i == len(sent)/2 {
			admission.ports.mu.Unlock()
		}
		sent[i], s.address = strconv.Itoa(i), listeners[bits.OnesCount(uint(i))%2].Addr().String()
		_ = s.send(writeWithLength("POST", "name?"+sent[i], 1)).Close()
	}
	s.wantWritten("/name", sent...)
}

// awaitDatedArrivals waits for the kernel, which begins to date packets a moment after it is first asked to.
func awaitDatedArrivals(t *testing.T) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		l, client := listen(t)
		accepted, err := l.Listener.(*net.TCPListener).AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		tcp.DateArrivals(accepted)
		_, _ = client.Write([]byte{0})
		sent := time.Now()
		dated := tcp.FirstArrival(accepted).Before(sent)
		if _ = accepted.Close(); dated {
			return
		}
	}
	t.Fatal("the kernel dates no packet")
}

func TestAServerThatStopsCarriesOutTheWritesInItsBacklogWhoseClientsHaveLeft(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for range 10 {
		l, err := NewAdmission(task.System(), 1024).Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s := &shard{site: &site{t: t, address: l.Addr().String()}, stamps: map[string]time.Time{}, written: map[string][]string{}}
		sent := make([]string, 64)
		for i := range sent {
			sent[i] = strconv.Itoa(i)
			_ = s.send(writeWithLength("POST", "name?"+sent[i], 1)).Close()
		}
		began := time.Now()
		if err := Serve(stopped, l, s, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		if time.Since(began) < stopGrace/2 {
			s.wantWritten("/name", sent...)
			return
		}
	}
	t.Fatal("each stop used up its grace")
}
