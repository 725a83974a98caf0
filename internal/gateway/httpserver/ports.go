package httpserver

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

// A client that waits for nothing can send a write to one port, and the next to another, before either is accepted. The kernel keeps
// the order of connections only within a port. So the ports accept together, and go by when each connection's first bytes came.
// TLS needs none of this, because its client cannot go on before the handshake has been answered.

// mostAccepted is how many connections wait to be put in order, so that a flood does not keep them all waiting.
const mostAccepted = 1024

// ports are the listeners without TLS of a process that has several.
type ports struct {
	mu      sync.Mutex
	serving []*port
}

type port struct {
	listener
	socket *net.TCPListener
	server *server
}

// newcomer is a connection that has no session yet.
type newcomer struct {
	conn   *conn
	port   *port
	cameAt time.Time
}

// serve accepts connections until ctx ends.
func (all *ports) serve(ctx context.Context, l listener, s *server) error {
	own := &port{l, l.Listener.(*net.TCPListener), s}
	all.mu.Lock()
	all.serving = append(all.serving, own)
	all.mu.Unlock()
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.serving = slices.DeleteFunc(all.serving, func(p *port) bool { return p == own })
	}()
	return tcp.WatchBacklog(ctx, own.socket, all.start)
}

// start gives sessions to the connections that wait at any port.
func (all *ports) start() {
	all.mu.Lock()
	defer all.mu.Unlock()
	newcomers := all.accept()
	if slices.ContainsFunc(newcomers, func(n newcomer) bool { return n.port != newcomers[0].port }) {
		sortByArrival(newcomers)
	}
	for _, n := range newcomers {
		n.port.server.start(n.conn)
	}
}

// accept ends with a round that finds nothing. So no connection is left that was made before one of those that it returns.
func (all *ports) accept() (newcomers []newcomer) {
	for before := -1; before < len(newcomers) && len(newcomers) < mostAccepted; {
		before = len(newcomers)
		for _, p := range all.serving {
			if !tcp.HasBacklog(p.socket) {
				continue
			}
			if accepted, err := p.Accept(); err == nil {
				newcomers = append(newcomers, newcomer{conn: accepted.(*conn), port: p})
			} else if !errors.Is(err, net.ErrClosed) {
				p.server.outlast(err)
			}
		}
	}
	return newcomers
}

// sortByArrival keeps the order within each port, also where a connection has been slow to send.
func sortByArrival(newcomers []newcomer) {
	nextAt := map[*port]time.Time{}
	for i, n := range slices.Backward(newcomers) {
		at := tcp.FirstArrival(n.conn)
		if next, found := nextAt[n.port]; found && next.Before(at) {
			at = next
		}
		newcomers[i].cameAt, nextAt[n.port] = at, at
	}
	slices.SortStableFunc(newcomers, func(a, b newcomer) int { return a.cameAt.Compare(b.cameAt) })
}
