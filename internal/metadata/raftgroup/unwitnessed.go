package raftgroup

// Replicas that resume from snapshots of their memory stay in their timeline, and perhaps in their term. They may
// commit other entries in the places of lost ones before they hear from a store. Only the terms and stamps
// show that, and the log is soon dropped. So the state keeps those until the panel has witnessed them, which it never does for a fork.

// witnessedIndex returns how far the panel is known to have witnessed this leader's log.
func (g *group) witnessedIndex() uint64 {
	if p := g.host.config.Witnessed(g.id); p.GetTerm() == g.known.term && p.GetTimeline() == g.history.Current() {
		return p.GetIndex()
	}
	return 0
}

// WasWitnessed reports whether this node's replica knows from its log that the panel has saved an entry, which is from after the first panel.
func (h *Host) WasWitnessed(group uint32, index uint64) (witnessed bool) {
	g := h.group(group)
	g.do(func() { witnessed = index+uint64(len(g.applied.UnwitnessedTerms)) <= g.applied.Index })
	return witnessed
}

// keepUnwitnessed notes the entry at the state's index, and forgets those that it says were witnessed.
// It may share its lists with an earlier state, whose part of them it leaves alone.
func (s *State) keepUnwitnessed(data []byte) {
	_, stamp, _ := decodePayload(data)
	s.UnwitnessedTerms, s.UnwitnessedStamps = append(s.UnwitnessedTerms, s.Term), append(s.UnwitnessedStamps, stamp)
	if kept := s.Index - decodeWitnessed(data); kept < uint64(len(s.UnwitnessedTerms)) {
		first := len(s.UnwitnessedTerms) - int(kept)
		s.UnwitnessedTerms, s.UnwitnessedStamps = s.UnwitnessedTerms[first:], s.UnwitnessedStamps[first:]
	}
}

// entryAt returns an entry's term and the number in its payload, if the state or the log still has them.
func (g *group) entryAt(index uint64) (term, stamp uint64, found bool) {
	if s := g.applied; index <= s.Index && s.Index-index < uint64(len(s.UnwitnessedTerms)) {
		at := len(s.UnwitnessedTerms) - 1 - int(s.Index-index)
		return s.UnwitnessedTerms[at], s.UnwitnessedStamps[at], true
	}
	if l := g.lead; l != nil && index >= l.tail.first && index-l.tail.first < uint64(len(l.tail.entries)) {
		return l.term, l.tail.entries[index-l.tail.first].stamp, true
	}
	if l := g.log; index > l.baseIndex && index <= l.lastIndex() && !g.logIsReplaced() {
		term, _ = l.termAt(index)
		_, stamp, _ = decodePayload(l.entries[index-l.baseIndex-1].data)
		return term, stamp, true
	}
	return 0, 0, false
}
