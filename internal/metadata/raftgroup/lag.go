package raftgroup

import (
	"context"
	"math"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// A follower acknowledges an entry long before it applies it. If it fell behind with that, it would still count
// in quorums, and nobody would notice until it had to lead. So it measures its lag, and tells its leader.
const (
	// From promoteTicks on, a follower no longer waits for its turn among the others, and gets a worker as a leader does.
	promoteTicks = int(followerApplyDelay/tickInterval) + 1
	// From laggingTicks on, it is not handed the lead, and work that can wait does.
	laggingTicks = 2 * promoteTicks
	// From behindTicks on, it does not count as caught up.
	behindTicks = 3 * electionTicks
	// So many unapplied entries count as a tick of lag, however young they are.
	entriesInATick = 128

	// longestFollowerWait keeps one starved follower from stopping such work for good.
	longestFollowerWait = time.Second
)

// commitMark is a commit index that the replica has not applied yet, and the first tick that found it committed.
type commitMark struct {
	index uint64
	tick  int
}

// lagTicks is the age of the oldest committed entry that has not been applied, or more if there are very many.
func (g *group) lagTicks() int {
	if g.applied.Index >= g.known.commit {
		return 0
	}
	lag := int(min(g.known.commit-g.applied.Index, math.MaxInt32) / entriesInATick)
	for _, mark := range g.commitMarks {
		if mark.index > g.applied.Index {
			return max(lag, g.ticks-mark.tick)
		}
	}
	return lag
}

func (g *group) tickLag() {
	g.commitMarks = slices.DeleteFunc(g.commitMarks, func(mark commitMark) bool { return mark.index <= g.applied.Index })
	switch count := len(g.commitMarks); {
	case g.applied.Index >= g.known.commit:
		return
	case count < 2*behindTicks:
		g.commitMarks = append(g.commitMarks, commitMark{g.known.commit, g.ticks})
	default:
		g.commitMarks[count-1].index = g.known.commit
	}
	if g.lagTicks() >= promoteTicks {
		g.applier.promote()
	}
}

// tellLag goes into the answers to a leader.
func (g *group) tellLag(m *Message) {
	lag := g.lagTicks()
	if lag >= laggingTicks {
		m.LagTicks = uint32(lag)
	}
	m.Slow = m.Slow || lag >= laggingTicks
}

// promote has the jobs in the queue done by a worker. The caller flushes the host afterwards.
func (a *applier) promote() {
	p := a.group.host.appliers
	p.mu.Lock()
	defer p.mu.Unlock()
	a.awaited = len(a.queue) > 0
	p.place(a)
}

// applying returns those of some members that are not far behind with applying.
func (l *leadership) applying(nodes []uint64) []uint64 {
	return slices.DeleteFunc(nodes, func(node uint64) bool { return l.followers[node].lagTicks >= behindTicks })
}

// AwaitFollowers returns once no voter that answers lags in applying the log of a group that this node leads, or after a second.
func (h *Host) AwaitFollowers(ctx context.Context, group uint32) {
	g := h.group(group)
	lags := func() (lags bool) {
		g.look(func() {
			lags = g.lead != nil && slices.ContainsFunc(g.known.members.voters, func(node uint64) bool {
				_, answering := g.lead.answering(node)
				return answering && g.lead.followers[node].lagTicks >= laggingTicks
			})
		})
		return lags
	}
	for began := h.rt.Elapsed(); lags() && h.rt.Elapsed()-began < longestFollowerWait && task.Sleep(ctx, h.rt, tickInterval); {
		continue
	}
}
