package raftgroup

import (
	"context"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"fernhill.example/quarry/internal/task"
)

// maxProposals bounds the proposers that wait on one group.
const maxProposals = 8192

// proposal is an entry that somebody waits for.
type proposal struct {
	index, term uint64
	sinceTick   int
	deadline    int // in ticks; set once the term is over
	done        chan struct{}
	result      any
	err         error
}

func (p *proposal) finish(result any, err error) {
	p.result, p.err = result, err
	close(p.done)
}

// Propose commits a command, and returns what the machine made of it. After
// ErrUnknown the command may have been applied; after any other error it was not.
func (h *Host) Propose(ctx context.Context, group uint32, command []byte) (any, error) {
	if len(command) > MaxCommandBytes {
		return nil, ErrTooLarge
	}
	if err := h.config.CheckCommand(group, command); err != nil {
		return nil, fmt.Errorf("a command was not proposed: %w", err)
	}
	var p *proposal
	var err error
	g := h.group(group)
	if !g.do(func() {
		p, err = g.propose(func() error {
			stamp, _ := h.clocks.tell(g.known.members.voters)
			return g.node.Propose(encodePayload(commandKind, uint64(stamp), command))
		})
	}) {
		return nil, &NotLeaderError{}
	}
	if err != nil {
		return nil, err
	}
	return h.await(ctx, p)
}

func (h *Host) await(ctx context.Context, p *proposal) (any, error) {
	if !h.rt.Wait(ctx, p.done, task.Forever) {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
	return p.result, p.err
}

// propose follows the one entry that offer adds to the log.
func (g *group) propose(offer func() error) (*proposal, error) {
	if g.lead == nil {
		return nil, g.notLeader()
	}
	if len(g.proposals) >= maxProposals {
		return nil, ErrOverloaded
	}
	if offer() != nil {
		if successor := g.node.BasicStatus().LeadTransferee; successor != raft.None {
			return nil, &NotLeaderError{Leader: successor}
		}
		return nil, ErrOverloaded
	}
	g.drain()
	p := &proposal{index: g.known.lastIndex, term: g.known.term, sinceTick: g.ticks, deadline: math.MaxInt, done: make(chan struct{})}
	g.abandonProposals(p.index)
	g.proposals = append(g.proposals, p)
	return p, nil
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
