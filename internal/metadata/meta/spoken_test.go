package meta_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// lateNetwork has no route at first, and then leads to nodes that answer each call in one way.
type lateNetwork struct {
	rpc.Network
	calls  atomic.Int64
	answer error
}

func (n *lateNetwork) Call(context.Context, string, rpc.Route, rpc.Message, rpc.Message) error {
	if n.calls.Add(1) <= 4 {
		return &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
	}
	return n.answer
}

func TestSilenceDoesNotPassForAStoppedCluster(t *testing.T) {
	known := &roster.Roster{Nodes: []*roster.Node{
		{Name: "meta-1", Role: "meta", Address: "one:1", Incarnation: 1}, {Name: "store-1", Role: "store", Address: "two:1", Incarnation: 1},
	}}
	refusal := &rpc.Refusal{Reason: rpc.Incompatible}
	for answer, want := range map[error]error{refusal: refusal, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}: nil} {
		synctest.Test(t, func(t *testing.T) {
			if got := meta.AskIfSpoken(t.Context(), task.System(), &lateNetwork{answer: answer}, known, "one:1", nil); !errors.Is(got, want) {
				t.Errorf("beside %v it returns %v", answer, got)
			}
		})
	}
}
