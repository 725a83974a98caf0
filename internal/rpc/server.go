package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"google.golang.org/grpc"

	"fernhill.example/quarry/internal/flow"
	"fernhill.example/quarry/internal/task"
)

// maxBulkCalls bounds the bulk calls that a server holds in memory. Others wait
// behind flow control.
const maxBulkCalls = 256

type server struct {
	mux       Mux
	buffers   BufferPool
	workers   workers
	bulkCalls *flow.Limit
}

// Serve answers the peers that config accepts until ctx ends, which is no
// error, or the listener fails. It closes the listener, ends the handlers'
// contexts, and returns once they all have.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, mux Mux) error {
	s := &server{mux: mux, bulkCalls: flow.NewSemaphore(task.System(), maxBulkCalls)}
	transport := grpc.NewServer(serverOptions(config, &s.buffers)...)
	transport.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName,
		Streams: []grpc.StreamDesc{
			{StreamName: expressStream, Handler: s.serveExpress, ClientStreams: true, ServerStreams: true},
			{StreamName: bulkStream, Handler: s.serveBulk},
		},
	}, nil)
	served := make(chan error, 1)
	go func() { served <- transport.Serve(listener) }()
	defer s.workers.stop()
	select {
	case err := <-served:
		transport.Stop()
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
		transport.Stop()
		if err := <-served; !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil // It was stopped before it had begun.
	}
}

func (s *server) serveBulk(_ any, stream grpc.ServerStream) error {
	ctx, err := authenticated(stream.Context())
	if err != nil {
		return err
	}
	turn, err := s.bulkCalls.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	var packet pooledPacket
	if err := stream.RecvMsg(&packet); err != nil {
		return err
	}
	call, _, err := cutRecord(*packet.buffer)
	if err != nil {
		return err
	}
	reply := s.answer(ctx, call)
	defer reply.recycle()
	if _, returned := reply.body.(Returner); returned {
		s.buffers.Put(packet.buffer)
	}
	if err := ctx.Err(); err != nil {
		return err // The caller should see its own deadline, not the handler's report of it.
	}
	return stream.SendMsg(reply.alone(&s.buffers))
}

// answer runs a call's handler.
func (s *server) answer(ctx context.Context, call incoming) outgoing {
	var reply outgoing
	response, err := s.handle(ctx, call)
	if err == nil {
		reply, err = newOutgoing(kindReply, "", response)
	}
	if err != nil {
		const maxErrorBytes = 16 << 10
		kind, text := kindFailure, errorText(err.Error())
		if refusal, ok := err.(*Refusal); ok { //nolint:errorlint // One that is wrapped is of a call that the handler made.
			kind, text = kindRefusal, errorText([]byte{byte(refusal.Reason)})+text
		}
		text = text[:min(len(text), maxErrorBytes)]
		reply = outgoing{kind: kind, body: text, bodyBytes: len(text)}
	}
	reply.id = call.id
	return reply
}

func (s *server) handle(ctx context.Context, record incoming) (Message, error) {
	handler := s.mux[string(record.route)]
	if handler == nil {
		return nil, fmt.Errorf("this node does not serve %q", record.route)
	}
	return handler(ctx, record.body)
}
