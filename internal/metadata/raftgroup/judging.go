package raftgroup

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/leaders"
)

// Package leaders decides who should lead. The host gives it the measurements, and carries out its verdict.

// Advice is what the cluster's roster adds to the measurements.
type Advice struct {
	// Gathering are the groups that may share a leader.
	Gathering []uint32
	// Resting are the nodes that would rather not lead.
	Resting []uint64
}

// Advise replaces the last advice.
func (h *Host) Advise(advice Advice) { h.advice.Store(&advice) }

// Rests reports whether this node would rather not lead.
func (h *Host) Rests() bool { return h.verdict.Load().Rests }

// isUnable reports whether a transfer of the lead to this host would fail, or leave the group waiting.
func (h *Host) isUnable() bool {
	// A leader of an earlier release has no other way to learn of a rest in time, and would hand the lead back.
	return h.ticks.Load() < max(h.unableUntil.Load(), h.catchesUpUntil.Load()) || h.cutOff.Load() || h.Rests() && !h.tellsVitals()
}

// judgeLeaders comes at each tick. It is told whether the host leads any group, and whether any waits for the disk.
func (h *Host) judgeLeaders(leads, stuck bool) {
	now, ticks := h.rt.Elapsed(), h.ticks.Load()
	if ticks%ticksPerSecond == 0 {
		h.takeSample()
	}
	doubt, last := h.reach.unanswered(now), h.vitals.sample
	m := leaders.Measurements{
		Now: now, Loaded: last.writes >= judgedWrites, Bytes: last.bytes, CallTime: last.callTime,
		Commits: last.commits, LateCommits: last.lateCommits, Stuck: stuck, CutOff: doubt >= cutOffAfter,
	}
	h.probePanel(leads, now)
	if stuck || m.CutOff {
		h.unableUntil.Store(ticks + electionTicks)
	}
	if last.writes >= loadedWrites {
		h.watch()
	} else if doubt > 0 {
		h.beAlert()
	}
	if !h.isAlert() && !stuck && (!leads || !h.verdict.Load().StandsOut) && ticks%ticksPerSecond != 0 {
		return
	}
	peers := h.measure(&m)
	verdict := h.judge.Decide(m)
	h.verdict.Store(&verdict)
	h.tellVitals(peers, m, verdict.Stance)
	h.carryOut(m, &verdict)
	for _, g := range m.Groups {
		if m.CutOff && g.Leader != 0 && g.Leader != h.config.ID {
			h.config.Panels.GiveUp(g.ID) // Its clients would wait here for seconds, while the new leader could serve them.
		}
	}
}

// measure adds the groups and the nodes. It returns all peers, heard or not.
func (h *Host) measure(m *leaders.Measurements) (peers []uint64) {
	advice, answers := h.advice.Load(), map[uint64]leaders.Node{}
	for _, g := range h.allGroups() {
		g.look(func() {
			if g.applied.Dropped {
				return
			}
			m.Entries += g.known.commit
			m.Groups = append(m.Groups, g.describe(advice))
			for _, node := range g.known.members.voters {
				if node != g.self && !slices.Contains(peers, node) {
					peers = append(peers, node)
				}
			}
			g.lead.addAnswers(answers)
		})
	}
	if h.ticks.Load() < h.catchesUpUntil.Load() {
		m.Entries = 0
	}
	m.Self, m.Peers = h.measureSelf(peers, m.Now), h.describePeers(peers, answers, advice.Resting)
	return peers
}

func (g *group) describe(advice *Advice) leaders.Group {
	d := leaders.Group{ID: g.id, Leader: g.known.leader, Gathers: slices.Contains(advice.Gathering, g.id)}
	if g.lead == nil {
		return d
	}
	if d.Able, d.Damaged = g.mayTakeOver(g.lead.able()), g.isRotten(); g.host.config.Planned != nil {
		d.Planned = g.host.config.Planned(g.id)
	}
	return d
}

// addAnswers adds what the followers have told, unless they have in another group. The receiver may be nil.
func (l *leadership) addAnswers(answers map[uint64]leaders.Node) {
	if l == nil {
		return
	}
	for _, node := range l.known.members.voters {
		_, known := answers[node]
		if _, answering := l.answering(node); answering && !known {
			f := l.followers[node]
			answers[node] = leaders.Node{LogTime: f.logTime, Stalled: f.stalled, Stance: leaders.Stance{Busy: f.busy, Crowded: f.crowded}}
		}
	}
}

func (h *Host) carryOut(m leaders.Measurements, v *leaders.Verdict) {
	moved := map[leaders.Move]int{}
	var kinds []leaders.Move
	for _, move := range v.Moves {
		g := h.group(move.Group)
		g.doUnsent(func() {
			if g.lead == nil {
				return
			}
			g.lead.transfer(move.To)
			kind := leaders.Move{To: move.To, Reason: move.Reason}
			if moved[kind]++; moved[kind] == 1 {
				kinds = append(kinds, kind)
			}
		})
	}
	for _, kind := range kinds {
		log, facts := h.config.Logger.Info, []any{"to", kind.To, "groups", moved[kind], "why", kind.Reason}
		switch {
		case v.Measured > 0:
			log, facts = h.config.Logger.Warn, append(facts, "measured", v.Measured.Round(time.Millisecond), "bound", v.Bound.Round(time.Millisecond))
		case kind.Reason == leaders.Spread:
			facts = append(facts, "commit", m.CallTime.Round(time.Millisecond), "percent_waiting", int(100*m.Self.LongWaits), "millicores", int(1000*m.Self.Cores))
		case v.Sickness != "":
			log = h.config.Logger.Warn
		}
		h.rt.Go(func() { log("this node hands over the lead", facts...) }) // The log may lie on the disk that hangs.
	}
}

// rotation turns the order in which a group prefers its voters as successors. Those of a busy host all prefer the same.
func (g *group) rotation() int {
	if v := g.host.verdict.Load(); v.Busy && !v.Crowded {
		return 0
	}
	return int(g.id)
}
