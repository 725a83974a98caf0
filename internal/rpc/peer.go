package rpc

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// bulkConnections lets one peer's bulk traffic use that many cores for TLS.
const bulkConnections = 4

var errDown = fmt.Errorf("%w: the last attempt to connect failed", ErrNotSent)

// peer holds the connections to one target. Each is dialled when first needed.
type peer struct {
	address string
	options []grpc.DialOption
	buffers *BufferPool

	// users counts the calls in progress. Each sets used, which the client
	// clears as it looks for idle peers.
	users atomic.Int64
	used  atomic.Bool

	session atomic.Pointer[session]

	mu      sync.Mutex
	closed  bool
	express link
	bulk    [bulkConnections]link
}

type link struct {
	connection *grpc.ClientConn
	calls      int
}

// connect prepares a link's connection. The caller holds the mutex.
func (p *peer) connect(l *link) (err error) {
	if p.closed {
		return errClientClosed
	}
	if l.connection == nil {
		if l.connection, err = grpc.NewClient("passthrough:///"+p.address, p.options...); err != nil {
			return notSent(err)
		}
	}
	return nil
}

// expressSession returns the current session, or starts one.
func (p *peer) expressSession() (*session, error) {
	if current := p.session.Load(); current != nil {
		return current, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if current := p.session.Load(); current != nil {
		return current, nil
	}
	if err := p.connect(&p.express); err != nil {
		return nil, err
	}
	if p.express.connection.GetState() == connectivity.TransientFailure {
		return nil, errDown // gRPC keeps dialling meanwhile.
	}
	started := newSession(p.buffers)
	p.session.Store(started)
	go started.run(p.express.connection, func() { p.session.Store(nil) })
	return started, nil
}

func (p *peer) callBulk(ctx context.Context, record outgoing, response Message) error {
	l, err := p.borrowBulkLink()
	if err != nil {
		return err
	}
	defer p.returnBulkLink(l)
	stream, err := l.connection.NewStream(announcing(ctx), &grpc.StreamDesc{}, "/"+serviceName+"/"+bulkStream)
	if err != nil {
		return notSent(cmp.Or(ctx.Err(), err))
	}
	var packet pooledPacket
	if err = stream.SendMsg(record.alone(p.buffers)); err == nil {
		err = stream.RecvMsg(&packet)
	}
	if err != nil {
		return bulkError(ctx, err)
	}
	reply, _, err := cutRecord(*packet.buffer)
	if err != nil {
		return err
	}
	if borrower, ok := response.(Borrower); ok {
		borrower.Borrow(func() { p.buffers.Put(packet.buffer) })
	}
	return reply.outcome(response)
}

// bulkError prefers the caller's own reason. The peer has the same deadline,
// and may notice it a moment before ctx does.
func bulkError(ctx context.Context, err error) error {
	if deadline, ok := ctx.Deadline(); ok && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("connection broke during the call: %w", err))
}

// borrowBulkLink picks the first of the least busy, so that light traffic needs
// only one connection.
func (p *peer) borrowBulkLink() (*link, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	best := &p.bulk[0]
	for i := range p.bulk {
		if p.bulk[i].calls < best.calls {
			best = &p.bulk[i]
		}
	}
	if err := p.connect(best); err != nil {
		return nil, err
	}
	best.calls++
	return best, nil
}

func (p *peer) returnBulkLink(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.calls--
}

func (p *peer) close() {
	p.mu.Lock()
	p.closed = true
	links := append([]link{p.express}, p.bulk[:]...)
	p.mu.Unlock()
	for _, l := range links {
		if l.connection != nil {
			_ = l.connection.Close() // It fails only if closed already.
		}
	}
}
