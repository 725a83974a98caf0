package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/url"
	"sync"
	"testing"
	"time"
)

// blob is a message that is its own encoding.
type blob []byte

func (b *blob) SizeVT() int                                       { return len(*b) }
func (b *blob) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *b), nil }

func (b *blob) UnmarshalVTUnsafe(buffer []byte) error {
	*b = buffer
	return nil
}

func echo(_ context.Context, request []byte) (Message, error) { return new(blob(request)), nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var theNode = Identity{ID: 4, Name: "store-1", Role: "store", RevivedAt: 2}

// newCluster returns the mutual TLS of a cluster whose nodes share one certificate.
func newCluster() *tls.Config {
	key := ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	template := &x509.Certificate{DNSNames: []string{"node"}, URIs: []*url.URL{theNode.URI()}, NotAfter: time.Now().Add(time.Hour)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	trusted := x509.NewCertPool()
	trusted.AddCert(must(x509.ParseCertificate(certificate)))
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: "node", ClientAuth: tls.RequireAndVerifyClientCert,
		RootCAs: trusted, ClientCAs: trusted,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}
}

// pair is a server and a client of one cluster.
type pair struct {
	testing.TB
	config  *tls.Config
	mux     Mux
	address string
	client  *Client
	stop    func()
}

func newPair(t testing.TB, mux Mux) *pair {
	mux["echo"] = echo
	p := &pair{TB: t, config: newCluster(), mux: mux, address: "127.0.0.1:0"}
	p.client = NewClient(p.config)
	t.Cleanup(p.client.Close)
	p.start()
	return p
}

func listen(address string) net.Listener {
	return must(new(net.ListenConfig).Listen(context.Background(), "tcp", address))
}

func (p *pair) start() {
	listener := listen(p.address)
	p.address = listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- Serve(ctx, listener, p.config, p.mux) }()
	p.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			p.Error(err)
		}
	})
	p.Cleanup(p.stop)
}

func (p *pair) target() string {
	return Target{Role: theNode.Role, Name: theNode.Name, RevivedAt: theNode.RevivedAt, Address: p.address}.String()
}

func (p *pair) call(ctx context.Context, name string, class TrafficClass, request blob) (blob, error) {
	var response blob
	err := p.client.Call(ctx, p.target(), Route{Name: name, Class: class}, &request, &response)
	return response, err
}

// callLater makes a call in the background.
func (p *pair) callLater(ctx context.Context, name string, class TrafficClass) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := p.call(ctx, name, class, nil)
		result <- err
	}()
	return result
}

// hang returns a handler that reports each call and holds it until its context ends.
func hang() (Handler, <-chan context.Context) {
	entered := make(chan context.Context, 2*maxSmallCalls)
	return func(ctx context.Context, _ []byte) (Message, error) {
		entered <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	}, entered
}

func eachClass(t *testing.T, test func(*testing.T, TrafficClass)) {
	for name, class := range map[string]TrafficClass{"small": Small, "bulk": Bulk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, class)
		})
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for deadline := time.Now().Add(time.Minute); !holds(); <-ticker.C {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
