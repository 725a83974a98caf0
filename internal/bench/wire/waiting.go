package wire

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/client/balance"
)

// waiter is a request that takes the next connection to become free, new or not. A driver that is behind
// has one for nearly every request, so it must cost next to nothing, or the driver would stay behind.
type waiter chan handed

type handed struct {
	link    *connection
	failure error
}

var spareWaiters = sync.Pool{New: func() any { return make(waiter, 1) }}

// PaceDials has the client open connections as the public client does. It must precede the requests that it is for.
func (c *Client) PaceDials() { c.dials.Store(balance.NewDials()) }

// connect is for a request that has found no idle connection.
func (c *Client) connect(target *server, choice *balance.Gateway) (*connection, error) {
	dials := c.dials.Load()
	if dials == nil {
		target.dialling.Add(1)
		return c.dialOrFail(target, choice)
	}
	w, _ := spareWaiters.Get().(waiter)
	defer spareWaiters.Put(w)
	target.mu.Lock()
	target.waiters = append(target.waiters, w)
	hasDialer, hasIdle := target.hasDialer, len(target.idle) > 0
	target.hasDialer = true
	target.mu.Unlock()
	if hasIdle { // It has become free just now.
		if link := target.take(time.Now()); link != nil {
			target.put(link)
		}
	}
	if !hasDialer {
		go c.dialForWaiters(dials, target, choice)
	}
	got := <-w
	return got.link, got.failure
}

// dialForWaiters runs once for a server, until each of its waiters has a connection or a dial under way.
func (c *Client) dialForWaiters(dials *balance.Dials, target *server, choice *balance.Gateway) {
	for target.wantsDial() {
		done := dials.Await(context.Background())
		if !target.wantsDial() {
			done()
			return
		}
		target.dialling.Add(1)
		go func() {
			defer done()
			if link, err := c.dialOrFail(target, choice); err == nil {
				target.put(link)
			}
		}()
	}
}

// wantsDial is for the dialer, which must end if it reports false.
func (s *server) wantsDial() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasDialer = int64(len(s.waiters)) > s.dialling.Load()
	return s.hasDialer
}

// dialOrFail ends a dial that dialling counts. It does so first, or the dial could count for a waiter that it will not serve.
func (c *Client) dialOrFail(target *server, choice *balance.Gateway) (*connection, error) {
	c.makeRoom()
	began := time.Now()
	link, err := c.dial(target)
	if target.dialling.Add(-1); err != nil {
		target.fail(choice, time.Since(began), err)
	}
	return link, err
}

// nextWaiter needs the mutex, and a waiter.
func (s *server) nextWaiter() waiter {
	w := s.waiters[0]
	s.waiters[0], s.waiters = nil, s.waiters[1:]
	return w
}
