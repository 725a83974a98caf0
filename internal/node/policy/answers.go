package policy

import (
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/store"
)

// An answer is held to its schema as a request is, and to a size, before it is decoded. Only the calls
// that meta nodes alone serve are exempt, as those can harm everything anyway.
const (
	maxAnswerBytes = store.MaxReadBytes + 1<<10
	// maxAnswerElements bounds the elements of all lists together. Two bytes can take a hundred once they are decoded.
	maxAnswerElements = 2 * store.MaxCopies
)

// answerSchemas holds a *protocol.Schema by the descriptor of its message.
var answerSchemas sync.Map

// checkedAnswer is a response that decodes only what has passed the check.
type checkedAnswer struct {
	rpc.Message
	schema *protocol.Schema
}

func checked(route rpc.Route, response rpc.Message) rpc.Message {
	message, described := response.(proto.Message)
	if !described || strings.HasPrefix(route.Name, "meta.") || strings.HasPrefix(route.Name, "raft.") {
		return response
	}
	descriptor := message.ProtoReflect().Descriptor()
	schema, known := answerSchemas.Load(descriptor)
	if !known {
		schema, _ = answerSchemas.LoadOrStore(descriptor, protocol.SchemaOf(message))
	}
	return &checkedAnswer{response, schema.(*protocol.Schema)}
}

func (a *checkedAnswer) UnmarshalVTUnsafe(encoded []byte) error {
	if err := a.schema.Check(encoded); err != nil {
		return fmt.Errorf("the answer is refused: %w", err)
	}
	if len(encoded) > maxAnswerBytes || len(encoded) > maxAnswerElements && a.schema.Elements(encoded) > maxAnswerElements {
		return fmt.Errorf("the answer is refused: its %d bytes hold more than any node sends", len(encoded))
	}
	return a.Message.UnmarshalVTUnsafe(encoded)
}

// Unwrap returns the caller's own response.
func (a *checkedAnswer) Unwrap() rpc.Message { return a.Message }

// SetRelease implements rpc.PooledResponse.
func (a *checkedAnswer) SetRelease(release func()) {
	if pooled, ok := a.Message.(rpc.PooledResponse); ok {
		pooled.SetRelease(release)
	}
}
