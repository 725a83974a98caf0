package raftgroup

import (
	"context"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"fernhill.example/quarry/internal/base/task"
)

// maxProposals bounds the proposers that wait on one group.
const maxProposals = 8192

// proposal is an entry that somebody waits for.
type proposal struct {
	index, term uint64
	sinceTick   int
	deadline    int // in ticks; set once the term is over
	finish      func(result any, err error)
}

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
	if !g.doUnsent(func() {
		err = g.propose(p.Done, func() error {
			stamp, _ := h.clocks.tell(g.known.members.voters)
			return g.node.Propose(encodePayload(commandKind, uint64(stamp), p.Command))
		})
	}) {
		return &NotLeaderError{}
	}
	return err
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
	if len(g.proposals) >= maxProposals {
		return ErrOverloaded
	}
	if offer() != nil {
		if successor := g.node.BasicStatus().LeadTransferee; successor != raft.None {
			return &NotLeaderError{Leader: successor}
		}
		return ErrOverloaded
	}
	g.drain()
	p := &proposal{index: g.known.lastIndex, term: g.known.term, sinceTick: g.ticks, deadline: math.MaxInt, finish: finish}
	g.abandonProposals(p.index)
	g.proposals = append(g.proposals, p)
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
	if g.lead == nil || len(g.proposals) == 0 {
		return 0
	}
	return time.Duration(g.ticks-g.proposals[0].sinceTick) * tickInterval
}

// answerProposals ends the proposals at or before an applied entry.
func (g *group) answerProposals(applied outcome) {
	for len(g.proposals) > 0 && g.proposals[0].index <= applied.index {
		switch p := g.takeProposal(); {
		case p.index < applied.index:
			p.finish(nil, ErrUnknown)
		case p.term == applied.term:
			p.finish(applied.result, nil)
		default: // Another leader's entry took its place.
			p.finish(nil, g.notLeader())
		}
	}
}

func (g *group) expireProposals() {
	for len(g.proposals) > 0 && g.proposals[0].deadline <= g.ticks {
		g.takeProposal().finish(nil, ErrUnknown)
	}
}

func (g *group) takeProposal() *proposal {
	p := g.proposals[0]
	g.proposals[0], g.proposals = nil, g.proposals[1:]
	return p
}

// abandonProposals gives up on those from an index on.
func (g *group) abandonProposals(from uint64) {
	for last := len(g.proposals) - 1; last >= 0 && g.proposals[last].index >= from; last-- {
		g.proposals[last].finish(nil, ErrUnknown)
		g.proposals = g.proposals[:last]
	}
}
