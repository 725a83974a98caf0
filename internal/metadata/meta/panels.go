package meta

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
)

// The root group's leader plans a panel for each cell, so that a meta node can tell the same few stores about all its
// groups at once. Each group's leader moves its own panel there. A wrong or stale plan can cost time, and nothing else.

const (
	// replaceAfter is how long a member may be down or slow. It is longer than a restart takes.
	replaceAfter = 20 * time.Second
	// A store is slow if it takes longer than slowAnswer to save its points, and slowFactor times as long as most others.
	slowAnswer = 100 * time.Millisecond
	slowFactor = 4
)

func noteFitness(all []*informed, now time.Duration) {
	times := make([]time.Duration, len(all))
	for i, w := range all {
		times[i] = w.took
	}
	slices.Sort(times)
	for _, w := range all {
		if w.store.Serving() {
			w.servedAt = now
		}
		if w.suspect = w.failed || w.took > max(slowAnswer, slowFactor*times[len(times)/2]); !w.suspect {
			w.promptAt = now
		}
	}
}

// fitness judges a store by what it has done since an elapsed time. The receiver may be nil.
func (w *informed) fitness(since time.Duration) witness.Fitness {
	switch {
	case w == nil || w.servedAt < since:
		return witness.Gone
	case w.promptAt < since:
		return witness.Slow
	default:
		return witness.Fit
	}
}

// planPanels does nothing unless this node leads the root group.
func (s *Server) planPanels(ctx context.Context, stores map[string]*informed, notedAt time.Duration) {
	if _, leading := s.host.Leading(roster.RootGroup); !leading {
		return
	}
	for cell := range s.applied.Load().Cells() {
		current := s.applied.Load() // It has the plans for the cells before, whose stores this one avoids.
		members := current.PlannedPanel(cell)
		if len(current.Panels) == 0 {
			members = s.host.Panel(roster.RootGroup).GetMembers()
		}
		best := witness.Choose(members, current.PanelCandidates(cell, func(store *roster.Node) witness.Fitness {
			if slices.Contains(members, store.Name) {
				return stores[store.Name].fitness(notedAt - replaceAfter)
			}
			return stores[store.Name].fitness(notedAt)
		}))
		if len(best) < len(members) { // No member that answers is to lose its seat to one that may only be restarting.
			best = witness.Choose(members, current.PanelCandidates(cell, func(store *roster.Node) witness.Fitness {
				if slices.Contains(best, store.Name) {
					return min(stores[store.Name].fitness(notedAt), witness.Leaving)
				}
				return stores[store.Name].fitness(notedAt)
			}))
		}
		if !slices.Equal(best, current.PlannedPanel(cell)) {
			s.proposeUnwitnessed(ctx, &roster.Command{Kind: &roster.Command_PlanPanel{PlanPanel: &roster.PanelPlan{Cell: cell, Members: best}}})
		}
	}
}

// proposeUnwitnessed is for what the root group's leader does in rounds. If it fails, the next round tries again.
func (s *Server) proposeUnwitnessed(ctx context.Context, command *roster.Command) {
	ctx, cancel := s.rt.WithTimeout(ctx, commit.CallTimeout)
	defer cancel()
	_, _ = s.host.Propose(ctx, roster.RootGroup, rpc.Marshal(command))
}

// movePanels brings the panels of the groups that this node leads into line with the plans.
func (s *Server) movePanels(ctx context.Context, led []*timeline.Point) {
	known := s.client.Roster()
	moving := slices.DeleteFunc(slices.Clone(led), func(p *timeline.Point) bool {
		panel, plan := s.host.Panel(p.Group), known.PlannedPanel(known.CellOf(p.Group))
		return panel == nil || !witness.IsJoint(panel) && s.isDurable(p.Group, panel) && !s.differsFromPlan(panel, plan)
	})
	task.Each(s.rt, len(moving), len(moving), func(i int) { s.movePanel(ctx, moving[i].Group, known) })
}

// movePanel makes one change, or ends one that has begun. No change is called off, so it begins only if a quorum of each side answers.
func (s *Server) movePanel(ctx context.Context, group uint32, known *roster.Roster) {
	ctx, cancel := s.rt.WithTimeout(ctx, longestCall)
	defer cancel()
	cell := known.CellOf(group)
	if panel, plan := s.host.Panel(group), known.PlannedPanel(cell); panel != nil && !witness.IsJoint(panel) && s.differsFromPlan(panel, plan) {
		joint, answers := witness.Enter(panel, cell, plan), commit.NewOutcome()
		s.trialPolls.Add(witness.QuorumOf(joint), &timeline.Point{Group: group}, answers.Set)
		if !answers.Await(ctx, s.rt, commit.CallTimeout) || s.host.ChangePanel(ctx, group, joint) != nil {
			return
		}
	}
	joint := s.host.Panel(group)
	if witness.IsJoint(joint) {
		s.durablePanels[group].Store(joint)
	}
	if witness.IsJoint(joint) && s.witnessAll(ctx, group) && s.host.ChangePanel(ctx, group, witness.Leave(joint)) == nil {
		s.logger.Debug("the panel has changed", "group", group, "members", joint.Members)
	}
	// A replica writes down what is committed only with its next entry. Without one, all might restart and wait for the former members.
	if panel := s.host.Panel(group); !s.isDurable(group, panel) && s.witnessAll(ctx, group) {
		s.durablePanels[group].Store(panel)
	}
}

// tryOut does not count a store that answers and saves nothing, as one on a read-only disk does. A plan may be from before that.
func (s *Server) tryOut(ctx context.Context, store *commit.Contact, points []*timeline.Point) []witness.Verdict {
	if seen, err := s.panels.SeenBy(ctx, store.Name, roster.RootGroup); err != nil || seen.Unsaved {
		return slices.Repeat([]witness.Verdict{witness.Abstains}, len(points))
	}
	return s.panels.Compare(ctx, store, points)
}

func (s *Server) differsFromPlan(panel *timeline.Panel, plan []string) bool {
	return plan != nil && !slices.Equal(plan, panel.Members) && s.client.InTouch()
}

// isDurable reports whether a panel is the group's first, or this node has committed an entry after it.
func (s *Server) isDurable(group uint32, panel *timeline.Panel) bool {
	return panel.GetEpoch() <= max(1, s.durablePanels[group].Load().GetEpoch())
}

// lackPanel follows a request that has found no quorum.
func (s *Server) lackPanel(kind *commit.Polls, group uint32, quorum witness.Quorum) {
	if !quorum.Equal(s.host.Quorum(group)) {
		return // A recovery has named another panel meanwhile.
	}
	kind.SetLacking(group, true)
	s.panels.Reads.SetLacking(group, true) // Only questions can show when the panel is back, once this node no longer leads.
	s.host.SetCutOff(true)
	s.host.LackPanel(group)
}

// probePanels asks the panels that seem to lack a quorum. So a group that nobody uses also stops, and this node notices when they are back.
func (s *Server) probePanels(led []*timeline.Point) {
	known, latest, cutOff, ignore := s.client.Roster(), &timeline.Points{Points: led}, false, func(witness.Verdict) {}
	for group := range uint32(len(known.Groups)) {
		p, silent := latest.Of(group), s.panels.Reads.LacksQuorum(group)
		if p == nil && !silent {
			continue
		}
		quorum := s.host.Quorum(group)
		if len(quorum) == 0 { // The replica is gone.
			s.panels.Reads.SetLacking(group, false)
		}
		if p != nil && s.panels.Changes.LacksQuorum(group) {
			s.panels.Changes.Add(quorum, p, ignore)
		}
		if cutOff = cutOff || silent; silent || !quorum.MetBy(func(store string) bool { return known.Node(store).Serving() }) {
			s.panels.AskPanel(group, quorum, ignore)
		}
	}
	s.host.SetCutOff(cutOff)
}

// Groups describes this node's replicas.
func (s *Server) Groups() []raftgroup.GroupStatus {
	groups := s.host.Status()
	for i, g := range groups {
		if g.Leader == s.id && witness.IsJoint(s.durablePanels[g.Group].Load()) {
			groups[i].Panel = s.durablePanels[g.Group].Load() // A restart might still need its former members.
		}
		if g.Leader == s.id && (s.panels.Reads.LacksQuorum(g.Group) || s.panels.Changes.LacksQuorum(g.Group)) {
			groups[i].Objection.Kind = timeline.Objection_OBJECTION_TOO_FEW_STORES
		}
	}
	return groups
}

// newPanel returns a group's first panel, or with a number that of a recovery. It is nil if no store answers.
func newPanel(known *roster.Roster, answers []raftgroup.Witness, group, recoveries uint32) *timeline.Panel {
	cell := known.CellOf(group)
	members := witness.ChooseAnswering(known.PlannedPanel(cell), known.PanelCandidates(cell, func(store *roster.Node) witness.Fitness {
		switch i := slices.IndexFunc(answers, func(w raftgroup.Witness) bool { return w.Name == store.Name }); {
		case i >= 0 && !answers[i].Seen.Unsaved:
			return witness.Fit
		case i >= 0 && recoveries == 0: // There must be a first panel, and its disk may work again.
			return witness.Leaving
		default:
			return witness.Gone
		}
	}))
	switch {
	case members == nil:
		return nil
	case recoveries > 0:
		return witness.Recovered(cell, recoveries, members)
	default:
		return witness.First(cell, members, countedWithoutPanel(known))
	}
}

// countedWithoutPanel returns the stores of which a group needs a majority before it has a panel: at a founding, or on folders of format 10.
func countedWithoutPanel(known *roster.Roster) (names []string) {
	for _, store := range known.Witnesses() {
		if !slices.Contains(known.ExcusedWitnesses, store.Name) {
			names = append(names, store.Name)
		}
	}
	return names
}

// enoughWithoutPanel reports whether some stores can start such a group. Format 10 told a change to a
// majority of all stores, excused ones included, or in a large cluster to five of those that were told first.
func enoughWithoutPanel(known *roster.Roster, vouching []string) bool {
	missing := func(stores []string) int {
		return len(slices.DeleteFunc(slices.Clone(stores), func(store string) bool { return slices.Contains(vouching, store) }))
	}
	counted := countedWithoutPanel(known)
	toldFirst := slices.DeleteFunc(slices.Clone(counted), func(store string) bool { return !slices.Contains(known.ToldFirst, store) })
	return witness.Quorum{counted}.IsAmong(vouching) && missing(toldFirst) <= witness.LargestPanel/2 &&
		(2*len(vouching) > len(known.Witnesses()) || missing(counted) == 0)
}
