package wire

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/client/balance"
)

var errServerFailed = errors.New("the server failed while the request waited for a connection")

// waiter is a request that takes whichever comes first: a connection that has become free, or its turn to open one.
// The server's mutex guards it.
type waiter struct {
	wake context.CancelFunc
	// link is what it was given. It stays nil if the server has failed.
	link *connection
	gone bool
}

// PaceDials has the client open connections no faster than the public client does. It must precede the requests that it is for.
func (c *Client) PaceDials() { c.dials.Store(balance.NewDials()) }

// connect is for a request that has found no idle connection.
func (c *Client) connect(target *server) (*connection, error) {
	if dials := c.dials.Load(); dials != nil {
		if link, err := target.await(dials); link != nil || err != nil {
			return link, err
		}
	}
	c.makeRoom()
	return c.dial(target)
}

// await returns nothing if the request may dial.
func (s *server) await(dials *balance.Dials) (*connection, error) {
	ctx, wake := context.WithCancel(s.lifeOfConnections())
	defer wake()
	w := &waiter{wake: wake}
	s.mu.Lock()
	s.waiters = append(s.waiters, w)
	s.mu.Unlock()
	if link := s.take(time.Now()); link != nil { // It has become free just now.
		s.put(link)
	}
	mayDial := dials.Await(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.gone = true; w.link == nil && !mayDial {
		return nil, errServerFailed
	}
	return w.link, nil
}

// handOver needs the mutex. It reports whether a request has taken the connection.
func (s *server) handOver(link *connection) bool {
	for len(s.waiters) > 0 {
		w := s.waiters[0]
		if s.waiters[0], s.waiters = nil, s.waiters[1:]; !w.gone {
			w.link = link
			w.wake()
			return true
		}
	}
	return false
}
