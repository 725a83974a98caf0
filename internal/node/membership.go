package node

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/task"
)

// ErrRemoved ends a node that has learned that it is no longer a member.
var ErrRemoved = errors.New("this node was removed from its cluster: its data and its identity can be deleted")

// join gives the node the roster that it last kept, and the job that keeps it a member.
func (n *Node) join() {
	memory, seeker := &meta.Memory{Client: n.Meta, Dir: n.Memory}, &meta.Seeker{Client: n.Meta, Contacts: n.Config.Contacts}
	if err := memory.Recall(); err != nil {
		n.Logger.Warn("the kept roster cannot be read, so the node asks its peers", "cause", err)
	}
	n.Meta.ShareRoster(n.Mux)
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		for !n.Meta.Roster().WasRemoved(n.Config.Name) {
			if !task.Sleep(ctx, n.Runtime, time.Second) {
				return nil
			}
			seeker.Seek(ctx)
			if err := memory.Keep(); err != nil {
				n.Logger.Warn("the roster could not be kept with the node's identity", "cause", err)
			}
		}
		return ErrRemoved
	})
}

// Operator carries out changes of members through this node.
func (n *Node) Operator() members.Operator {
	return members.Operator{Inspector: inspect.Inspector{Taker: n.census(), Harmless: &inspect.Harmless{}}}
}
