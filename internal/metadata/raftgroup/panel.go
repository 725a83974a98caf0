package raftgroup

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// A group's panel (see package witness) is part of its history, and changes by entries of its log.

// consentLife lets a panel's consent serve for both the pre-vote and the vote.
const consentLife = time.Second

// consent is the state of a candidate's question to its panel.
type consent struct {
	asking bool
	until  time.Duration
}

// Panel returns the one that this node's replica has applied, or nil.
func (h *Host) Panel(group uint32) (panel *timeline.Panel) {
	g := h.group(group)
	g.do(func() { panel = g.history.GetPanel() })
	return panel
}

// Quorum returns the stores without which this node's replica may answer nothing.
func (h *Host) Quorum(group uint32) (quorum witness.Quorum) {
	g := h.group(group)
	g.look(func() { quorum = g.quorum() })
	return quorum
}

// quorum also covers the panels that the replica has logged and not applied. If it has gone back, the lost
// part of its history may have applied them, and the old members then know of nothing that it lacks.
func (g *group) quorum() witness.Quorum {
	quorum, l := witness.QuorumOf(g.history.GetPanel()), g.log
	for index := max(g.applied.Index, l.baseIndex) + 1; index <= l.lastIndex(); index++ {
		if panel := panelIn(l.entries[index-l.baseIndex-1].data); witness.Replaces(panel, g.history.GetPanel()) {
			quorum = quorum.And(panel)
		}
	}
	return quorum
}

// panelIn returns nil for the data of an entry that names none.
func panelIn(data []byte) *timeline.Panel {
	kind, _, encoded := decodePayload(data)
	if kind == timelineKind && len(encoded) > timelineCommandBytes {
		encoded = encoded[timelineCommandBytes:]
	} else if kind != panelKind {
		return nil
	}
	if panel := (&timeline.Panel{}); panel.UnmarshalVT(encoded) == nil {
		return panel
	}
	return nil
}

// ChangePanel commits one step of a change.
func (h *Host) ChangePanel(ctx context.Context, group uint32, next *timeline.Panel) error {
	var err error = &NotLeaderError{}
	g, answer := h.group(group), newAnswer()
	if g.do(func() { err = g.propose(answer.set, func() error { return g.proposePanel(next) }) }); err == nil {
		_, err = h.await(ctx, answer)
	}
	return err
}

func (g *group) proposePanel(panel *timeline.Panel) error {
	return g.node.Propose(encodePayload(panelKind, g.host.rt.Random()|1, rpc.Marshal(panel)))
}

// panelForTimeline returns the panel that a new timeline brings with it, or nil. Only a recovery and a group without one need it.
func (g *group) panelForTimeline() *timeline.Panel {
	switch recoveries := g.acceptedRecoveries(); {
	case recoveries > 0:
		return g.accepted.panel
	case g.history.GetPanel() == nil:
		return g.election.firstPanel
	default:
		return nil
	}
}

func (a *applier) setPanel(keys kv.Writer, panel *timeline.Panel) {
	if a.history != nil && witness.Replaces(panel, a.history.Panel) {
		a.history = a.history.CloneVT()
		a.history.Panel = panel
		keys.Set(historyKey, rpc.Marshal(a.history))
	}
}

// panelConsents reports whether a candidate with a confirmed majority may lead. If that is not known yet, it has the panel asked.
func (g *group) panelConsents() bool {
	h, c, quorum := g.host, &g.election.consent, g.quorum()
	if !h.config.ElectsWithPanel(g.id) || h.rt.Elapsed() < c.until || g.acceptedRecoveries() > 0 {
		return true
	}
	if !c.asking && len(quorum) > 0 {
		c.asking = true
		h.config.AskPanel(g.id, quorum, func(v witness.Verdict) {
			h.rt.Go(func() { g.do(func() { g.hearPanel(v) }) })
		})
	}
	return false
}

func (g *group) hearPanel(v witness.Verdict) {
	e := &g.election
	switch e.consent.asking = false; {
	case v == witness.Agrees:
		e.consent.until = g.host.rt.Elapsed() + consentLife
	case g.known.leader != 0: // Another has won, and the stores may be ahead of this one for that reason.
	case v == witness.Objects:
		g.host.witnessReport.Store(nil)
		g.doubted = true
	default:
		e.objection = Objection{Kind: timeline.Objection_OBJECTION_TOO_FEW_STORES}
	}
	g.countVotes()
}

// LackPanel says that no quorum of a group's panel has answered for some time. Its leader gives up, as it does without
// its followers. So no lease runs out meanwhile, and no more changes are made that nobody can acknowledge.
// In a group that elects without its panel, it only makes way for one that may reach the stores.
func (h *Host) LackPanel(group uint32) {
	g := h.group(group)
	g.do(func() {
		if g.lead != nil && !h.config.ElectsWithPanel(group) {
			g.handOverToFitVoter()
		} else if g.lead != nil {
			g.stepDown("too few of its panel of stores answer", raftpb.MsgHeartbeatResp)
			g.drain()
			g.election.objection = Objection{Kind: timeline.Objection_OBJECTION_TOO_FEW_STORES}
		}
	})
}

// SetCutOff says whether some group finds no quorum of its panel from this node. Like a node with a slow disk, it is then handed no lead.
func (h *Host) SetCutOff(cutOff bool) { h.cutOff.Store(cutOff) }
