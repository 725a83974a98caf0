package leaders

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// A node is slow at slowFactor times its peers' measure. Hosts that withhold 20 and 60 % of their time are still alike.
	slowFactor = 4
	// A leader must stand out in so many decisions in a row. If all share the cause, its peers have told of it by then.
	// Time would not do, as it also passes while they all stand still.
	standOutChecks = 5
	// A node that has stood out is not sound again for so long, so that it does not seem to be between two stalls.
	recoverFor = StallWindow

	// A node's usual measure is an average over about usualTime. Its peak fades over about peakTime.
	usualTime, peakTime = 15 * time.Second, 5 * time.Minute
	// After so long without a symptom, what came before was a sickness, and no longer counts as usual.
	curedAfter = 10 * time.Second

	// A leader is busier than its followers, and all that it measures then waits for threads: up to wakesInAMeasure
	// times as long as its timer does. That is allowed for, and fades over strainTime, as the measures lag.
	wakesInAMeasure, strainTime = 10, 5 * time.Second
)

// symptom is one measure in which a node can be slow.
type symptom struct {
	reason Reason
	of     func(*Node) time.Duration
	// Up to harmless it is never a sickness. Beyond plain, it is no excuse that the peers once had such a peak too.
	harmless, plain time.Duration
}

const symptomCount = 3

func symptoms() [symptomCount]symptom {
	return [...]symptom{
		{Stutters, func(n *Node) time.Duration { return n.Stalled }, 60 * time.Millisecond, 250 * time.Millisecond},
		{SlowDisk, func(n *Node) time.Duration { return n.LogTime }, 20 * time.Millisecond, 20 * time.Millisecond},
		{SlowLink, func(n *Node) time.Duration { return n.Trip }, 20 * time.Millisecond, 20 * time.Millisecond},
	}
}

// history is how one node's measures have been.
type history struct {
	since, at time.Duration
	// shownAt is when a measure was last high enough to raise a bound.
	usual, peak, shownAt [symptomCount]time.Duration
	// soundFrom is recoverFor after it last stood out.
	soundFrom time.Duration
}

func (j *Judge) remember(m Measurements) {
	maps.DeleteFunc(j.histories, func(_ uint64, h *history) bool { return m.Now-h.at > usualTime })
	strain := m.Self.WakeDelay - medianVoter(m.Peers, func(n *Node) time.Duration { return n.WakeDelay })
	j.strain, j.decidedAt = max(faded(j.strain, m.Now-j.decidedAt, strainTime), strain), m.Now
	j.note(&m.Self, m.Now)
	for i := range m.Peers {
		j.note(&m.Peers[i], m.Now)
	}
}

func (j *Judge) note(n *Node, now time.Duration) {
	h := j.histories[n.ID]
	if h == nil {
		h = &history{since: now, at: now}
		j.histories[n.ID] = h
	}
	weight := min(float64(now-h.at+1)/float64(min(now-h.since, usualTime)+1), 1)
	for i, s := range symptoms() {
		h.usual[i] += time.Duration(weight * float64(s.of(n)-h.usual[i]))
		if slowFactor*s.of(n) > s.harmless {
			h.shownAt[i] = now
		} else if now-h.shownAt[i] > curedAfter {
			h.usual[i] = s.of(n)
		}
		h.peak[i] = max(faded(h.peak[i], now-h.at, peakTime), s.of(n))
	}
	h.at = now
}

func faded(value, passed, over time.Duration) time.Duration {
	return time.Duration(float64(value) * math.Exp(-float64(passed)/float64(over)))
}

// bound returns the most of a symptom that is no sickness beside some other nodes.
//
// The present measure is that of the median voter, for which each commit waits anyway. But where all machines are slow in
// bursts, one often has a burst while the others have none. So it is also compared with what is usual for the best of them,
// and with their peaks. One peer's own sickness, past or present, raises neither of those by much.
func (j *Judge) bound(i int, others []Node) time.Duration {
	if len(others) == 0 {
		return math.MaxInt64
	}
	s, usual := symptoms()[i], time.Duration(math.MaxInt64)
	for _, n := range others {
		usual = min(usual, j.histories[n.ID].usual[i])
	}
	peak := medianVoter(others, func(n *Node) time.Duration { return j.histories[n.ID].peak[i] })
	return max(s.harmless, slowFactor*max(medianVoter(others, s.of), usual), min(2*peak, s.plain))
}

// allStall reports whether stalls are usual even for the best of some nodes.
func (j *Judge) allStall(nodes []Node) bool {
	const stalls = 0 // among the symptoms
	return !slices.ContainsFunc(nodes, func(n Node) bool { return j.histories[n.ID].usual[stalls] <= symptoms()[stalls].harmless })
}

// medianVoter returns the median of a measure over some nodes and one more, which is worse than all of them.
func medianVoter[T time.Duration | float64](others []Node, measure func(*Node) T) T {
	if len(others) == 0 {
		return 0
	}
	values := make([]T, len(others))
	for i := range others {
		values[i] = measure(&others[i])
	}
	slices.Sort(values)
	return values[min((len(values)+1)/2, len(values)-1)]
}

// examine finds out whether this node is sick.
func (j *Judge) examine(m Measurements, v *Verdict) {
	if m.CutOff && slices.ContainsFunc(m.Peers, func(n Node) bool { return n.ReachesPanel }) {
		v.Sickness = CutOff
		return
	}
	var found Verdict
	for i, s := range symptoms() {
		if measured, bound := s.of(&m.Self), j.bound(i, m.Peers); found.Sickness == "" && measured-wakesInAMeasure*j.strain > bound {
			found = Verdict{Sickness: s.reason, Measured: measured, Bound: bound + wakesInAMeasure*j.strain}
		}
	}
	if found.Sickness == "" && m.Now < j.complaints.blamedUntil {
		found.Sickness = Blamed
	}
	if m.Stuck {
		found = Verdict{Sickness: Stuck}
	}
	if j.standsOut++; found.Sickness == "" {
		j.standsOut = 0
	} else if j.standsOut > standOutChecks {
		*v = found
	}
	v.StandsOut = j.standsOut > 0
}

// fitness is how good a leader a peer would be.
type fitness int

const (
	unwell fitness = iota
	// recovering is well now, but rests or has just stood out.
	recovering
	sound
)

// fitnessOfPeers holds them to half the bound, so that the lead does not go to and fro.
func (j *Judge) fitnessOfPeers(m Measurements, sickness Reason) map[uint64]fitness {
	all := map[uint64]fitness{}
	for at, peer := range m.Peers {
		others, h := slices.Delete(slices.Clone(m.Peers), at, at+1), j.histories[peer.ID]
		if sickness == "" {
			others = append(others, m.Self)
		}
		well := sickness != CutOff || peer.ReachesPanel
		for i, s := range symptoms() {
			bound := j.bound(i, others)
			if well = well && s.of(&peer) <= bound/2; s.of(&peer) > bound {
				h.soundFrom = m.Now + recoverFor
			}
		}
		switch {
		case !well:
			all[peer.ID] = unwell
		case peer.Rests || m.Now < h.soundFrom:
			all[peer.ID] = recovering
		default:
			all[peer.ID] = sound
		}
	}
	return all
}
