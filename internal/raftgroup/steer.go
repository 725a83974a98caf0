package raftgroup

import (
	"context"
	"slices"
)

// Course is where a group's members should go.
type Course struct {
	// Term is that of the leadership in which the course was learned. One from
	// an earlier term may have been overtaken by another leader's.
	Term    uint64
	Members []uint64
	// Unadmitted are those of the members that must not be given a vote yet.
	Unadmitted []uint64
}

// Bearing is how far a group has come on its course.
type Bearing struct {
	// Arrived says that the course's members are the voters and nobody else is a
	// member, and that a quorum would remember so after a crash.
	Arrived bool
	// Ready is an unadmitted member that has caught up, or zero.
	Ready uint64
}

// Steer makes the next change on a course, if that is safe now. It keeps no state:
// any leader goes on from the members that it finds. Calls for one group must
// not overlap, and its machine must bear an empty command.
func (h *Host) Steer(ctx context.Context, group uint32, course Course) (Bearing, error) {
	// After this, every later leader learns the same course or a newer one.
	view, err := h.Read(ctx, group)
	if err != nil {
		return Bearing{}, err
	}
	view.Close()
	var bearing Bearing
	var p *proposal
	err = &NotLeaderError{}
	g := h.group(group)
	if g.do(func() { bearing, p, err = g.steer(course) }); p != nil {
		_, err = h.await(ctx, p)
	} else if err == nil && bearing.Arrived {
		// A replica writes down what is committed only with its next entry. Without
		// one, all might restart and wait for the vote of a member that has left.
		_, err = h.Propose(ctx, group, nil)
	}
	return bearing, err
}

func (g *group) steer(course Course) (bearing Bearing, p *proposal, err error) {
	if !g.established() || g.lead.term != course.Term {
		return bearing, nil, g.notLeader()
	}
	if g.lead.changeIndex > g.applied.Index {
		return bearing, nil, ErrOverloaded
	}
	bearing, change, ok := g.nextStep(course)
	if ok {
		p, err = g.proposeChange(change)
	}
	return bearing, p, err
}

// Steerable reports whether Steer would now have anything to do or to tell. It
// costs no message, and so can be asked all the while that a move waits.
func (h *Host) Steerable(group uint32, course Course) (steerable bool) {
	g := h.group(group)
	g.do(func() {
		if g.established() {
			bearing, _, ok := g.nextStep(course)
			steerable = ok || bearing != Bearing{}
		}
	})
	return steerable
}

func (g *group) nextStep(course Course) (bearing Bearing, change Change, ok bool) {
	m, sound := g.known.members, g.caughtUp(g.known.members.all())
	if i := slices.IndexFunc(course.Unadmitted, among(sound)); i >= 0 {
		bearing.Ready = course.Unadmitted[i]
	}
	bearing.Arrived = len(m.learners) == 0 && slices.Equal(m.voters, slices.Sorted(slices.Values(course.Members)))
	change, ok = m.nextChange(course, sound, g.self)
	return bearing, change, ok
}

// nextChange adds before it removes, and makes no change after which the sound
// members, those that are confirmed and keep up, would be no majority.
func (m members) nextChange(course Course, sound []uint64, leader uint64) (Change, bool) {
	var changes []Change
	propose := func(kind ChangeKind, nodes []uint64, wanted func(uint64) bool) {
		for _, node := range nodes {
			if wanted(node) {
				changes = append(changes, Change{kind, node})
			}
		}
	}
	stays, isSound := among(course.Members), among(sound)
	propose(Remove, m.learners, func(node uint64) bool { return !stays(node) })
	propose(AddLearner, course.Members, func(node uint64) bool { return !m.has(node) })
	propose(Promote, m.learners, func(node uint64) bool {
		return stays(node) && isSound(node) && !slices.Contains(course.Unadmitted, node)
	})
	if !slices.ContainsFunc(course.Members, func(node uint64) bool { return !slices.Contains(m.voters, node) }) {
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) && !isSound(node) })
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) && node != leader })
		propose(Remove, m.voters, func(node uint64) bool { return !stays(node) })
	}
	for _, change := range changes {
		next, ok := m.with(change)
		if ok && isQuorum(next.voters, func(node uint64) (Standing, bool) { return Confirmed, isSound(node) }) {
			return change, true
		}
	}
	return Change{}, false
}

func among(nodes []uint64) func(uint64) bool {
	return func(node uint64) bool { return slices.Contains(nodes, node) }
}
