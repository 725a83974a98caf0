package httpserver

import (
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
)

func TestHandshakesWaitForTheirTurnAndOpenConnectionsDoNot(t *testing.T) {
	forEachScheme(t, func(s *site) {
		if s.secure == nil {
			return
		}
		turns, open := s.admission.handshakes, s.dial()
		open.ask("key", "")
		all, _ := turns.Acquire(t.Context(), flow.NoKey, turns.Usage().Capacity)
		defer all.Release()
		versions, statuses := []uint16{tls.VersionTLS12, tls.VersionTLS13}, make(chan int, 2)
		for _, s.secure.MaxVersion = range versions {
			next := s.dial()
			s.secure = s.secure.Clone()
			go func() { statuses <- next.ask("key", "") }()
		}
		for deadline := time.Now().Add(20 * time.Second); turns.Usage().Waiting != len(versions); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				s.t.Fatalf("%d handshakes wait for a turn", turns.Usage().Waiting)
			}
		}
		if status := open.ask("key", ""); status != http.StatusOK {
			s.t.Errorf("the open connection got %d", status)
		}
		all.Release()
		for range versions {
			if status := <-statuses; status != http.StatusOK {
				s.t.Errorf("a new connection got %d", status)
			}
		}
	})
}

func TestNoClientKeepsTheTurnOfAHandshake(t *testing.T) {
	forEachScheme(t, func(s *site) {
		for i := int64(0); s.secure != nil && i < s.admission.handshakes.Usage().Capacity; i++ {
			const partOfAHello = "\x16\x03\x01\x00\x04" + "\x01\x00\x01\x00"
			_, _ = s.dialBare().Write([]byte(partOfAHello))
		}
		if status := s.dial().ask("key", ""); status != http.StatusOK {
			s.t.Errorf("the next got %d", status)
		}
	})
}
