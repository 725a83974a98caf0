// Package wire is the benchmark's HTTP/1.1 client. It does far less than
// net/http (no goroutines of its own, no header maps, no hidden retries), so
// that a driver costs a fraction of the server that it measures and every
// failure is seen.
package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/task"
)

const (
	dialTimeout = 5 * time.Second
	// maxIdle is shorter than any server's keep-alive, so that a request never
	// fails on a connection that was closed for being idle.
	maxIdle = 20 * time.Second
	// refreshAfter is when a spare connection gets a turn, so that it is still
	// there for the next burst. Dialing thousands at once prolongs any stall.
	refreshAfter = maxIdle / 2
	// shunPeriod is how long a server is passed over after a broken connection.
	shunPeriod = time.Second
	// A server is judged by the time that one in slowOdds of its answers exceeds. One
	// request in blindOdds goes by turns, so that a server's recovery is seen.
	slowOdds, blindOdds = 10, 64
)

// Client spreads requests over servers as a load balancer would: each goes where
// it is likely to wait least. It opens a connection for each request in flight,
// so its callers bound their number.
type Client struct {
	dial    func(*server) (*connection, error)
	servers []*server
	turn    atomic.Uint64
	// usual is the servers' median latency. It is found once in a round of turns, in which it can hardly move.
	usual atomic.Int64
	// open counts the connections to all servers. No new one takes it beyond mostOpen while another is idle.
	open, mostOpen atomic.Int64
}

type server struct {
	address string
	dialer  interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	}
	shunnedUntil atomic.Int64 // Unix nanoseconds
	inFlight     atomic.Int64
	latency      *task.Quantile

	mu   sync.Mutex
	idle []*connection // by age; using the youngest keeps few of them in the caches
}

// NewClient returns a client for the servers at the given http or https URLs.
// When ctx ends, so do all its connections and the requests on them.
func NewClient(ctx context.Context, urls []string, trust *tls.Config) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no gateway to send requests to")
	}
	client := new(Client)
	client.dial = func(s *server) (*connection, error) { return dial(ctx, s, &client.open) }
	client.mostOpen.Store(math.MaxInt64)
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("gateway address: %w", err)
		}
		plain := &net.Dialer{Timeout: dialTimeout}
		next := &server{address: parsed.Host, dialer: plain, latency: task.NewQuantile(slowOdds, time.Millisecond)}
		if parsed.Port() == "" {
			next.address = net.JoinHostPort(parsed.Hostname(), parsed.Scheme)
		}
		if parsed.Scheme == "https" {
			next.dialer = &tls.Dialer{NetDialer: plain, Config: trust}
		}
		client.servers = append(client.servers, next)
	}
	client.findUsual()
	return client, nil
}

// KeepAtMost bounds the connections to all servers together, unless more requests are in
// flight. Without a bound, each server that stalls in its turn is left with one for every request.
func (c *Client) KeepAtMost(connections int) { c.mostOpen.Store(int64(connections)) }

// Prepare opens connections ahead of a load, so that it does not begin by
// dialing. Failures are left for the requests to find.
func (c *Client) Prepare(connections int) {
	for _, target := range c.servers {
		for range min(connections, int(c.mostOpen.Load())) / len(c.servers) {
			link, err := c.dial(target)
			if err != nil {
				break
			}
			// Only an answer, whatever it says, shows that the server has accepted it.
			if _, _ = link.exchange(&Request{Method: "OPTIONS", Path: "*"}, nil); !link.reusable {
				link.close()
				break
			}
			target.put(link)
		}
	}
}

// Do sends the request once. It hands the body of a success to consume, which
// may be nil, and turns any other status into a *StatusError.
func (c *Client) Do(request *Request, consume func(io.Reader) error) (Response, error) {
	now := time.Now()
	target := c.choose(now)
	target.inFlight.Add(1)
	defer target.inFlight.Add(-1)
	link := target.take(now)
	if link == nil {
		c.makeRoom()
		var err error
		if link, err = c.dial(target); err != nil {
			target.shun()
			return Response{}, err
		}
	}
	response, err := link.exchange(request, consume)
	if err == nil { // A server that refuses at once is not a quick one.
		target.latency.Note(time.Since(now))
	}
	if link.reusable {
		target.put(link)
		return response, err
	}
	link.close()
	if response.Status == 0 {
		target.shun()
	}
	return response, err
}

// makeRoom closes an idle connection, if there are too many.
func (c *Client) makeRoom() {
	first := rand.IntN(len(c.servers))
	for i := 0; i < len(c.servers) && c.open.Load() >= c.mostOpen.Load(); i++ {
		if link := c.servers[(first+i)%len(c.servers)].take(time.Now()); link != nil {
			link.close()
		}
	}
}

func (c *Client) choose(now time.Time) *server {
	turn := c.turn.Add(1)
	if turn%uint64(len(c.servers)) == 0 {
		c.findUsual()
	}
	if turn%blindOdds == 0 {
		return c.willing(turn/blindOdds, now)
	}
	best, usual := c.willing(turn, now), time.Duration(c.usual.Load())
	for i := uint64(1); i < uint64(len(c.servers)); i++ {
		if next := c.willing(turn+i, now); next.cost(usual) < best.cost(usual) {
			best = next
		}
	}
	return best
}

func (c *Client) findUsual() {
	latencies := make([]time.Duration, 0, 64)
	for _, s := range c.servers {
		latencies = append(latencies, s.latency.Value())
	}
	slices.Sort(latencies)
	c.usual.Store(int64(latencies[len(latencies)/2]))
}

// cost follows a stall at once, by the requests in flight, and lasting slowness by the
// latency. Being quicker than usual earns nothing: a server that has yet to answer
// looks so too. Being slower costs dearly, since even a small share would be the p99.
func (s *server) cost(usual time.Duration) float64 {
	const tolerated = 1.25
	slowness := max(float64(s.latency.Value())/float64(usual)/tolerated, 1)
	return float64(s.inFlight.Load()+1) * slowness * slowness * slowness * slowness
}

// willing returns the first server from a turn on that is not shunned, if there is one.
func (c *Client) willing(turn uint64, now time.Time) (next *server) {
	for i := range uint64(len(c.servers)) {
		next = c.servers[(turn+i)%uint64(len(c.servers))]
		if next.shunnedUntil.Load() < now.UnixNano() {
			break
		}
	}
	return next
}

func (s *server) take(now time.Time) *connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 {
		link := s.idle[0]
		if now.Sub(link.idleSince) > refreshAfter {
			s.idle = s.idle[1:]
		} else {
			link, s.idle = s.idle[len(s.idle)-1], s.idle[:len(s.idle)-1]
		}
		if now.Sub(link.idleSince) < maxIdle {
			return link
		}
		link.close()
	}
	return nil
}

func (s *server) put(link *connection) {
	link.idleSince = time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, link)
}

// shun also drops the idle connections: if the server died, each of them would
// fail a request of its own, even after the server is back.
func (s *server) shun() {
	s.shunnedUntil.Store(time.Now().Add(shunPeriod).UnixNano())
	s.mu.Lock()
	stale := s.idle
	s.idle = nil
	s.mu.Unlock()
	for _, link := range stale {
		link.close()
	}
}
