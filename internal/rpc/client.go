package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A peer's connections are closed when nobody has used it for between one and two idleTimeouts.
	idleTimeout = 2 * time.Minute
	// bulkConnections lets one peer's bulk traffic use that many cores for TLS.
	bulkConnections = 4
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

// peer holds the connections to one target.
type peer struct {
	express link
	bulk    [bulkConnections]link
	close   context.CancelFunc

	// users counts the calls in progress. Each sets used, which the client
	// clears as it looks for idle peers.
	users atomic.Int64
	used  atomic.Bool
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
	l := p.linkFor(route.Lane)
	l.calls.Add(1)
	defer l.calls.Add(-1)
	return l.session().call(ctx, record, response)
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
	_, err = p.express.session().outbox.offer(record)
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
			p = c.newPeer(meant)
			c.peers[target] = p
		}
	}
	p.users.Add(1)
	p.used.Store(true)
	return p, nil
}

func (c *Client) newPeer(target Target) *peer {
	ctx, cancel := context.WithCancel(context.Background())
	p := &peer{close: cancel, express: link{ctx: ctx, client: c, target: target, lane: Express}}
	for i := range p.bulk {
		p.bulk[i] = link{ctx: ctx, client: c, target: target, lane: Bulk}
	}
	return p
}

// linkFor picks the first of the least busy bulk links, so that light traffic needs only one connection.
func (p *peer) linkFor(lane Lane) *link {
	if lane == Express {
		return &p.express
	}
	best := &p.bulk[0]
	for i := range p.bulk {
		if p.bulk[i].calls.Load() < best.calls.Load() {
			best = &p.bulk[i]
		}
	}
	return best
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
