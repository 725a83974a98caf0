// Package client reads and writes files in a Quarry cluster.
//
// Requests are spread over the cluster's gateways, and avoid one that is slow or has failed.
// Every request is repeated, on another gateway if there is one, until it has
// an answer or [Options.RetryFor] runs out. Writes to files and buckets carry an
// idempotency key, so a repeat is applied at most once. An error that is
// [ErrUnknownOutcome] leaves open whether such a write happened; after any other,
// nothing changed. After a failed change of keys or nodes, list them to see.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/client/balance"
)

// DefaultBucket exists in every cluster.
const DefaultBucket = "default"

const (
	defaultRetryFor     = time.Minute
	defaultStallTimeout = 15 * time.Second
	dialTimeout         = 3 * time.Second
	// Answers come in batches. If their connections did not all fit into the pool, the next requests would dial again.
	idleConnections = 4096
	idleTimeout     = 30 * time.Second

	// keyLifetime is how long a cluster remembers an idempotency key, and maxRetryFor keeps every repeat inside that.
	keyLifetime = 10 * time.Minute
	maxRetryFor = keyLifetime - time.Minute
)

// Options tune a client. The zero value suits most programs.
type Options struct {
	// RetryFor is how long a request is repeated after its first failure: a
	// minute by default. If it is negative, nothing is repeated.
	RetryFor time.Duration
	// StallTimeout is how long a gateway may neither take nor send a byte
	// before the request moves to another: 15 s by default. Most requests leave a gateway that is
	// frozen or cut off within half a second, once it has failed a health check that another gateway passed.
	StallTimeout time.Duration
	// Transport replaces the client's own, and with it the cluster's CA.
	Transport http.RoundTripper
}

// Client talks to one cluster. It is safe for concurrent use.
type Client struct {
	cluster  Cluster
	options  Options
	gateways []string
	balancer *balance.Balancer
	// repeats says that the client or its owner makes a failed request again.
	repeats bool
	// retrySlots is the semaphore of maxConcurrentRetries.
	retrySlots chan struct{}
	// now tells how old an idempotency key is.
	now   func() time.Time
	clock *clock
	// batchBytes is how much of a batch goes into one request. It never passes batchCeiling, which a proxy's refusal lowers.
	batchBytes, batchCeiling *atomic.Int64
	// bodyPatience is what the last attempt that had a body has left for the next: see [sentBody]. A Shipper's repeats are requests of their own.
	bodyPatience *atomic.Int64
	// aliveSinceStall says that [Client.probeAhead] has had an answer since a body last stalled.
	aliveSinceStall *atomic.Bool
}

// New returns a client. It does not contact the cluster.
func New(cluster Cluster, options Options) (*Client, error) {
	options.RetryFor = cmp.Or(options.RetryFor, defaultRetryFor)
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	if longest := maxRetryFor - 2*options.StallTimeout; options.RetryFor > longest {
		return nil, fmt.Errorf("with a stall timeout of %s, a request is retried for at most %s, not %s, or a write could be applied twice",
			options.StallTimeout, longest, options.RetryFor)
	}
	if options.Transport == nil {
		tlsConfig, err := cluster.TLSConfig()
		if err != nil {
			return nil, err
		}
		dial := dialer{balance.NewDials(), tlsConfig}
		options.Transport = &http.Transport{
			DialContext:         dial.plain,
			DialTLSContext:      dial.secured,
			MaxIdleConnsPerHost: idleConnections,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		}
	}
	c := &Client{cluster: cluster, options: options, repeats: options.RetryFor > 0, retrySlots: make(chan struct{}, maxConcurrentRetries)}
	c.clock = &clock{leads: map[int]lead{}}
	c.now = c.clock.now
	c.batchBytes, c.batchCeiling, c.bodyPatience = new(atomic.Int64), new(atomic.Int64), new(atomic.Int64)
	c.aliveSinceStall = new(atomic.Bool)
	c.batchBytes.Store(maxBatchBytes)
	c.batchCeiling.Store(maxBatchBytes)
	for _, gateway := range cluster.Gateways {
		parsed, err := url.Parse(gateway)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("gateway %q is not an http or https URL", gateway)
		}
		c.gateways = append(c.gateways, strings.TrimSuffix(gateway, "/"))
	}
	if len(c.gateways) == 0 {
		return nil, errors.New("the cluster has no gateway")
	}
	c.balancer = balance.New(len(c.gateways), c.isReady)
	c.balancer.RouteByCell(c.gateways, c.askCells)
	return c, nil
}

// probe takes any answer, because it asks only whether the gateway runs and can be reached.
func (c *Client) probe(ctx context.Context, gateway int) bool {
	return c.statusOf(ctx, gateway, "/healthz") != 0
}

// isReady asks whether the gateway also reaches its cluster.
func (c *Client) isReady(ctx context.Context, gateway int) bool {
	status := c.statusOf(ctx, gateway, "/readyz")
	return status != 0 && status < http.StatusInternalServerError
}

func (c *Client) isReadySoon(ctx context.Context, gateway int) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return c.isReady(ctx, gateway)
}

// statusOf returns zero without an answer.
func (c *Client) statusOf(ctx context.Context, gateway int, path string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.gateways[gateway]+path, http.NoBody)
	if err != nil {
		return 0
	}
	response, err := c.options.Transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes) // Draining keeps the connection.
	return response.StatusCode
}

// Load returns a client with default options for the cluster.json at path.
func Load(path string) (*Client, error) {
	cluster, err := LoadCluster(path)
	if err != nil {
		return nil, err
	}
	return New(cluster, Options{})
}

// Close drops the client's idle connections.
func (c *Client) Close() {
	(&http.Client{Transport: c.options.Transport}).CloseIdleConnections()
}
