package commit

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/witness"
)

// refillPause follows a refill that was refused, or each try at each empty member would ask the whole panel.
const refillPause = time.Second

// refillable returns those of some groups that a store may be given though it has no point of them. It cannot tell old metadata from current, so
// all members of the panel are asked first. A quorum must answer, in which the empty ones count, and none may have seen what this node lacks.
func (s *Panels) refillable(ctx context.Context, seen *timeline.Points, groups []uint32) (missing []uint32) {
	wide := false
	for _, group := range groups {
		if seen.Of(group) == nil && s.rt.Elapsed() >= time.Duration(s.noRefillUntil[group].Load()) {
			missing, wide = append(missing, group), wide || s.host.Quorum(group).Widest() > witness.LargestPanel
		}
	}
	switch {
	case len(missing) == 0:
		return nil
	case wide:
		return s.joinRefillRound(ctx, missing)
	default:
		return s.surveyForRefill(ctx, missing)
	}
}

func (s *Panels) surveyForRefill(ctx context.Context, missing []uint32) []uint32 {
	var all witness.Quorum
	for _, group := range missing {
		all = append(all, s.host.Quorum(group)...)
	}
	answers := s.Survey(ctx, all.Stores())
	return slices.DeleteFunc(missing, func(group uint32) bool {
		_, leading := s.host.Leading(group) // A candidate has yet to adopt the tails.
		refused := !s.host.Quorum(group).IsAmong(namesOf(answers)) || slices.ContainsFunc(answers, func(w raftgroup.Witness) bool {
			p := w.Seen.Of(group)
			return p != nil && (!s.host.Holds(p) || leading && !s.host.Covers(p, w.Seen.TailOf(group)))
		})
		if refused {
			s.noRefillUntil[group].Store(int64(s.rt.Elapsed() + refillPause))
		}
		return refused
	})
}

// refillRounds lets callers share a survey. A group's first quorum takes in all stores of the cluster, and all
// of them are empty, so a survey for each would cost the square of their number.
type refillRounds struct {
	mu sync.Mutex
	// forming has not begun, so what it finds is no older than any of its callers' questions.
	forming *refillRound
	running bool
}

type refillRound struct {
	// groups are those that are asked about, and once it is done those that may be refilled.
	groups []uint32
	done   chan struct{}
}

func (s *Panels) joinRefillRound(ctx context.Context, groups []uint32) []uint32 {
	r := &s.refills
	r.mu.Lock()
	if r.forming == nil {
		r.forming = &refillRound{done: make(chan struct{})}
	}
	round, idle := r.forming, !r.running
	round.groups, r.running = append(round.groups, groups...), true
	r.mu.Unlock()
	if idle {
		s.rt.Go(s.runRefillRounds)
	}
	if !s.rt.Wait(ctx, round.done, task.Forever) {
		return nil
	}
	return slices.DeleteFunc(groups, func(group uint32) bool { return !slices.Contains(round.groups, group) })
}

func (s *Panels) runRefillRounds() {
	for r := &s.refills; ; {
		r.mu.Lock()
		round := r.forming
		r.forming, r.running = nil, round != nil
		r.mu.Unlock()
		if round == nil {
			return
		}
		slices.Sort(round.groups)
		round.groups = s.surveyForRefill(s.lifetime, slices.Compact(round.groups))
		close(round.done)
	}
}
