package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// maxHandshakes bounds the connections whose peers have not yet shown a certificate.
	maxHandshakes = 1024
	// maxBulkCalls bounds the bulk calls that a server works on. Others wait for their turn.
	maxBulkCalls = 256
	// longBytes is from where a request or an answer counts against the server's memory. The bounds of its connection do for shorter ones.
	longBytes = 64 << 10
)

type server struct {
	config     *tls.Config
	mux        Mux
	buffers    BufferPool
	workers    *task.Workers[call]
	handshakes *flow.ConnLimit
	bulkCalls  *flow.Limit
	accounts   accounts
	// memory is shared by the peers, however many they are.
	memory *flow.Limit
}

// Serve answers the peers that config accepts until ctx ends, which is no
// error, or the TCP listener fails. It closes the listener, ends the handlers'
// contexts, and returns once they all have.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, mux Mux) error {
	return ServeRestricting(ctx, listener, config, mux, NoMemoryBound, func(Identity) bool { return false })
}

// NoMemoryBound is more than any server has.
const NoMemoryBound = 1 << 50

// ServeRestricting is Serve that lets some peers take only a little memory, and none of the others' turns.
// It asks about each peer when that connects, and again and again afterwards.
// The long requests and answers of all peers together take at most memoryBytes, and further ones fail.
func ServeRestricting(ctx context.Context, listener net.Listener, config *tls.Config, mux Mux, memoryBytes int64, restricts func(Identity) bool) error {
	s := &server{config: config, mux: mux, handshakes: flow.NewConnLimit(maxHandshakes), bulkCalls: flow.NewSemaphore(task.System(), maxBulkCalls)}
	s.memory = flow.NewLimit(task.System(), flow.Config{Capacity: memoryBytes})
	s.accounts.restricts, s.accounts.of = restricts, map[Identity]*account{}
	s.workers = task.NewWorkers(call.serve)
	defer s.workers.Stop()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { s.accounts.review(ctx) })
	running.Go(func() {
		<-ctx.Done()
		_ = listener.Close() // It fails only if closed already.
	})
	for {
		plain, err := listener.Accept()
		switch {
		case err == nil:
			running.Go(func() { s.serve(ctx, plain) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
		default: // A shortage of file descriptors or of memory will pass.
			task.Sleep(ctx, task.System(), 50*time.Millisecond)
		}
	}
}

// serve is the reading goroutine of one connection.
func (s *server) serve(ctx context.Context, plain net.Conn) {
	slot := s.handshakes.Enter(flow.AddressKey(plain.RemoteAddr().String()), 1, plain)
	connection, who, class, err := accept(ctx, plain, s.config, &s.buffers)
	slot.Leave()
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(WithCaller(ctx, who))
	defer cancel()
	account := s.accounts.enter(who.Identity, connection)
	defer s.accounts.leave(account, connection)
	c := newCaller(ctx, s, class, account, cancel)
	connection.restricted = account.restricted
	_ = connection.run(ctx, c.outbox, c.take) // Connections end all the time, and the caller reports it.
}

func (s *server) handler(route []byte) Handler {
	if handler := s.mux[string(route)]; handler != nil {
		return handler
	}
	err := fmt.Errorf("this node does not serve %q", route)
	return func(context.Context, []byte) (Message, error) { return nil, err }
}
