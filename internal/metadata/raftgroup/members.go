package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxMembers bounds a group's voters and learners together.
const maxMembers = 64

// ChangeKind is one step in a replica's life.
type ChangeKind int

// The kinds of Change.
const (
	AddLearner ChangeKind = iota + 1
	Promote
	Remove
)

// Change adds, promotes or removes one member.
type Change struct {
	Kind ChangeKind
	Node uint64
}

func (c Change) confChange() *raftpb.ConfChange {
	kind := raftpb.ConfChangeAddLearnerNode
	switch c.Kind {
	case Promote:
		kind = raftpb.ConfChangeAddNode
	case Remove:
		kind = raftpb.ConfChangeRemoveNode
	case AddLearner:
	}
	return &raftpb.ConfChange{Type: &kind, NodeId: &c.Node}
}

func decodeChange(data []byte) (Change, bool) {
	var decoded raftpb.ConfChange
	if proto.Unmarshal(data, &decoded) != nil || len(decoded.ProtoReflect().GetUnknown()) > 0 || len(decoded.Context) > 0 {
		return Change{}, false
	}
	for kind := AddLearner; kind <= Remove; kind++ {
		if change := (Change{Kind: kind, Node: decoded.GetNodeId()}); change.confChange().GetType() == decoded.GetType() {
			return change, true
		}
	}
	return Change{}, false
}

// members holds two sorted lists, which are replaced and never changed.
type members struct{ voters, learners []uint64 }

func membersOf(state *State) members { return members{state.Voters, state.Learners} }

func (m members) all() []uint64 { return slices.Concat(m.voters, m.learners) }

func (m members) has(node uint64) bool {
	return slices.Contains(m.voters, node) || slices.Contains(m.learners, node)
}

func (m members) confState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: slices.Clone(m.voters), Learners: slices.Clone(m.learners), AutoLeave: new(false)}
}

func (m members) valid() bool {
	all := m.all()
	count := len(all)
	slices.Sort(all)
	return len(m.voters) > 0 && count <= maxMembers && len(slices.Compact(all)) == count &&
		!slices.ContainsFunc(all[:count], func(node uint64) bool { return !isNodeID(node) })
}

// reflects reports whether the change has nothing left to do.
func (m members) reflects(c Change) bool {
	return c.Kind == AddLearner && m.has(c.Node) ||
		c.Kind == Promote && slices.Contains(m.voters, c.Node) ||
		c.Kind == Remove && !m.has(c.Node)
}

// with returns the members after a change, if it is possible and changes them.
func (m members) with(c Change) (members, bool) {
	without := func(nodes []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return node == c.Node })
	}
	including := func(nodes []uint64) []uint64 { return slices.Sorted(slices.Values(append(without(nodes), c.Node))) }
	var next members
	switch {
	case m.reflects(c):
	case c.Kind == AddLearner:
		next = members{m.voters, including(m.learners)}
	case c.Kind == Promote && m.has(c.Node):
		next = members{including(m.voters), without(m.learners)}
	case c.Kind == Remove:
		next = members{without(m.voters), without(m.learners)}
	}
	return next, next.valid()
}
