package rpc

import (
	"context"
	"errors"
	"fmt"
)

// MaxMessageBytes bounds one request or response.
const MaxMessageBytes = 64 << 20

// ErrNotSent means that no handler has seen a request, and none will. After any
// other error the peer may or may not have acted on it.
var ErrNotSent = errors.New("peer is unreachable")

// ErrBroken means that the connection broke after the request was sent, and before the answer came.
var ErrBroken = errors.New("connection broke")

// RemoteError is an error that the peer's handler returned.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Message is a protobuf message with generated marshalling. A decoded message
// shares memory with the buffer that it came in, and that buffer is not reused
// unless a PooledResponse or a RequestReleaser says so: clone what is kept for long.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// Recycler is a response that wants to know when it has been encoded, so that
// its memory can be used again. It may never be told.
type Recycler interface{ Recycle() }

// PooledResponse is a response that can give back the buffer that it came in, so that
// a stream of large ones makes no garbage. It may be given none, and need not
// give it back.
type PooledResponse interface{ SetRelease(release func()) }

// RequestReleaser is a response by which a handler says that it has kept nothing of
// its request, whose buffer may then be used again.
type RequestReleaser interface{ ReleasesRequest() }

// TrafficClass says how a call travels.
type TrafficClass int

const (
	// Small calls to one peer share a connection, and leave in batches. A
	// handler's context ends with the connection, not when its caller gives up.
	Small TrafficClass = iota
	// Bulk calls use other connections, so that megabytes delay no small call.
	// A handler's context ends with the connection, or when its caller's does.
	Bulk
)

// Route names a handler, and the way to it.
type Route struct {
	Name  string
	Class TrafficClass
}

// Network reaches other nodes. A target is a Target as a string: only the node that it
// names is sent anything. A Network is done with a request when the method that took it returns.
type Network interface {
	// Call waits for the peer's response, or for ctx to end.
	Call(ctx context.Context, target string, route Route, request, response Message) error
	// Send queues a message that has no response, and never blocks. Messages
	// may be lost; those that arrive are usually in order. It always goes Small.
	Send(target string, route Route, message Message) error
}

// Handler serves one route. The handler of a sent message returns nil, and
// must not block: the peer's later messages wait for it. CallerOf(ctx) is the peer.
//
// The context ends when the peer's connection does: at once if its process is killed, and within
// 15 seconds if it falls silent. A Small handler's context ends for no other reason, and
// may be kept to learn of that. The peer may well be alive, and about to connect again.
type Handler func(ctx context.Context, request []byte) (Message, error)

// Mux holds a node's handlers by route name. It is filled before serving starts.
type Mux map[string]Handler

// Handle registers a typed handler for calls.
func Handle[R any, Request interface {
	*R
	Message
}, Response Message](mux Mux, route Route, serve func(context.Context, Request) (Response, error)) {
	mux[route.Name] = func(ctx context.Context, buffer []byte) (Message, error) {
		request := Request(new(R))
		if err := request.UnmarshalVTUnsafe(buffer); err != nil {
			return nil, fmt.Errorf("decode %s: %w", route.Name, err)
		}
		return serve(ctx, request)
	}
}

// Marshal encodes a message into a new buffer.
func Marshal(message Message) []byte {
	buffer := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 marshalling has no way to fail.
	}
	return buffer
}
