package placement

import (
	"slices"

	"fernhill.example/quarry/internal/metadata/roster"
)

// spreadLeaders has shards prefer another of their replicas where that leads at
// least two fewer. It waits until no replica moves, as each move would undo it.
func (p *groupPlan) spreadLeaders() {
	if p.moving > 0 {
		return
	}
	leads := map[uint64]int{}
	for _, g := range p.roster.Groups[1:] {
		leads[g.Replicas[0]]++
	}
	budget := max(leastMoves, len(p.able))
	for group, g := range p.roster.Groups {
		first, best := g.Replicas[0], 0
		for i, id := range g.Replicas {
			if !p.isDown(id) && !p.unfit[id] && (best == 0 || leads[id] < leads[g.Replicas[best]]) {
				best = i
			}
		}
		if uint32(group) == roster.RootGroup || g.Moving || budget == 0 || leads[g.Replicas[best]]+1 >= leads[first] {
			continue
		}
		replicas := slices.Clone(g.Replicas)
		replicas[0], replicas[best] = replicas[best], first
		p.planned[group] = &roster.Move{Group: uint32(group), Generation: g.Generation, Replicas: replicas}
		leads[first]--
		leads[replicas[0]]++
		budget--
	}
}
