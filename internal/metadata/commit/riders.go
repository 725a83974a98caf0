package commit

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// The reads that leave with a round would double its calls to the stores. So they ride along with the calls that carry its entries:
// those leave after the reads came, and their answers say what the store has of the reads' groups. A rider counts only an
// answer that agrees. After any other, or when the round's calls are late, it is asked about in a call of its own, like any read.

// rider is a read's request that has boarded one call.
type rider struct {
	*heldRequest
	bench *bench
}

// flushReads comes before the flush of the changes.
func (s *Panels) flushReads() {
	for _, b := range s.Reads.takeUnflushed() {
		patience, leaving := s.Changes.isLeavingFor(b.quorum)
		// A rider also waits for the store's disk, which is worth it only if that is quick.
		if b.mu.Lock(); !leaving || patience > 2*b.patience.Value() || !s.config.SendsOnce() {
			b.releaseAndUnlock()
			continue
		}
		last := b.tickets
		b.mu.Unlock()
		s.rt.AfterFunc(patience, func() { b.releaseRiders(last) })
	}
}

// isLeavingFor reports whether the next flush calls the stores of a quorum, and how long it waits for them.
func (p *Polls) isLeavingFor(quorum witness.Quorum) (patience time.Duration, leaving bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.benches {
		if b.quorum.Equal(quorum) {
			return b.patience.Value(), b.tickets > b.released
		}
	}
	return 0, false
}

// releaseRiders has the stores asked, if a request up to a ticket still rides.
func (b *bench) releaseRiders(last uint64) {
	b.mu.Lock()
	if slices.ContainsFunc(b.waiting, func(w *heldRequest) bool { return w.ticket > b.released && w.ticket <= last }) {
		b.releaseAndUnlock()
	} else {
		b.mu.Unlock()
	}
}

// board returns the leader's requests that a call to a store is to carry. It comes before that call leaves.
func (p *Polls) board(name string) (riders []rider) {
	if !p.panels.config.SendsOnce() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.benches {
		at := slices.IndexFunc(b.line, func(store *polledStore) bool { return store.Name == name })
		if at < 0 {
			continue
		}
		for _, w := range b.waiting {
			if w.ticket > b.line[at].carried && w.point.Term != 0 && !w.Has(name) {
				riders = append(riders, rider{w, b})
			}
		}
		b.line[at].carried = b.tickets
	}
	return riders
}

// groupsBeyond returns those of the riders that the updates do not name.
func groupsBeyond(riders []rider, updates []*timeline.Update) (groups []uint32) {
	for _, r := range riders {
		group := r.point.Group
		if !slices.Contains(groups, group) && !slices.ContainsFunc(updates, func(u *timeline.Update) bool { return u.Latest.Group == group }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// alight takes the answer to the riders' call, or nil.
func (s *Panels) alight(riders []rider, store string, seen *timeline.Points) {
	for _, r := range riders {
		own, b := seen.Of(r.point.Group), r.bench
		if own == nil || !s.host.Holds(own) || !s.coversForReader(r.point, own, seen.TailOf(own.Group)) {
			b.releaseRiders(r.ticket)
			continue
		}
		if b.mu.Lock(); !r.ended {
			r.Count(b.quorum, store, witness.Agrees)
		}
		b.advanceAndUnlock()
	}
}
