package leaders

import (
	"slices"
	"time"
)

const (
	// A cell is busy once its logs have grown by busyEntries a second for lastingChecks in a row, and for staysBusy after that.
	busyEntries = 200
	staysBusy   = 10 * time.Minute
	// A replica that was briefly cut off gets all that it missed at once, which can fall into two checks. So can a pause.
	lastingChecks = 3

	// Commits are late after promptCall, and slowFactor times what the followers and the way to them need.
	promptCall = 20 * time.Millisecond
	// A node lacks CPU from someWaits on. A busy host causes that now and then, so short of mostWaits commits must be later in proportion.
	someWaits, mostWaits = 0.1, 0.5
	// It must have moreWaits than its peers, too. If all are starved alike, more leaders only need more CPU.
	moreWaits = 1.5
	// A follower's stalls are taken to cost each commit this part of their sum.
	stallsInAWindow = 100

	// Spread shards gather once the load has been under gatherShare of the limit for staysSpread.
	gatherShare = 0.75
	staysSpread = 30 * time.Second
	// limitLife is how long the limit is remembered after a node has last lacked CPU at such a load.
	limitLife = 15 * time.Minute
	// A peer's limit is news only if it lasts this much longer. Each retelling adds the time on its way.
	limitMargin = 5 * time.Second
)

// load is what a node knows of its cell's.
type load struct {
	checkedAt time.Duration
	entries   uint64
	// These count the checks in a row.
	busyChecks, lateChecks, fullChecks  int
	busyUntil, crowdedUntil, limitUntil time.Duration
	limitCores, limitBytes              float64
}

func (l *load) stance(now time.Duration) Stance {
	s := Stance{Busy: now < l.busyUntil, Crowded: now < l.crowdedUntil}
	if now < l.limitUntil {
		s.Limit = Limit{l.limitCores, l.limitBytes, l.limitUntil - now}
	}
	return s
}

func isCrowded(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Crowded })
}

func isBusy(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Busy })
}

func gathers(nodes []Node) bool { return isBusy(nodes) && !isCrowded(nodes) }

// lasts counts a check, and reports whether the condition has held for enough of them.
func lasts(checks *int, holds bool) bool {
	if *checks++; !holds {
		*checks = 0
	}
	return *checks >= lastingChecks
}

// check comes once in each period. A node that may be sick says nothing about what one leader can do.
func (l *load) check(m Measurements, well bool) {
	grows := l.entries > 0 && m.Entries > l.entries && float64(m.Entries-l.entries) >= busyEntries*(m.Now-l.checkedAt).Seconds()
	if l.entries, l.checkedAt = m.Entries, m.Now; lasts(&l.busyChecks, grows) {
		l.busyUntil = m.Now + staysBusy
	}
	for _, peer := range m.Peers {
		if until := m.Now + peer.Limit.Left; peer.Limit.Left > 0 && until > l.limitUntil+limitMargin {
			l.limitCores, l.limitBytes, l.limitUntil = peer.Limit.Cores, peer.Limit.Bytes, until
		}
	}

	self := m.Self
	self.Stance = l.stance(m.Now)
	all := append(slices.Clip(m.Peers), self)
	cores, measured := usedCores(all)
	if lasts(&l.lateChecks, well && gathers(all) && fallsBehind(m)) {
		// Counting the peers that tell nothing as idle can only keep the shards spread for longer.
		l.limitCores, l.limitBytes = cores/float64(len(all)), m.Bytes
		l.limitUntil, l.crowdedUntil = m.Now+limitLife, m.Now+staysSpread
	}

	share := 1.0
	if isCrowded(all) {
		share = gatherShare
	}
	if lasts(&l.fullChecks, m.Now < l.limitUntil && cores > share*l.limitCores*float64(measured) && m.Bytes > share*l.limitBytes) {
		l.crowdedUntil = m.Now + staysSpread
		if m.Self.LongWaits > someWaits {
			l.limitUntil = m.Now + limitLife
		}
	}
}

// usedCores adds up the CPU of those nodes that tell it, and counts them.
func usedCores(nodes []Node) (cores float64, measured int) {
	for _, n := range nodes {
		if n.Cores > 0 {
			cores, measured = cores+n.Cores, measured+1
		}
	}
	return cores, measured
}

// fallsBehind reports whether this node leads most shards, and is late with them for want of CPU.
// If they wait for a slow follower or witness, more leaders would only give that more rounds to sync.
func fallsBehind(m Measurements) bool {
	leads := 0
	for _, g := range m.Groups {
		if g.Gathers && g.Leader == m.Self.ID {
			leads++
		}
	}
	needed := medianVoter(m.Peers, func(n *Node) time.Duration { return n.LogTime + n.Trip + n.Stalled/stallsInAWindow })
	lateness := float64(m.CallTime) / float64(max(promptCall, slowFactor*needed))
	waits, peersWaits := m.Self.LongWaits, medianVoter(m.Peers, func(n *Node) float64 { return n.LongWaits })
	return 2*leads > len(m.Groups) && waits > max(someWaits, moreWaits*peersWaits) && lateness*min(waits, mostWaits) > mostWaits
}
