package meta

import (
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// The stores are the witnesses of how far each group has come (see package timeline).
// Some are told of each change before its client is (see polls.go). Each second, a meta node also tells
// a few others about the groups that it leads, at the same cost in a cluster of any size.
const (
	witnessPause     = time.Second
	witnessesAtATime = 3
	witnessTimeout   = time.Second
	// informTries allows for learning a store's point, and for its moving on once meanwhile.
	informTries = 3
	// idleCommitPause is how often a group commits an empty entry, so that the stores can tell an old copy even of an idle one.
	idleCommitPause = time.Minute
)

// Witnesses calls the stores.
type Witnesses interface {
	// Seen returns the points that a store has.
	Seen(ctx context.Context, address string) (*timeline.Points, error)
	// Witness hands a store some updates, and returns all the points that it has then.
	Witness(ctx context.Context, address string, request *timeline.Updates) (*timeline.Points, error)
}

func witnessesIn(known *roster.Roster) []*roster.Node {
	return slices.DeleteFunc(known.WithRole(config.Store), func(n *roster.Node) bool { return n.Down && known.WasRemoved(n.Name) })
}

// askWitnesses asks all stores and gateways, whether or not the roster, which may be old, has them as down.
func (s *Server) askWitnesses(ctx context.Context) (t raftgroup.WitnessReport) {
	asking, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	known := s.client.Roster()
	stores := s.withoutExcluded(witnessesIn(known)...)
	task.All(s.rt,
		func() { t.Witnesses = s.askEach(asking, stores, s.witnesses.Seen) },
		func() {
			t.Gateways = s.askEach(asking, gatewaysIn(known), s.client.askAcknowledged)
		})
	var vouching []string
	for _, w := range t.Witnesses {
		if !w.Seen.Partial || len(w.Seen.Points) > s.cluster.Shards {
			vouching = append(vouching, w.Name)
		}
	}
	t.Enough = areEnough(vouching, known)
	t.Outdated, t.Unheard = s.compareReplicas(ctx, furthestPoints(slices.Concat(t.Witnesses, t.Gateways)))
	return t
}

// askEach returns the points of those nodes that answer.
func (s *Server) askEach(ctx context.Context, nodes []*roster.Node, ask func(context.Context, string) (*timeline.Points, error)) []raftgroup.Witness {
	answers := make([]raftgroup.Witness, len(nodes))
	task.Each(s.rt, len(nodes), len(nodes), func(i int) {
		if seen, err := ask(ctx, nodes[i].Target()); err == nil {
			answers[i] = raftgroup.Witness{Name: nodes[i].Name, Seen: seen}
		}
	})
	return slices.DeleteFunc(answers, func(w raftgroup.Witness) bool { return w.Seen == nil })
}

// furthestPoints returns the last point that any witness has seen in each timeline.
func furthestPoints(witnesses []raftgroup.Witness) (points []*timeline.Point) {
	at := map[uint64]int{}
	for _, w := range witnesses {
		for _, p := range w.Seen.Points {
			if i, known := at[p.Timeline]; !known {
				at[p.Timeline], points = len(points), append(points, p)
			} else if p.Index > points[i].Index {
				points[i] = p
			}
		}
	}
	return points
}

// compareReplicas asks the meta nodes which groups have replicas that are behind the points,
// and none that holds them, or have gone back from their marks.
func (s *Server) compareReplicas(ctx context.Context, points []*timeline.Point) (outdated []uint32, unheard []uint64) {
	known := s.client.Roster()
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	metas := known.WithRole(config.Meta)
	answers := make([]*Comparison, len(metas))
	task.Each(s.rt, len(metas), len(metas), func(i int) {
		if metas[i].Id == s.id {
			answers[i], _ = s.compare(ctx, &CompareRequest{Points: points})
		} else if answer := (&Comparison{}); s.client.network.Call(ctx, s.address(metas[i].Id), compareRoute, &CompareRequest{Points: points}, answer) == nil {
			answers[i] = answer
		}
	})
	current, ends := map[uint32]bool{}, map[uint32][]*raftgroup.LogEnd{}
	for i, answer := range answers {
		if answer == nil {
			unheard = append(unheard, metas[i].Id)
		}
		outdated = append(outdated, answer.GetOutdated()...)
		for _, group := range answer.GetCurrent() {
			current[group] = true
		}
		for _, end := range answer.GetEnds() {
			ends[end.Group] = append(ends[end.Group], end)
		}
	}
	outdated = slices.DeleteFunc(outdated, func(group uint32) bool { return current[group] || merelyLags(group, answers, known) })
	for group, members := range known.Groups {
		if hasForgotten(ends[uint32(group)], len(members.Holders())) {
			outdated = append(outdated, uint32(group))
		}
	}
	return outdated, unheard
}

// hasForgotten reports whether one of a group's logs once went further than any does now, and too
// few of the replicas can say that theirs never did.
func hasForgotten(logs []*raftgroup.LogEnd, replicas int) bool {
	var furthest *raftgroup.Position
	for _, log := range logs {
		if log.End.After(furthest) {
			furthest = log.End
		}
	}
	satisfied := 0
	for _, log := range logs {
		if !log.Forgotten.After(furthest) {
			satisfied++
		}
	}
	return satisfied < len(logs) && 2*satisfied < replicas
}

func (s *Server) compare(_ context.Context, request *CompareRequest) (*Comparison, error) {
	current, outdated := s.host.Compare(request.Points)
	return &Comparison{Current: current, Outdated: outdated, Ends: s.host.LogEnds(), UnheardOf: s.heard.lacks(request.Points)}, nil
}

// witness is what one incarnation of a store has last answered.
type witness struct {
	store  *roster.Node
	seen   *timeline.Points
	failed bool
	// urgent is set if clients wait for what it is told.
	urgent bool
	// upAt is the elapsed time at which the roster last had it as up, or at which this node first heard of it.
	upAt time.Duration
	// behindAt is when it was last seen behind the panel, or when this node first heard of it.
	behindAt time.Duration
	// askedAt is when the last call began that it has answered.
	askedAt time.Duration
	// toldAfter holds, for each group, an elapsed time after which its point is known to have moved.
	toldAfter map[uint32]time.Duration
}

// informWitnesses keeps the stores' points fresh, until ctx ends.
func (s *Server) informWitnesses(ctx context.Context) {
	known := map[string]*witness{}
	for ; ctx.Err() == nil; s.rt.Wait(ctx, s.host.NewLead(), task.ToGrain(s.rt, witnessPause-task.Jitter(s.rt, witnessPause/4))) {
		before, all := known, []*witness(nil)
		known = map[string]*witness{}
		for _, store := range witnessesIn(s.client.Roster()) {
			w := before[store.Name]
			if w == nil || w.store.Incarnation != store.Incarnation {
				w = &witness{upAt: s.rt.Elapsed(), behindAt: s.rt.Elapsed(), toldAfter: map[uint32]time.Duration{}}
			} else if !store.Down {
				w.upAt = s.rt.Elapsed()
			}
			w.store, known[store.Name], all = store, w, append(all, w)
		}
		panel := panelAmong(all, s.client.Roster().ExcusedWitnesses)
		for _, w := range all {
			if !slices.Contains(panel, w) {
				w.behindAt = s.rt.Elapsed()
			}
		}
		latest := s.host.LatestPoints()
		chosen := s.chooseWitnesses(all, latest)
		task.Each(s.rt, len(chosen), len(chosen), func(i int) {
			w, seen, began := chosen[i], chosen[i].seen, s.rt.Elapsed()
			w.failed = s.inform(ctx, w, latest) != nil || w.seen.GetUnsaved()
			w.noteMoves(seen, began)
		})
		s.reviseWitnesses(ctx, all, (&timeline.Points{Points: latest}).Of(roster.RootGroup))
	}
}

func (s *Server) commitInIdleGroups(ctx context.Context) {
	ctx, cancel := s.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	points := s.host.LatestPoints()
	task.Each(s.rt, len(points), len(points), func(i int) { // At once, so that they share fsyncs.
		_, _ = s.host.Propose(ctx, points[i].Group, nil) // The next one will do as well.
	})
}

// chooseWitnesses returns all that are not known to be on the groups' timelines, and a
// few of those that only lack the latest changes.
func (s *Server) chooseWitnesses(all []*witness, latest []*timeline.Point) (chosen []*witness) {
	var lagging []*witness
	for _, w := range all {
		switch {
		// A store that objects does not serve either, but every leader must hear it.
		case w.failed && !w.store.Serving() && (w.store.Down || w.store.Disk != roster.Disk_DISK_FOREIGN):
		case w.seen.GetUnsaved(): // Each update has it try again.
			chosen = append(chosen, w)
		case w.store.Disk == roster.Disk_DISK_FOREIGN: // It may wait to hear that its point is right, also from an idle group.
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return !precedes(w.seen.Of(p.Group), p) }):
			chosen = append(chosen, w)
		case slices.ContainsFunc(latest, func(p *timeline.Point) bool { return w.seen.Of(p.Group).Index < s.changedAt[p.Group].Load() }):
			if w.failed { // It is asked again, but takes no place from a store that would answer.
				chosen = append(chosen, w)
			} else {
				lagging = append(lagging, w)
			}
		}
	}
	for range min(witnessesAtATime, len(lagging)) {
		i := int(s.rt.Random() % uint64(len(lagging)))
		chosen = append(chosen, lagging[i])
		lagging = slices.Delete(lagging, i, i+1)
	}
	return chosen
}

// precedes reports whether a store's point, which may be nil, lies at or before another in the same timeline.
func precedes(seen, latest *timeline.Point) bool {
	return seen.GetTimeline() == latest.Timeline && seen.Index <= latest.Index
}

// inform tells a store the latest points. It moves on only from a point that has been found in its
// group's log or history, so that nobody overwrites the proof of a loss unseen.
func (s *Server) inform(ctx context.Context, w *witness, latest []*timeline.Point) error {
	ctx, cancel := s.rt.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	updates := make([]*timeline.Update, len(latest))
	for i, p := range latest {
		updates[i] = &timeline.Update{Latest: p, OnlyFromChecked: true}
		if seen := w.seen.Of(p.Group); precedes(seen, p) && s.host.Holds(seen) {
			updates[i].Checked = seen
		}
	}
	var unchecked error
	for try := 1; len(updates) > 0; try++ {
		seen, err := s.witnesses.Witness(ctx, w.store.Target(), &timeline.Updates{Updates: updates, Urgent: w.urgent})
		if err != nil {
			return err
		}
		if w.seen = seen; try == informTries || updates[0].LacksChecked || unchecked != nil {
			break
		}
		updates, unchecked = s.checkPoints(ctx, w, updates)
	}
	return unchecked
}

func (s *Server) isHeard(w *witness) bool { return len(s.withoutExcluded(w.store)) > 0 }

// hasReached reports whether a store's point, which may be nil, is one of this node's log, and no earlier than another.
func (s *Server) hasReached(seen, p *timeline.Point) bool {
	return seen.GetTimeline() == p.Timeline && seen.Index >= p.Index && s.host.Holds(seen)
}

// checkPoints returns the updates that a store has not taken, with what has been found out about its own points.
func (s *Server) checkPoints(ctx context.Context, w *witness, sent []*timeline.Update) (updates []*timeline.Update, _ error) {
	for _, u := range sent {
		if own := w.seen.Of(u.Latest.Group); own != nil && !s.hasReached(own, u.Latest) {
			updates = append(updates, &timeline.Update{Latest: u.Latest, Checked: own, OnlyFromChecked: true})
		}
	}
	errs := make([]error, len(updates))
	task.Each(s.rt, len(updates), len(updates), func(i int) {
		u := updates[i]
		if precedes(u.Checked, u.Latest) && s.host.Holds(u.Checked) {
			return
		}
		var contained bool
		if contained, errs[i] = s.host.Contains(ctx, u.Checked); errs[i] != nil {
			u.Checked = nil
		} else {
			u.LacksChecked = !contained
		}
	})
	if lacking := slices.DeleteFunc(slices.Clone(updates), func(u *timeline.Update) bool { return !u.LacksChecked }); len(lacking) > 0 {
		if s.isHeard(w) {
			s.host.Dispute()
		}
		updates = lacking // The store is not to follow the other groups either.
	}
	return updates, errors.Join(errs...)
}

// Timeline returns the id of the timeline that this node's replica of a group is in, or zero.
func (s *Server) Timeline(group uint32) uint64 { return s.host.Timeline(group) }

func (s *Server) acceptLoss(ctx context.Context, request *AcceptLossRequest) (*Response, error) {
	if request.Incarnation != 0 && request.Incarnation != s.incarnation {
		return &Response{Lateness: catalog.Outcome_OUTCOME_TOO_LATE}, nil
	}
	s.host.AcceptLoss(ctx, map[uint32][]byte{roster.RootGroup: s.keepOutCommand(ctx, request.Nodes)})
	s.recoveringUntil.Store(int64(s.rt.Elapsed() + raftgroup.AcceptanceLife))
	return &Response{}, nil
}

// AcceptLoss tells a meta node that its groups are to go on from what they have.
// It holds only for the incarnation that has reported the loss.
func (c *Client) AcceptLoss(ctx context.Context, node *roster.Node, incarnation uint64) error {
	ctx, cancel := c.rt.WithTimeout(ctx, retryTimeout)
	defer cancel()
	request, response := &AcceptLossRequest{Incarnation: incarnation}, &Response{}
	for _, n := range c.Roster().Nodes {
		request.Nodes = append(request.Nodes, n.Target())
	}
	// The answer is not vetted: nothing is learned from it, and the meta nodes may agree on their members only after the recovery.
	err := c.redirects.Call(ctx, node.Target(), acceptLossRoute, request, response)
	if err == nil && IsLate(response.Lateness) {
		return errors.New(node.Name + " has restarted since it reported its loss, and may have lost more")
	}
	return err
}
