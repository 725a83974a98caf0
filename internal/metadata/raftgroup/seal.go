package raftgroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// A candidate that has its votes seals its panel: the stores refuse earlier terms from then on, and answer with their tails.
// Each acknowledged write is in any quorum's points or tails. So the candidate may lead once a quorum has nothing that it
// lacks. If a tail extends its log, it takes those entries in, as if their leader's message had come late, and campaigns again.

const (
	// sealPause lies between the calls to a store that has not granted the seal.
	sealPause = 250 * time.Millisecond
	// sealPatience is how long a candidate waits for the whole panel, before it counts stores that have no point.
	sealPatience = 500 * time.Millisecond
	// longestRise bounds how far one seal moves a term. A removed meta node can forge one, and no election could follow the last term.
	longestRise = 1024 * TermLeap
)

// sealing is a candidate's round of seals in one term.
type sealing struct {
	seal  *timeline.Seal
	began time.Duration
	// granted are the answers so far. unheard is how many stores have neither answered nor failed to.
	granted []Witness
	unheard int
}

// sealed reports whether a candidate may lead. If that is not known yet, it has the panel asked.
// It may need the whole panel's seals, where a single tail may be all that is left of an acknowledged write.
func (g *group) sealed(need panelNeed) bool {
	quorum, e := g.quorum(), &g.election
	if need != mostStores || g.followsLeap() {
		quorum = g.vouchingQuorum()
	}
	if g.known.role != raft.StateCandidate || !g.needsSeal() || len(quorum) == 0 || g.acceptedRecoveries() > 0 {
		return true
	}
	if !g.isSealing(e.sealing) {
		g.beginSealing(quorum.Stores())
	}
	if e.sealing.unheard == 0 {
		g.timer.refused(g.ticks) // If it cannot lead now, that is not for want of time.
	}
	if missing := g.missingStore(need, e.sealing.granted); missing != "" {
		if g.heardAll() {
			e.unsealed = Objection{timeline.Objection_OBJECTION_TOO_FEW_STORES, missing}
		}
		return false
	}
	for _, tail := range g.longerTails() {
		if !g.agreed(quorum, tail) {
			continue
		}
		if entries := witness.NewCipher(g.lastSecret()).Decrypt(tail, g.log.lastIndex()); entries != nil && g.lastSecret() != nil {
			g.adopt(entries)
			return false
		}
	}
	if g.agreed(quorum, timeline.Stretch{}) {
		return true
	}
	if g.heardAll() {
		e.unsealed = g.explainUnsealed(quorum)
	}
	return false
}

func (g *group) needsSeal() bool {
	return g.host.config.ElectsWithPanel(g.id) || g.followsLeap() || g.host.rt.Elapsed() < g.election.sealsUntil
}

func (g *group) isSealing(s *sealing) bool {
	return s != nil && s == g.election.sealing && g.known.role == raft.StateCandidate && s.seal.Term == g.known.term
}

func (g *group) beginSealing(stores []string) {
	h := g.host
	s := &sealing{seal: &timeline.Seal{Group: g.id, Term: g.known.term, Candidate: g.incarnation}, began: h.rt.Elapsed(), unheard: len(stores)}
	g.election.sealing = s
	h.rt.AfterFunc(sealPatience, func() { g.do(g.countVotes) })
	for _, store := range stores {
		h.rt.Go(func() { h.spawn(func(ctx context.Context) { g.sealStore(ctx, s, store) }) })
	}
}

// sealStore asks a store until it has granted the seal, or the campaign is over.
func (g *group) sealStore(ctx context.Context, s *sealing, store string) {
	for first := true; ; first = false {
		seen, err := g.host.config.Seal(ctx, store, s.seal)
		again := false
		g.do(func() {
			if !g.isSealing(s) {
				return
			}
			if first {
				s.unheard--
			}
			again = err != nil || !g.hearSeal(s, Witness{store, seen})
			g.drain()
			g.countVotes()
		})
		if !again || !task.Sleep(ctx, g.host.rt, sealPause) {
			return
		}
	}
}

// hearSeal reports whether the answer is final.
func (g *group) hearSeal(s *sealing, w Witness) bool {
	seal, p := w.Seen.SealOf(g.id), w.Seen.Of(g.id)
	switch {
	case seal.GetTerm() > s.seal.Term || seal.GetTerm() == s.seal.Term && seal.Candidate != s.seal.Candidate:
		g.outranked(max(seal.Term, s.seal.Term+1))
	case p != nil && !g.holds(p):
		g.host.witnessReport.Store(nil)
		g.doubted = true
	case w.Seen.Unsaved || seal.GetTerm() != s.seal.Term:
		return false
	default:
		s.granted = append(s.granted, w)
	}
	return true
}

func (g *group) heardAll() bool {
	s := g.election.sealing
	return s.unheard == 0 || g.host.rt.Elapsed()-s.began >= sealPatience
}

// longerTails returns the stores' tails that extend the log, the longest first.
func (g *group) longerTails() (tails []timeline.Stretch) {
	end := g.log.end()
	for _, w := range g.election.sealing.granted {
		tail := timeline.Stretch{Point: w.Seen.Of(g.id), Entries: w.Seen.TailOf(g.id).GetEntries()}
		if tail.Has(end.Index, g.stampAt(end.Index)) && tail.LastIndex() > end.Index && tail.Point.Term == end.Term && !g.covers(tail.Point, tail.Tail()) {
			tails = append(tails, tail)
		}
	}
	slices.SortStableFunc(tails, func(a, b timeline.Stretch) int { return cmp.Compare(b.LastIndex(), a.LastIndex()) })
	return tails
}

// agreed reports whether a quorum has nothing beyond the log and a tail, which may be empty. As for a refill,
// stores without a point count only once all were asked, and none has more.
func (g *group) agreed(quorum witness.Quorum, with timeline.Stretch) bool {
	var agreeing, empty []string
	granted := g.election.sealing.granted
	for _, w := range granted {
		switch p, t := w.Seen.Of(g.id), w.Seen.TailOf(g.id); {
		case p == nil:
			empty = append(empty, w.Name)
		case g.covers(p, t) || p.SharesTerm(with.Point) && with.Has(t.LastIndex, t.LastStamp):
			agreeing = append(agreeing, w.Name)
		}
	}
	if g.heardAll() && len(agreeing)+len(empty) == len(granted) {
		agreeing = append(agreeing, empty...)
	}
	return quorum.IsAmong(agreeing)
}

func (g *group) explainUnsealed(quorum witness.Quorum) Objection {
	granted := g.election.sealing.granted
	answered := func(store string) bool {
		return slices.ContainsFunc(granted, func(w Witness) bool { return w.Name == store })
	}
	for _, w := range granted {
		if quorum.MetBy(answered) && !g.covers(w.Seen.Of(g.id), w.Seen.TailOf(g.id)) {
			return Objection{timeline.Objection_OBJECTION_OUTDATED, w.Name}
		}
	}
	return Objection{Kind: timeline.Objection_OBJECTION_TOO_FEW_STORES}
}

// adopt extends the log. The library takes entries only from a leader, so the replica passes for its own for a moment.
func (g *group) adopt(entries [][]byte) {
	g.logger.Info("taking over entries that only the stores had", "count", len(entries))
	end := g.log.end()
	m := &Message{Type: int32(raftpb.MsgApp), Term: g.known.term, Index: end.Index, LogTerm: end.Term}
	for _, data := range entries {
		m.Entries = append(m.Entries, &Entry{Term: end.Term, Data: data})
	}
	g.election.grants = nil
	g.step(toRaftMessage(g.self, g.self, m))
	_ = g.node.ForgetLeader()
	g.step(toRaftMessage(g.self, g.self, &Message{Type: int32(raftpb.MsgTimeoutNow), Term: g.known.term}))
}

// HearSeal tells a leader of a store's seal, which may be nil. A later term than its own is a rival's, or is left from a history that was lost.
func (h *Host) HearSeal(seal *timeline.Seal) {
	g := h.group(seal.GetGroup())
	g.do(func() {
		if g.lead != nil && seal.GetTerm() > g.known.term {
			g.outranked(seal.Term)
		}
	})
}

// outranked moves on to a later term. The replica soon asks for pre-votes, which disturbs no rival that has won.
func (g *group) outranked(term uint64) {
	g.logger.Info("a store is sealed with a later term", "term", g.known.term, "sealed", term)
	g.step(toRaftMessage(g.self, g.self, &Message{Type: int32(raftpb.MsgHeartbeatResp), Term: min(term, g.known.term+longestRise)}))
	g.drain()
	g.timer.retrySoon(g.ticks)
}
