package raftgroup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"fernhill.example/quarry/internal/base/task"
)

// Proposal is a command for a group.
type Proposal struct {
	Group   uint32
	Command []byte
	// Done is called once, with what the machine made of the command. After ErrUnknown the command may
	// have been applied; after any other error it was not. Done must not block, nor call the host.
	Done func(result any, err error)
}

// ProposeAll starts to commit some commands. It does not block.
func (h *Host) ProposeAll(proposals []Proposal) {
	for _, p := range proposals {
		if err := h.propose(p); err != nil {
			p.Done(nil, err)
		}
	}
	h.flush()
}

func (h *Host) propose(p Proposal) (err error) {
	if len(p.Command) > MaxCommandBytes {
		return ErrTooLarge
	}
	if err := h.config.CheckCommand(p.Group, p.Command); err != nil {
		return fmt.Errorf("a command was not proposed: %w", err)
	}
	g := h.group(p.Group)
	if !g.doUnsent(func() { err = g.proposeOrHold(p) }) {
		return &NotLeaderError{}
	}
	return err
}

// proposeOrHold keeps commands, in their order, until a leader that was paused can stamp them (see leap.go).
func (g *group) proposeOrHold(p Proposal) error {
	if g.lead == nil || len(g.lead.held) == 0 && !g.awaitsWitness() {
		return g.proposeCommand(p)
	}
	if len(g.lead.held) >= maxProposals {
		return ErrOverloaded
	}
	p.Command = slices.Clone(p.Command)
	if g.lead.held = append(g.lead.held, p); len(g.lead.held) == 1 { // The next heartbeat may be some ticks away.
		round, _ := g.joinRead()
		g.drain()
		g.widenRead(round)
	}
	return nil
}

func (g *group) awaitsWitness() bool { return g.host.clocks.awaitsWitness(g.known.members.voters) }

func (g *group) releaseHeld() {
	for g.lead != nil && len(g.lead.held) > 0 && !g.awaitsWitness() {
		p := g.lead.held[0]
		g.lead.held[0], g.lead.held = Proposal{}, g.lead.held[1:]
		if err := g.proposeCommand(p); err != nil {
			p.Done(nil, err)
		}
	}
}

func (g *group) proposeCommand(p Proposal) error {
	return g.propose(p.Done, func() error {
		stamp, _ := g.host.clocks.tell(g.known.members.voters)
		return g.node.Propose(encodePayload(commandKind, uint64(stamp), p.Command))
	})
}

// Propose commits one command, and waits for what Proposal.Done would be told.
func (h *Host) Propose(ctx context.Context, group uint32, command []byte) (any, error) {
	answer := newAnswer()
	h.ProposeAll([]Proposal{{Group: group, Command: command, Done: answer.set}})
	return h.await(ctx, answer)
}

// answer is a proposal's, for a caller that waits.
type answer struct {
	done   chan struct{}
	result any
	err    error
}

func newAnswer() *answer { return &answer{done: make(chan struct{})} }

func (a *answer) set(result any, err error) {
	a.result, a.err = result, err
	close(a.done)
}

func (h *Host) await(ctx context.Context, a *answer) (any, error) {
	if !h.rt.Wait(ctx, a.done, task.Forever) {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
	return a.result, a.err
}

// propose follows the one entry that offer adds to the log. Unless it fails, finish will be called.
func (g *group) propose(finish func(result any, err error), offer func() error) error {
	if g.lead == nil {
		return g.notLeader()
	}
	if g.proposals.full() {
		return ErrOverloaded
	}
	if offer() != nil {
		if successor := g.node.BasicStatus().LeadTransferee; successor != raft.None {
			return &NotLeaderError{Leader: successor}
		}
		return ErrOverloaded
	}
	g.drain()
	g.proposals.add(g.known.lastIndex, g.known.term, g.ticks, finish)
	return nil
}

// Backlog is how long the oldest proposal has been waiting in a group that this node leads.
func (h *Host) Backlog(group uint32) (waited time.Duration) {
	if g := h.group(group); g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		waited = g.backlog()
	}
	return waited
}

func (g *group) backlog() time.Duration {
	if g.lead == nil {
		return 0
	}
	return time.Duration(g.proposals.waitedTicks(g.ticks)) * tickInterval
}
