package client

import (
	"context"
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

// pacedDial lets probes pass, as they have no demand.
func pacedDial(dials *balance.Dials) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if d, ok := ctx.Value(demandKey{}).(*demand); ok {
			if open := *d.open.Load(); !dials.Await(open) {
				return nil, context.Cause(open)
			}
		}
		return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	}
}
