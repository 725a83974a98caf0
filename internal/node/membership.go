package node

import (
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/repair"
	"fernhill.example/quarry/internal/task"
)

// ErrRemoved ends a node that has learned that it is no longer a member.
var ErrRemoved = errors.New("this node was removed from its cluster: its data and its identity can be deleted")

// join gives the node the roster that it last kept, and the jobs that keep it a member.
func (n *Node) join() {
	memory := meta.Memory{Client: n.Meta, Dir: n.Memory, Logger: n.Logger}
	if err := memory.Recall(); err != nil {
		n.Logger.Warn("the kept roster cannot be read, so the node asks its peers", "cause", err)
	}
	recalled := n.Meta.Roster()
	n.Meta.ShareRoster(n.Mux)
	n.always(func(ctx context.Context) { memory.Keep(ctx, recalled) })
	n.always(func(ctx context.Context) { n.Meta.Discover(ctx, n.Config.Contacts) })
	n.jobs = append(n.jobs, n.awaitRemoval)
}

func (n *Node) awaitRemoval(ctx context.Context) error {
	for !n.Meta.Roster().WasRemoved(n.Config.Name) {
		if !task.Sleep(ctx, n.Runtime, time.Second) {
			return nil
		}
	}
	return ErrRemoved
}

// Operator carries out changes of members through this node.
func (n *Node) Operator() members.Operator {
	return members.Operator{Inspector: inspect.Inspector{Taker: n.census()}}
}

func remainders(health repair.Health) (all []*inspect.Remainder) {
	for _, r := range health.Remainders {
		all = append(all, &inspect.Remainder{Store: r.Store, DrainedAt: r.DrainedAt, Copies: r.Copies})
	}
	return all
}
