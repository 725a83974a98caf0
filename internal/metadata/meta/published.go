package meta

import (
	"context"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Gateways answer from their own copies of the roster. So a meta node hands one out only once the stores know of
// the edits in it, or a bucket that was found could vanish when whole machines go back (see witnessed.go).

// heartbeatPatience is how long a routine heartbeat waits for that. Then it gets the last roster that was published.
const heartbeatPatience = 100 * time.Millisecond

// isEdit is false of what the cluster notes or plans by itself, and would again.
func isEdit(c *roster.Command) bool {
	switch c.Kind.(type) {
	case nil, *roster.Command_Node, *roster.Command_ExcuseWitnesses, *roster.Command_Moves, *roster.Command_Progress:
		return false
	default:
		return true
	}
}

// isWitness is true of the role that gets a roster at once. A store that has just started needs one before it can be told anything.
func isWitness(role string) bool { return role == string(config.Store) }

// publishedRoster is the latest roster that the root group's leader may hand out.
type publishedRoster struct {
	mu     sync.Mutex
	deltas *rosterDeltas
}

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
	view, err := s.host.Peek(roster.RootGroup)
	if err != nil {
		return
	}
	polled := make(chan struct{})
	s.pollUpTo(roster.RootGroup, view, s.editedAt.Load(), func(v verdict) {
		if v != doubts {
			s.published.advance(applied)
		}
		close(polled)
	})
	view.Close()
	s.rt.Wait(ctx, polled, wait)
}

// releaseProofs makes the second commit of a rotation, in case its gateway has not.
func (s *Server) releaseProofs(ctx context.Context) {
	published := s.published.load()
	if _, leading := s.host.Leading(roster.RootGroup); !leading || published == nil || len(published.HeldProofs) == 0 {
		return
	}
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	_, _ = s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(published.ReleaseProofs())) // The next round tries again.
}

// awaitLoan comes before a replica keeps its roster, or lends it to a node that finds no leader, as that may have died before it told the stores.
// It reports false if the roster must not be lent yet.
func (s *Server) awaitLoan(ctx context.Context, version uint64) bool {
	editedAt := s.editedAt.Load() // Later edits are not in that roster.
	point := s.host.AppliedPoint(roster.RootGroup)
	if point == nil || s.published.load().reaches(version) {
		return true // Without a replica, this node has its roster from one that has waited.
	}
	if editedAt == 0 {
		editedAt = point.Index // What was loaded may have an edit anywhere.
		s.editedAt.CompareAndSwap(0, editedAt)
	}
	if point.Index < editedAt {
		return false // It is being applied at this moment.
	}
	polled, stores := make(chan struct{}), silent
	done := func(v verdict) {
		stores = v
		close(polled)
	}
	if !s.loanPolls.join(roster.RootGroup, point.Term, editedAt, done) {
		s.loanPolls.add(point, done)
	}
	return s.rt.Wait(ctx, polled, task.Forever) && stores != doubts
}

// tellBeforeLoan is tellChanges for a replica that may lag, or be on a wrong folder.
// So it only moves a store along the timeline that the store is in, and has no doubts.
func (s *Server) tellBeforeLoan(ctx context.Context, w *witness, points []*timeline.Point) []verdict {
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	seen, err := s.witnesses.Seen(ctx, w.store.Target())
	update := &timeline.Update{Latest: points[0], OnlyFromChecked: true}
	if own := seen.Of(roster.RootGroup); err == nil && own.GetTimeline() == update.Latest.Timeline {
		if s.host.Holds(own) {
			update.Checked = own
		}
		// A store that is ahead is told too, since only this answer waits for its fsync.
		seen, err = s.witnesses.Witness(ctx, w.store.Target(), &timeline.Updates{Updates: []*timeline.Update{update}, Urgent: true})
	}
	switch own, latest := seen.Of(roster.RootGroup), update.Latest; {
	case err != nil:
		return []verdict{silent}
	case own == nil:
		return []verdict{abstains}
	case precedes(latest, own) && !seen.Unsaved:
		return []verdict{agrees}
	case own.Timeline != latest.Timeline && own.Index < latest.Index && own.Recoveries == latest.Recoveries && s.host.Holds(own):
		return []verdict{trails}
	default:
		return []verdict{abstains}
	}
}
