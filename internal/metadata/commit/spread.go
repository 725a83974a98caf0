package commit

import (
	"context"

	"fernhill.example/quarry/internal/base/timeline"
)

// Spreadable returns what any store may be told of the groups that have applied some points. A store that has missed the
// last change would take an entry of a leader which has gone back, and then object to the right folders.
// So that is how far a quorum has saved a group's log. Until a leader's first change, it asks a quorum instead.
func (s *Panels) Spreadable(ctx context.Context, applied []*timeline.Point) (points []*timeline.Point) {
	polls := make([]*Outcome, len(applied))
	for i, p := range applied {
		switch passed := s.Changes.latestPassed(p.Group); {
		case !passed.SharesTerm(p):
			polls[i] = s.Reads.upTo(p)
		case passed.Index >= p.Index:
			points = append(points, p)
		case passed.Index >= s.config.ChangedAt[p.Group].Load():
			points = append(points, passed)
		default: // Nobody may be waiting for that change, as for a node's admission.
			polls[i] = s.Changes.upTo(p)
		}
	}
	deadline := s.rt.Elapsed() + CallTimeout
	for i, poll := range polls {
		if poll != nil && poll.Await(ctx, s.rt, max(deadline-s.rt.Elapsed(), 0)) {
			points = append(points, applied[i])
		}
	}
	return points
}

// upTo joins or begins a poll that covers an applied point.
func (p *Polls) upTo(point *timeline.Point) *Outcome {
	outcome := NewOutcome()
	if !p.Join(point.Group, point.Term, point.Index, outcome.Set) {
		p.Add(p.panels.host.Quorum(point.Group), point, outcome.Set)
	}
	return outcome
}
