package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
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

	mu      sync.Mutex
	peers   map[string]*peer // It is nil once the client is closed.
	sweeper *time.Timer
}

// peer holds the connections to one target.
type peer struct {
	links []*link // The first is for Small, and the others are for Bulk.
	close context.CancelFunc
	used  bool // It is cleared by each look for idle peers.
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
	l, err := c.use(target, route.Class)
	if err != nil {
		return err
	}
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
	l, err := c.use(target, Small)
	if err != nil {
		return err
	}
	_, err = l.session().outbox.offer(record)
	return err
}

// Close breaks all connections. Calls in progress fail, and so do later ones.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.peers {
		p.close()
	}
	c.peers = nil
	c.sweeper.Stop()
}

// use returns a link to a target, and notes that the peer is in use.
func (c *Client) use(target string, class TrafficClass) (*link, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peers == nil {
		return nil, errClientClosed
	}
	p := c.peers[target]
	if p == nil {
		meant, err := ParseTarget(target)
		if err != nil {
			return nil, notSent(err)
		}
		p = c.newPeer(meant)
		c.peers[target] = p
	}
	p.used = true
	if class == Small {
		return p.links[0], nil
	}
	// The first of the least busy is chosen, so that light traffic needs only one connection.
	return slices.MinFunc(p.links[1:], func(a, b *link) int { return cmp.Compare(a.calls.Load(), b.calls.Load()) }), nil
}

func (c *Client) newPeer(target Target) *peer {
	ctx, cancel := context.WithCancel(context.Background())
	p := &peer{close: cancel, links: []*link{{ctx: ctx, client: c, target: target, class: Small}}}
	for range bulkConnections {
		p.links = append(p.links, &link{ctx: ctx, client: c, target: target, class: Bulk})
	}
	return p
}

// closeIdlePeers drops the peers that nobody has used since it last ran.
func (c *Client) closeIdlePeers() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for target, p := range c.peers {
		if !p.used && !slices.ContainsFunc(p.links, func(l *link) bool { return l.calls.Load() > 0 }) {
			p.close()
			delete(c.peers, target)
		}
		p.used = false
	}
	if c.peers != nil {
		c.sweeper.Reset(idleTimeout)
	}
}
