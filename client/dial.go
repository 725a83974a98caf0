package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"fernhill.example/quarry/client/balance"
)

// demand is an attempt's wait for a connection. http.Transport begins a dial for each request that finds none
// idle, and completes it even if the request has got another meanwhile.
type demand struct {
	attempt context.Context
	// open ends when the wait does.
	open atomic.Pointer[context.Context]
	end  context.CancelFunc
}

type demandKey struct{}

// withDemand returns the context for an attempt, whose trace must call begin and end.
func withDemand(ctx context.Context) (context.Context, *demand) {
	d := &demand{attempt: ctx, end: func() {}}
	return context.WithValue(ctx, demandKey{}, d), d
}

func (d *demand) begin(string) {
	open, end := context.WithCancel(d.attempt)
	d.end = end
	d.open.Store(&open)
}

// dialer opens the connections of the client's own transport.
type dialer struct {
	dials *balance.Dials
	trust *tls.Config
}

func (d dialer) plain(ctx context.Context, network, address string) (net.Conn, error) {
	done, err := d.await(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
}

func (d dialer) secured(ctx context.Context, network, address string) (net.Conn, error) {
	done, err := d.await(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	trust := d.trust.Clone()
	trust.ServerName, _, _ = net.SplitHostPort(address) // It has just been dialled.
	secured := tls.Client(conn, trust)
	ctx, cancel := context.WithTimeout(ctx, defaultStallTimeout) // The transport lets a dial outlive its request.
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // The handshake's failure says more.
		return nil, err
	}
	return secured, nil
}

// await lets probes pass, as they have no demand.
func (d dialer) await(ctx context.Context) (done func(), _ error) {
	wanted, ok := ctx.Value(demandKey{}).(*demand)
	if !ok {
		return func() {}, nil
	}
	open := *wanted.open.Load()
	if done = d.dials.Await(open); done == nil {
		return nil, context.Cause(open)
	}
	return done, nil
}
