package wire

import (
	"context"
	"time"

	"fernhill.example/quarry/client/balance"
)

// watch breaks the requests that wait for a frozen server, when the public client would give
// them up. Nothing else would end them soon: a machine that loses its power closes no connection.
func (s *server) watch(ctx context.Context, gateway *balance.Gateway) {
	ticks := time.NewTicker(balance.SuspectAfter / 2)
	defer ticks.Stop()
	for ; ctx.Err() == nil; <-ticks.C {
		if s.waiting.Load() > 0 && gateway.Frozen() {
			s.breakConnections(ctx)
		}
	}
}

// breakConnections closes all connections to the server. Later ones last no longer than ctx.
func (s *server) breakConnections(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.endLife != nil {
		s.endLife()
	}
	s.life, s.endLife = context.WithCancel(ctx)
}

func (s *server) lifeOfConnections() context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.life
}
