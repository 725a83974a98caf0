package httpserver

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

// A client that waits for nothing can send a write to one port, and the next to another, before either is accepted. The kernel keeps
// the order of connections only within a port. So the ports accept together, and go by when each connection's first bytes came.
// TLS needs none of this, because its client cannot go on before the handshake has been answered.

// mostAccepted is how many connections wait to be put in order, so that a flood does not keep them all waiting.
const mostAccepted = 1024

// crowd is how many connections in one round make a flood. No write waits for those to be accepted, as anybody may have made them.
const crowd = 256

// ports are the listeners without TLS of a process.
type ports struct {
	// mu is held for a round of accepting, and to replace serving.
	mu      sync.Mutex
	serving atomic.Pointer[[]*port]
	// steps counts the beginnings and the ends of rounds, so it is odd during one.
	steps atomic.Uint64
	// crowdedAt is when a round last met a crowd, or failed.
	crowdedAt atomic.Pointer[time.Time]
}

func (all *ports) list() []*port {
	if serving := all.serving.Load(); serving != nil {
		return *serving
	}
	return nil
}

// awaitAccepted returns once the connections that have been made so far have their places in the lines.
func (t *turn) awaitAccepted() {
	all := &t.session.conn.admission.ports
	const twoRounds = 4
	enough := all.steps.Load() + twoRounds
	t.poll(t.session, time.Now().Add(headWait), func() bool {
		if at := all.crowdedAt.Load(); at != nil && time.Since(*at) < shortWait {
			return true
		}
		hasBacklog := slices.ContainsFunc(all.list(), func(p *port) bool { return tcp.HasBacklog(p.socket) })
		steps := all.steps.Load()
		return steps >= enough || !hasBacklog && steps%2 == 0
	})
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
	all.serving.Store(new(append(slices.Clone(all.list()), own)))
	all.mu.Unlock()
	defer func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.serving.Store(new(slices.DeleteFunc(slices.Clone(all.list()), func(p *port) bool { return p == own })))
	}()
	defer all.start() // The backlog may hold writes whose clients have left.
	return tcp.WatchBacklog(ctx, own.socket, all.start)
}

// start gives sessions to the connections that wait at any port.
func (all *ports) start() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.steps.Add(1)
	defer all.steps.Add(1)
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
		if before > crowd {
			all.crowdedAt.Store(new(time.Now()))
		}
		for _, p := range all.list() {
			if !tcp.HasBacklog(p.socket) {
				continue
			}
			if accepted, err := p.Accept(); err == nil {
				newcomers = append(newcomers, newcomer{conn: accepted.(*conn), port: p})
			} else if !errors.Is(err, net.ErrClosed) {
				all.crowdedAt.Store(new(time.Now()))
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
