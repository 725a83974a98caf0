package placement

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

const (
	// joinsPerNode bounds the snapshots that one meta node takes in at once.
	joinsPerNode = 3
	// leastMoves groups may move at once for the sake of balance, or one for each
	// meta node if that is more.
	leastMoves = 4
)

// PlanGroups returns the next moves towards groups that have the wanted number of
// replicas, none on a node that is draining or lost, all in the group's cell, over as many of
// its zones and racks as can be, and with replicas and leaders spread evenly. A cell that has lost a node borrows
// others. A move changes one replica. An empty plan means that there is nothing to do, or nothing more just now.
func PlanGroups(r *roster.Roster, lost func(*roster.Node) bool) []*roster.Move {
	p := newGroupPlan(r, lost)
	for _, improve := range []func(groupChoice, *roster.Group) []uint64{groupChoice.restore, groupChoice.even} {
		for group, g := range r.Groups {
			if p.planned[group] == nil && p.hasMajority(g) {
				p.adopt(group, improve(groupChoice{p, uint32(group)}, g))
			}
		}
	}
	p.spreadLeaders()
	return slices.DeleteFunc(p.planned, func(m *roster.Move) bool { return m == nil })
}

// groupPlan is a plan in the making. Its counts include the moves made so far.
type groupPlan struct {
	roster *roster.Roster
	nodes  map[uint64]*roster.Node
	// able nodes can take a replica, and unfit ones must give theirs up.
	able  []*roster.Node
	unfit map[uint64]bool

	planned        []*roster.Move
	holds, joining map[uint64]int
	moving         int
}

func newGroupPlan(r *roster.Roster, lost func(*roster.Node) bool) *groupPlan {
	p := &groupPlan{
		roster: r, nodes: map[uint64]*roster.Node{}, able: r.Able(config.Meta), unfit: map[uint64]bool{},
		planned: make([]*roster.Move, len(r.Groups)), holds: map[uint64]int{}, joining: map[uint64]int{},
	}
	for _, n := range r.WithRole(config.Meta) {
		p.nodes[n.Id], p.unfit[n.Id] = n, n.Draining() || lost(n)
	}
	for _, g := range r.Groups {
		for _, id := range g.Replicas {
			p.holds[id]++
		}
		if g.Moving && p.hasMajority(g) { // One that is stuck must not hold up the others.
			p.moving++
			for _, id := range g.Joining {
				p.joining[id]++
			}
		}
	}
	return p
}

func (p *groupPlan) isDown(id uint64) bool  { return !p.nodes[id].Serving() }
func (p *groupPlan) isUnfit(id uint64) bool { return p.unfit[id] }

func (p *groupPlan) hasMajority(g *roster.Group) bool {
	holders := g.Holders()
	return 2*len(slices.DeleteFunc(slices.Clone(holders), p.isDown)) >= len(holders)
}

func (p *groupPlan) adopt(group int, replicas []uint64) {
	if replicas == nil {
		return
	}
	g := p.roster.Groups[group]
	p.planned[group] = &roster.Move{Group: uint32(group), Generation: g.Generation, Replicas: replicas}
	p.moving++
	for _, id := range g.Replicas {
		p.holds[id]--
	}
	for _, id := range replicas {
		if p.holds[id]++; !slices.Contains(g.Replicas, id) {
			p.joining[id]++
		}
	}
}

// groupChoice weighs sets of replicas for one group.
type groupChoice struct {
	*groupPlan
	group uint32
}

// restore returns better replicas for a group that has too few, too many or an unfit one.
func (p groupChoice) restore(g *roster.Group) []uint64 {
	gone := func(id uint64) bool { return p.isUnfit(id) && p.isDown(id) }
	switch wanted := p.roster.WantedReplicas(); {
	case slices.ContainsFunc(g.Joining, p.isUnfit):
		return g.Holders() // The move is called off, and the next one chooses anew.
	case g.Moving && (len(g.Joining) > 0 || !slices.ContainsFunc(g.Replicas, gone)):
		return nil // But one that died between catching up and its first vote would be awaited for ever.
	case len(g.Replicas) > wanted:
		return p.best(p.reductions(g.Replicas))
	case len(g.Replicas) < wanted:
		return p.best(p.additions(g.Replicas, g))
	case slices.ContainsFunc(g.Replicas, p.isUnfit):
		return p.best(p.additions(p.best(p.reductions(g.Replicas)), g))
	}
	return nil
}

// even returns replicas that are nearer home or crowd racks or nodes less, if the throttle allows.
func (p groupChoice) even(g *roster.Group) []uint64 {
	if g.Moving || p.moving >= max(leastMoves, len(p.able)) || slices.ContainsFunc(g.Replicas, p.isDown) {
		return nil
	}
	var choices [][]uint64
	for _, fewer := range p.reductions(g.Replicas) {
		choices = append(choices, p.additions(fewer, g)...)
	}
	best := p.best(choices)
	if best == nil || p.away(best) > 0 && p.compareNeeds(best, g.Replicas) == 0 { // A replica is not worth copying from one stopgap to another.
		return nil
	}
	// The receiving node's count lacks this group. If it is only one lower, the move would be undone.
	if cmp.Or(p.comparePlaces(best, g.Replicas), cmp.Compare(p.load(best)+1, p.load(g.Replicas))) >= 0 {
		return nil
	}
	return best
}

func (p *groupPlan) reductions(replicas []uint64) (choices [][]uint64) {
	for i := range replicas {
		choices = append(choices, slices.Delete(slices.Clone(replicas), i, i+1))
	}
	return choices
}

// additions leaves out busy nodes only after the choice among cells and racks, so that the
// throttle delays a move, and never makes it a worse one.
func (p groupChoice) additions(replicas []uint64, g *roster.Group) (choices [][]uint64) {
	for _, n := range p.able {
		if !slices.Contains(g.Replicas, n.Id) {
			choices = append(choices, append(slices.Clone(replicas), n.Id))
		}
	}
	best := p.best(choices)
	return slices.DeleteFunc(choices, func(choice []uint64) bool {
		return p.joining[choice[len(choice)-1]] >= joinsPerNode || p.comparePlaces(choice, best) > 0
	})
}

func (p groupChoice) best(choices [][]uint64) []uint64 {
	if len(choices) == 0 {
		return nil
	}
	return slices.MinFunc(choices, func(a, b []uint64) int {
		return cmp.Or(cmp.Compare(count(a, p.isUnfit), count(b, p.isUnfit)), cmp.Compare(count(a, p.isDown), count(b, p.isDown)),
			p.comparePlaces(a, b), cmp.Compare(p.load(a), p.load(b)))
	})
}

// compareNeeds puts outliving a rack or a zone before staying at home.
func (p groupChoice) compareNeeds(a, b []uint64) int {
	return cmp.Or(cmp.Compare(p.exposure(a), p.exposure(b)), cmp.Compare(p.away(a), p.away(b)))
}

func (p groupChoice) comparePlaces(a, b []uint64) int {
	if order := p.compareNeeds(a, b); order != 0 {
		return order
	}
	var first, second pathRoom
	return domain.Compare(domain.Pairs(p.appendPaths(first[:0], a)), domain.Pairs(p.appendPaths(second[:0], b)))
}

func (p groupChoice) away(replicas []uint64) int { return p.roster.AwayFromHome(p.group, replicas) }

// exposure counts the replicas that the fullest zone and the fullest rack have beyond half of them.
func (p *groupPlan) exposure(replicas []uint64) int {
	var room pathRoom
	most := domain.Fullest(p.appendPaths(room[:0], replicas))
	return max(most[domain.Zone]-len(replicas)/2, 0) + max(most[domain.Rack]-len(replicas)/2, 0)
}

// pathRoom holds a group's paths on the stack, as a plan weighs thousands of choices.
type pathRoom [CellNodes + 1]domain.Path

func (p *groupPlan) appendPaths(paths []domain.Path, replicas []uint64) []domain.Path {
	for _, id := range replicas {
		paths = append(paths, p.nodes[id].Path())
	}
	return paths
}

func (p *groupPlan) load(replicas []uint64) (sum int) {
	for _, id := range replicas {
		sum += p.holds[id]
	}
	return sum
}

func count(ids []uint64, matches func(uint64) bool) (matching int) {
	for _, id := range ids {
		if matches(id) {
			matching++
		}
	}
	return matching
}
