// Package wire is the benchmark's HTTP/1.1 client. It does far less than
// net/http (no goroutines for a connection, no header maps, no hidden retries), so
// that a driver costs a fraction of the server that it measures and every
// failure is seen.
package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/client/balance"
	"fernhill.example/quarry/internal/base/task"
)

const (
	dialTimeout = 5 * time.Second
	// maxIdle is shorter than any server's keep-alive, so that a request never
	// fails on a connection that was closed for being idle.
	maxIdle = 20 * time.Second
	// refreshAfter is when a spare connection gets a turn, so that it is still
	// there for the next burst. Dialing thousands at once prolongs any stall.
	refreshAfter = maxIdle / 2
)

// Client spreads requests over servers as the public client does, but never repeats a
// request. It opens a connection for each request in flight,
// so its callers bound their number.
type Client struct {
	dial     func(*server) (*connection, error)
	watch    func(*server, *balance.Gateway)
	servers  []*server
	balancer *balance.Balancer
	// open counts the connections to all servers. No new one takes it beyond mostOpen while another is idle.
	open, mostOpen atomic.Int64
	// dials is set by PaceDials.
	dials atomic.Pointer[balance.Dials]
}

type server struct {
	address string
	// trust is nil for plain HTTP.
	trust *tls.Config

	waiting  atomic.Int64 // requests
	dialling atomic.Int64
	watched  sync.Once

	mu   task.BriefMutex
	idle []*connection // by age; using the youngest keeps few of them in the caches
	// waiters are the requests that have found none idle, the first of them first.
	waiters []waiter
	// hasDialer is set while a goroutine dials for them.
	hasDialer bool
	// The connections close when life ends.
	life    context.Context
	endLife context.CancelFunc
}

// NewClient returns a client for the servers at the given http or https URLs.
// When ctx ends, so do all its connections and the requests on them.
func NewClient(ctx context.Context, urls []string, trust *tls.Config) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no gateway to send requests to")
	}
	client := new(Client)
	client.dial = func(s *server) (*connection, error) { return dial(s.lifeOfConnections(), s, &client.open) }
	client.watch = func(s *server, gateway *balance.Gateway) { s.watch(ctx, gateway) }
	client.mostOpen.Store(math.MaxInt64)
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("gateway address: %w", err)
		}
		next := &server{address: parsed.Host}
		if parsed.Port() == "" {
			next.address = net.JoinHostPort(parsed.Hostname(), parsed.Scheme)
		}
		if parsed.Scheme == "https" {
			next.trust = cmp.Or(trust.Clone(), &tls.Config{})
			next.trust.ServerName = cmp.Or(next.trust.ServerName, parsed.Hostname())
		}
		next.breakConnections(ctx)
		client.servers = append(client.servers, next)
	}
	client.balancer = balance.New(len(urls), client.probe)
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
			if !link.answers() { // Only an answer shows that the server has accepted it.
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
	choice := c.pick(request)
	defer choice.Done()
	target := c.servers[choice.Number]
	target.watched.Do(func() { go c.watch(target, choice) })
	target.waiting.Add(1)
	defer target.waiting.Add(-1)
	link := target.take(now)
	if link == nil {
		var err error
		if link, err = c.connect(target, choice); err != nil {
			return Response{}, err
		}
	}
	response, err := link.exchange(request, consume)
	if err == nil { // A server that refuses at once is not a quick one.
		choice.Succeeded()
		choice.Took(time.Since(now))
	}
	if link.reusable {
		target.put(link)
		return response, err
	}
	link.close()
	if response.Status == 0 {
		target.fail(choice, time.Since(now), err)
	}
	return response, err
}

// RouteByCell sends writes to the gateways of their names' cells, as the public client does. The token lets it ask for the cells.
func (c *Client) RouteByCell(urls []string, token string) {
	c.balancer.RouteByCell(urls, func(_ context.Context, read func(io.Reader) error) error {
		_, err := c.Do(&Request{Method: http.MethodGet, Path: balance.CellsPath, Token: token}, read)
		return err
	})
}

func (c *Client) pick(request *Request) *balance.Gateway {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		return c.balancer.Pick()
	} else if name, isFile := strings.CutPrefix(request.Path, "/v1/files/"); isFile {
		return c.balancer.PickFor(name)
	}
	return c.balancer.PickFor(request.GoesWith)
}

// Balancer returns what chooses the client's servers.
func (c *Client) Balancer() *balance.Balancer { return c.balancer }

// makeRoom closes an idle connection, if there are too many.
func (c *Client) makeRoom() {
	first := rand.IntN(len(c.servers))
	for i := 0; i < len(c.servers) && c.open.Load() >= c.mostOpen.Load(); i++ {
		if link := c.servers[(first+i)%len(c.servers)].take(time.Now()); link != nil {
			link.close()
		}
	}
}

func (c *Client) probe(ctx context.Context, server int) bool {
	link, err := dial(ctx, c.servers[server], &c.open)
	if err != nil {
		return false
	}
	defer link.close()
	response, _ := link.exchange(&Request{Method: http.MethodGet, Path: "/readyz"}, nil)
	return response.Status != 0 && response.Status < http.StatusInternalServerError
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
	if len(s.waiters) == 0 {
		s.idle = append(s.idle, link)
		s.mu.Unlock()
		return
	}
	next := s.nextWaiter()
	s.mu.Unlock()
	next <- handed{link: link}
}

// fail also drops the idle connections: if the server died, each of them would
// fail a request of its own, even after the server is back.
func (s *server) fail(choice *balance.Gateway, after time.Duration, cause error) {
	choice.Failed(after)
	s.mu.Lock()
	stale, waiters := s.idle, s.waiters
	s.idle, s.waiters = nil, nil
	s.mu.Unlock()
	for _, w := range waiters {
		w <- handed{failure: cause}
	}
	for _, link := range stale {
		link.close()
	}
}
