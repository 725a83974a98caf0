package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Gateways answer from their own copies of the roster. So a meta node hands one out only once the stores know of
// the edits in it, or a bucket that was found could vanish when whole machines go back (see witnessed.go).

// heartbeatPatience is how long a routine heartbeat waits for that. Then it gets the last roster that was published.
const heartbeatPatience = 100 * time.Millisecond

// loanPatience leaves a borrower the time to get an earlier roster instead. The poll goes on, and serves its next try.
const loanPatience = seekTimeout / 2

// isWitness is true of the role that gets a roster at once. A store that has just started needs one before it can be told anything.
func isWitness(role string) bool { return role == string(config.Store) }

// publishedRoster is the latest roster that the root group's leader may hand out.
type publishedRoster struct {
	mu     sync.Mutex
	deltas *rosterDeltas
	// lentEdit is the last edit that this replica has seen the panel save, without leading.
	lentEdit atomic.Uint64
	// lastEdit is the last that this replica has applied, or nil.
	lastEdit atomic.Pointer[loggedEdit]
}

// loggedEdit is a roster's EditedAt, and a log index at or after that edit.
type loggedEdit struct{ version, index uint64 }

// load may return nil.
func (p *publishedRoster) load() *rosterDeltas {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.deltas
}

// advance does nothing with nil.
func (p *publishedRoster) advance(to *roster.Roster) {
	if to == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.deltas.reaches(to.Version) {
		p.deltas = p.deltas.follow(to)
	}
}

func (p *publishedRoster) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deltas = nil
	p.lentEdit.Store(0)
	p.lastEdit.Store(nil)
}

// rosterFor returns what a heartbeat or a read of the roster may be told. That may be nil for a routine heartbeat.
func (s *Server) rosterFor(ctx context.Context, request *RosterRequest) (*rosterDeltas, error) {
	published := s.published.load()
	switch node := request.Node; {
	case isWitness(node.GetRole()):
		return s.applied.Load(), nil // The machine stores it before the entries in it count as applied.
	case node == nil && len(request.Alive) == 0, node != nil && (published == nil || !published.Reflects(node)):
		return s.awaitPublished(ctx)
	default:
		s.publish(ctx, s.applied.Load().Roster, heartbeatPatience)
		return s.published.load(), nil
	}
}

// awaitPublished returns a roster that has all that was applied before the call.
func (s *Server) awaitPublished(ctx context.Context) (*rosterDeltas, error) {
	applied := s.applied.Load().Roster
	s.publish(ctx, applied, task.Forever)
	if published := s.published.load(); published.reaches(applied.Version) {
		return published, nil
	}
	return nil, &raftgroup.NotLeaderError{}
}

// publish publishes an applied roster as soon as the stores know of its edits, even if that is after the wait.
func (s *Server) publish(ctx context.Context, applied *roster.Roster, wait time.Duration) {
	if s.published.load().reaches(applied.Version) {
		return
	}
	if _, leading := s.host.Leading(roster.RootGroup); !leading {
		return
	}
	if s.knowsWitnessed(applied) {
		s.published.advance(applied)
		return
	}
	view, err := s.host.Peek(roster.RootGroup)
	if err != nil {
		return
	}
	polled := make(chan struct{})
	s.panels.PollUpTo(roster.RootGroup, view, view.Index, func(v witness.Verdict) {
		if v == witness.Agrees {
			s.published.advance(applied)
		}
		close(polled)
	})
	view.Close()
	s.rt.Wait(ctx, polled, wait)
}

// knowsWitnessed reports whether a roster has no other edits than one which has waited for the panel already.
func (s *Server) knowsWitnessed(r *roster.Roster) bool {
	published, last := s.published.load(), s.published.lastEdit.Load()
	return r.EditedAt != 0 && (published != nil && r.EditedAt == published.EditedAt ||
		r.EditedAt == s.published.lentEdit.Load() || r.EditedAt == s.client.CachedRoster().GetEditedAt() ||
		last != nil && r.EditedAt == last.version && s.host.WasWitnessed(roster.RootGroup, last.index))
}

// releaseProofs makes the second commit of a rotation, in case its gateway has not.
func (s *Server) releaseProofs(ctx context.Context) {
	published := s.published.load()
	if _, leading := s.host.Leading(roster.RootGroup); !leading || published == nil || len(published.HeldProofs) == 0 {
		return
	}
	s.proposeUnwitnessed(ctx, published.ReleaseProofs())
}

// awaitLoan comes before a replica keeps its roster, or lends it to a node that finds no leader, as that may have died before it told the stores.
// It reports false if the roster must not be lent yet.
func (s *Server) awaitLoan(ctx context.Context, r *roster.Roster) bool {
	changedAt, applied := s.changedAt[roster.RootGroup].Load(), s.applied.Load()
	point := s.host.AppliedPoint(roster.RootGroup)
	if s.client.Roster() != r {
		return false // It may have been given up, with the state that it came from.
	}
	if !applied.reaches(r.Version) || s.published.load().reaches(r.Version) || s.knowsWitnessed(r) {
		return true // A roster that this node has not applied itself comes from one that has waited.
	}
	if point == nil { // If the node still belongs to the group, its replica is starting again, and may have forked.
		return r.Version != applied.Version || !slices.Contains(r.Groups[roster.RootGroup].Holders(), s.id)
	}
	if point.Index < changedAt || point.Floor < s.rosterFloor.Load() {
		return false // It is being applied at this moment.
	}
	saved := commit.NewOutcome()
	done := func(v witness.Verdict) {
		if saved.Set(v); v == witness.Agrees {
			s.published.lentEdit.Store(r.EditedAt)
		}
	}
	if !s.loanPolls.Join(roster.RootGroup, point.Term, point.Index, done) {
		s.loanPolls.Add(s.host.Quorum(roster.RootGroup), point, done)
	}
	return saved.Await(ctx, s.rt, loanPatience)
}

// tellBeforeLoan is tellChanges for a replica that may lag, or be on a wrong folder.
// So it only moves a store along the timeline that the store is in, and never objects.
func (s *Server) tellBeforeLoan(ctx context.Context, w *commit.Contact, points []*timeline.Point) []witness.Verdict {
	seen, err := s.panels.SeenBy(ctx, w.Name)
	own := seen.Of(roster.RootGroup)
	checked := own != nil && s.host.Holds(own)
	// This comes second, as the replica may have started again since it had those points.
	present := slices.DeleteFunc(slices.Clone(points), func(p *timeline.Point) bool { return !s.stillHasRoot(p) })
	if err != nil || len(present) == 0 {
		return make([]witness.Verdict, len(points))
	}
	update := &timeline.Update{Latest: slices.MaxFunc(present, func(a, b *timeline.Point) int { return cmp.Compare(a.Index, b.Index) })}
	if own.GetTimeline() == update.Latest.Timeline {
		if checked {
			update.Checked = own
		}
		// A store that is ahead is told too, since only this answer waits for its fsync.
		seen, err = s.panels.Tell(ctx, w, []*timeline.Update{update})
	}
	verdicts, own := make([]witness.Verdict, len(points)), seen.Of(roster.RootGroup)
	// The group may have gone on without an entry, within its timeline. So a later point speaks for one only if this replica has both.
	if err != nil || own == nil || seen.Unsaved || !s.host.Holds(own) {
		return verdicts
	}
	for i, p := range points {
		if commit.Precedes(p, own) && s.stillHasRoot(p) {
			verdicts[i] = witness.Agrees
		}
	}
	return verdicts
}

func (s *Server) stillHasRoot(p *timeline.Point) bool {
	return s.host.StillHas(p) || p.EqualVT(s.host.AppliedPoint(roster.RootGroup))
}
