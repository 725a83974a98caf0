package rpc

import "context"

// Starter is a Network that can call back instead of blocking.
type Starter interface {
	// Start makes an express call, and calls done on the reading goroutine. It returns false if the peer is not connected.
	Start(ctx context.Context, target string, route Route, request, response Message, done func(error)) bool
}

// Start implements Starter.
func (c *Client) Start(ctx context.Context, target string, route Route, request, response Message, done func(error)) bool {
	record, err := newOutgoing(kindCall, route.Name, request)
	if err != nil {
		return false
	}
	l, err := c.use(target, Express)
	if err != nil {
		return false
	}
	s := l.session()
	s.mu.Lock()
	if s.cause != nil {
		s.mu.Unlock()
		return false
	}
	s.lastID++
	id := s.lastID
	stop := context.AfterFunc(ctx, func() {
		if s.withdrawCallback(id) != nil {
			done(ctx.Err())
		}
	})
	s.callbacks[id] = func(reply incoming) {
		stop()
		done(reply.outcome(response))
	}
	s.mu.Unlock()
	record.id = id
	_, err = s.outbox.offer(record)
	return err == nil || s.withdrawCallback(id) == nil
}

func (s *session) withdrawCallback(id uint64) func(incoming) {
	s.mu.Lock()
	defer s.mu.Unlock()
	callback := s.callbacks[id]
	delete(s.callbacks, id)
	return callback
}
