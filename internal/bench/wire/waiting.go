package wire

import (
	"context"
	"time"

	"fernhill.example/quarry/client/balance"
)

// waiter is a request that takes the next connection to become free, new or not.
type waiter struct {
	wake context.CancelFunc
	// One of these is set before it is woken.
	link    *connection
	failure error
}

// PaceDials has the client open connections as the public client does. It must precede the requests that it is for.
func (c *Client) PaceDials() { c.dials.Store(balance.NewDials()) }

// connect is for a request that has found no idle connection.
func (c *Client) connect(target *server, choice *balance.Gateway) (*connection, error) {
	dials := c.dials.Load()
	if dials == nil {
		return c.dialOrFail(target, choice)
	}
	ctx, wake := context.WithCancel(context.Background())
	defer wake()
	w := &waiter{wake: wake}
	target.mu.Lock()
	target.waiters = append(target.waiters, w)
	target.mu.Unlock()
	if link := target.take(time.Now()); link != nil { // It has become free just now.
		target.put(link)
	}
	for done := dials.Await(ctx); done != nil; done = dials.Await(ctx) { // An earlier request may get what this one has dialled.
		dialled := make(chan struct{})
		go func() {
			defer close(dialled)
			defer done()
			if link, err := c.dialOrFail(target, choice); err == nil {
				target.put(link)
			}
		}()
		select {
		case <-dialled:
		case <-ctx.Done():
		}
	}
	if w.link == nil {
		return nil, w.failure
	}
	return w.link, nil
}

func (c *Client) dialOrFail(target *server, choice *balance.Gateway) (*connection, error) {
	c.makeRoom()
	began := time.Now()
	link, err := c.dial(target)
	if err != nil {
		target.fail(choice, time.Since(began), err)
	}
	return link, err
}

// handOver needs the mutex, and a waiter.
func (s *server) handOver(link *connection, failure error) {
	w := s.waiters[0]
	s.waiters[0], s.waiters = nil, s.waiters[1:]
	w.link, w.failure = link, failure
	w.wake()
}
