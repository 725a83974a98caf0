package raftgroup

import (
	"slices"
	"sync"
	"time"
)

// A machine that was paused cannot know so by itself, and would stamp a command with a time from before its request. So a
// dated command needs a quorum's answer to a question that was asked after the request came (see suspension.go).
//
// A gateway says when a batch leaves for the stores, and the host asks then, so that the answers are in before the commands.
// A pause after them is like one after the stamp. The question is an envelope without messages. A host on a cadence asks at most
// twice in each interval, so that its questions do not grow with the number of gateways.

// timeChecks numbers those questions.
type timeChecks struct {
	mu      sync.Mutex
	asked   uint64
	askedAt time.Duration
	// While the next question is forming, peers gathers those to whom it will go.
	forming bool
	peers   []uint64
	// answered is the latest that each peer has answered.
	answered map[uint64]uint64
}

// CheckTime asks a quorum of those of some groups that this node leads, and returns a number for Proposal.Checked. It does not block.
func (h *Host) CheckTime(groups []uint32) uint64 {
	peers := make([]uint64, 0, 8)
	for _, id := range groups {
		g := h.group(id)
		g.look(func() {
			if g.lead != nil {
				peers = g.lead.addQuorum(peers)
			}
		})
	}
	c := &h.timeChecks
	c.mu.Lock()
	number, first := c.asked+1, !c.forming
	wait := c.askedAt + h.cadence.current()/2 - h.rt.Elapsed()
	c.forming, c.peers = true, append(c.peers, peers...)
	c.mu.Unlock()
	if first && wait > 0 {
		h.rt.AfterFunc(wait, h.askTime)
	} else if first {
		h.askTime()
	}
	return number
}

func (h *Host) askTime() {
	c := &h.timeChecks
	c.mu.Lock()
	c.asked++
	number, peers := c.asked, c.peers
	c.askedAt, c.forming, c.peers = h.rt.Elapsed(), false, nil
	c.mu.Unlock()
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		h.outbox.sendEnvelope(peer, &Envelope{TimeCheck: number})
	}
}

// addQuorum adds voters to some peers until they are a majority with the leader, the quickest first.
func (l *leadership) addQuorum(peers []uint64) []uint64 {
	voters := l.known.members.voters
	for _, candidates := range [...][]uint64{l.reads.quickest, voters} {
		for _, node := range candidates {
			if isMajority(voters, func(node uint64) bool { return node == l.self || slices.Contains(peers, node) }) {
				return peers
			}
			if node != l.self && !slices.Contains(peers, node) {
				peers = append(peers, node)
			}
		}
	}
	return peers
}

func isMajority(voters []uint64, counts func(node uint64) bool) bool {
	count := 0
	for _, node := range voters {
		if counts(node) {
			count++
		}
	}
	return 2*count > len(voters)
}

// hearTimeCheck comes after the clocks have heard the envelope.
func (h *Host) hearTimeCheck(e *Envelope) {
	if e.TimeCheck != 0 {
		h.outbox.sendEnvelope(e.From, &Envelope{AnsweredTimeCheck: e.TimeCheck})
	}
	if c := &h.timeChecks; e.AnsweredTimeCheck != 0 && e.EchoBoot == h.clocks.boot {
		c.mu.Lock()
		defer c.mu.Unlock()
		if e.AnsweredTimeCheck <= c.asked && len(c.answered) < maxPeers {
			c.answered[e.From] = max(c.answered[e.From], e.AnsweredTimeCheck)
		}
	}
}

// needsTimeCheck reports whether a command must wait for a question of its own.
func (g *group) needsTimeCheck(p Proposal) bool {
	if !p.Dated {
		return false
	}
	c := &g.host.timeChecks
	c.mu.Lock()
	defer c.mu.Unlock()
	return !isMajority(g.known.members.voters, func(node uint64) bool { return node == g.self || p.Checked != 0 && c.answered[node] >= p.Checked })
}
