package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

var errClientClosed = fmt.Errorf("%w: the client is closed", ErrNotSent)

// Client is the Network of a real process.
type Client struct {
	config  *tls.Config
	buffers BufferPool

	mu      sync.RWMutex
	peers   map[string]*peer // It is nil once the client is closed.
	sweeper *time.Timer
}

// NewClient returns a client that connects to each peer when first asked to.
func NewClient(config *tls.Config) *Client {
	c := &Client{config: config, peers: map[string]*peer{}}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweeper = time.AfterFunc(idleTimeout, c.closeIdlePeers)
	return c
}

// Call implements Network.
func (c *Client) Call(ctx context.Context, target string, route Route, request, response Message) error {
	if err := ctx.Err(); err != nil {
		return notSent(err)
	}
	record, err := newOutgoing(kindCall, route.Name, request)
	if err != nil {
		return err
	}
	p, err := c.use(target)
	if err != nil {
		return err
	}
	defer p.users.Add(-1)
	if route.Lane == Bulk {
		return p.callBulk(ctx, record, response)
	}
	s, err := p.expressSession()
	if err != nil {
		return err
	}
	return s.call(ctx, record, response)
}

// Send implements Network.
func (c *Client) Send(target string, route Route, message Message) error {
	record, err := newOutgoing(kindMessage, route.Name, message)
	if err != nil {
		return err
	}
	p, err := c.use(target)
	if err != nil {
		return err
	}
	defer p.users.Add(-1)
	s, err := p.expressSession()
	if err != nil {
		return err
	}
	_, err = s.outbox.offer(record)
	return err
}

// Close breaks all connections. Calls in progress fail, and so do later ones.
func (c *Client) Close() {
	c.mu.Lock()
	peers := c.peers
	c.peers = nil
	c.sweeper.Stop()
	c.mu.Unlock()
	for _, p := range peers {
		p.close()
	}
}

// use returns a peer that counts the caller among its users.
func (c *Client) use(target string) (*peer, error) {
	c.mu.RLock()
	p := c.peers[target]
	if p != nil {
		defer c.mu.RUnlock()
	} else {
		c.mu.RUnlock()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.peers == nil {
			return nil, errClientClosed
		}
		if p = c.peers[target]; p == nil {
			meant, err := ParseTarget(target)
			if err != nil {
				return nil, notSent(err)
			}
			p = &peer{address: meant.Address, options: dialOptions(expecting(c.config, meant), &c.buffers), buffers: &c.buffers}
			c.peers[target] = p
		}
	}
	p.users.Add(1)
	p.used.Store(true)
	return p, nil
}

// closeIdlePeers drops the peers that nobody has used since it last ran.
func (c *Client) closeIdlePeers() {
	var idle []*peer
	c.mu.Lock()
	for target, p := range c.peers {
		if p.users.Load() == 0 && !p.used.Swap(false) {
			idle = append(idle, p)
			delete(c.peers, target)
		}
	}
	if c.peers != nil {
		c.sweeper.Reset(idleTimeout)
	}
	c.mu.Unlock()
	for _, p := range idle {
		p.close()
	}
}
