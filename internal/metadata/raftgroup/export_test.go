package raftgroup

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/kv"
)

// A node changes members only through Reconcile. Tests also take single steps.

// ErrBadChange refuses a change that the group's members do not allow.
var ErrBadChange = errors.New("the change does not fit the group's members")

// ChangeMembers commits one change, with the errors of Propose. One that has
// already been made succeeds. While an earlier change is under way the answer
// is ErrOverloaded.
func (h *Host) ChangeMembers(ctx context.Context, group uint32, change Change) error {
	var p *answer
	var err error = &NotLeaderError{}
	g := h.group(group)
	if g.do(func() { p, err = g.proposeAnyChange(change) }); p == nil {
		return err
	}
	_, err = h.await(ctx, p)
	return err
}

func (g *group) proposeAnyChange(change Change) (*answer, error) {
	_, possible := g.known.members.with(change)
	switch {
	case g.lead == nil:
		return nil, g.notLeader()
	case !g.established() || g.lead.changeIndex > g.applied.Index:
		return nil, ErrOverloaded
	case g.known.members.reflects(change):
		return nil, nil
	case !possible:
		return nil, ErrBadChange
	}
	return g.proposeChange(change)
}

// WasDropped stands in for a roster that says that the node has left.
func WasDropped(store kv.Reader, group uint32) bool { return readState(store, group).Dropped }

// TakeSendingTurns keeps the host's snapshots waiting, as those of other groups would.
func (h *Host) TakeSendingTurns() (release func()) {
	turns, _ := h.sendings.Acquire(context.Background(), flow.NoKey, maxSendings)
	return func() { turns.Release() }
}

// LogToKeep tells whether a group has a snapshot to send, and how many times the usual log it would keep.
func (h *Host) LogToKeep(group uint32) (hasSnapshot bool, times int64) {
	g := h.group(group)
	g.do(func() {
		retain := g.retainBytes(g.host.config.RetainBytes, &spareLog{forAbsent: h.spareLog().forAbsent})
		hasSnapshot, times = len(g.sendingTo) > 0, retain/h.config.RetainBytes
	})
	return hasSnapshot, times
}

// LogBytes is the memory of all groups' logs.
func (h *Host) LogBytes() (bytes int64) {
	for _, g := range h.allGroups() {
		g.look(func() {
			for _, entry := range g.log.entries {
				bytes += entryOverheadBytes + int64(len(entry.data))
			}
		})
	}
	return bytes
}
