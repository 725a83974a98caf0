package httpserver

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/task"
)

func TestAServerThatStopsCarriesOutTheWritesInItsBacklogWhoseClientsHaveLeft(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for range 10 {
		l, err := NewAdmission(task.System(), 1024).Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		s := &site{t: t, address: l.Addr().String()}
		const sent = 64
		for range sent {
			client := s.dial()
			_, _ = io.WriteString(client, writeWithLength("POST", "name", 1))
			_ = client.Close()
		}
		var served atomic.Int64
		count := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) })
		began := time.Now()
		if err := Serve(stopped, l, count, budget.NoLimit, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		if time.Since(began) < stopGrace/4 {
			if served.Load() != sent {
				t.Errorf("%d of %d writes were carried out", served.Load(), sent)
			}
			return
		}
	}
	t.Fatal("each stop used up its grace")
}
