package raftgroup

import "context"

// A node changes members only through Steer. Tests also take single steps.

// ChangeMembers commits one change, with the errors of Propose. One that has
// already been made succeeds. While an earlier change is under way the answer
// is ErrOverloaded.
func (h *Host) ChangeMembers(ctx context.Context, group uint32, change Change) error {
	var p *proposal
	var err error = &NotLeaderError{}
	g := h.group(group)
	if g.do(func() { p, err = g.proposeChange(change) }); p == nil {
		return err
	}
	_, err = h.await(ctx, p)
	return err
}
