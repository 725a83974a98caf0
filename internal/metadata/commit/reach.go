package commit

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// panelLink is a raftgroup.PanelLink.
type panelLink struct {
	*Panels
	probes *Polls
}

func (s *Panels) newLink() panelLink {
	return panelLink{s, s.NewPolls(func(ctx context.Context, w *Contact, points []*timeline.Point) []witness.Verdict {
		if _, err := s.SeenBy(ctx, w.Name, groupsOf(points)...); err != nil {
			return make([]witness.Verdict, len(points))
		}
		return slices.Repeat([]witness.Verdict{witness.Agrees}, len(points))
	})}
}

func (l panelLink) LongestWait() time.Duration {
	return max(l.Changes.longestWait(), l.Reads.longestWait())
}

func (l panelLink) Probe(group uint32, quorum witness.Quorum, done func(reached bool)) {
	l.probes.Add(quorum, &timeline.Point{Group: group}, func(v witness.Verdict) { done(v == witness.Agrees) })
}

func (l panelLink) GiveUp(group uint32) {
	l.Changes.giveUp(group)
	l.Reads.giveUp(group)
}

func (p *Polls) longestWait() (longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.benches {
		if len(b.waiting) > 0 {
			longest = max(longest, b.waited(b.waiting[0]))
		}
	}
	return longest
}

// giveUp ends the requests that a leader has made for a group, as if they had run out of retries.
func (p *Polls) giveUp(group uint32) {
	p.mu.Lock()
	benches := slices.Clone(p.benches)
	p.mu.Unlock()
	for _, b := range benches {
		b.mu.Lock()
		for _, w := range b.waiting {
			if w.point.Group == group && w.point.Term != 0 {
				w.retries = mostRetries
			}
		}
		b.advanceAndUnlock()
	}
}
