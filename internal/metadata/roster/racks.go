package roster

import (
	"cmp"
	"slices"
)

// Racks counts the racks that the nodes stand in.
func Racks(nodes []*Node) int {
	racks := map[string]bool{}
	for _, n := range nodes {
		racks[n.Rack] = true
	}
	return len(racks)
}

// Seats counts the nodes that can be taken without more than so many from one rack.
func Seats(nodes []*Node, mostInRack int) (seats int) {
	inRack := map[string]int{}
	for _, n := range nodes {
		if inRack[n.Rack]++; inRack[n.Rack] <= mostInRack {
			seats++
		}
	}
	return seats
}

// AlternateRacks reorders nodes so that neighbours are in different racks as far
// as possible. It spreads each rack evenly over the whole order, so that a large
// rack leaves no long run at the end.
func AlternateRacks(nodes []*Node) []*Node {
	inRack, rackOrder, round := map[string]int{}, map[string]int{}, map[*Node]int{}
	for _, n := range nodes {
		if inRack[n.Rack] == 0 {
			rackOrder[n.Rack] = len(rackOrder)
		}
		round[n] = inRack[n.Rack]
		inRack[n.Rack]++
	}
	// Each rack begins at a phase of its own, from 0 to 1 of its step.
	place := func(n *Node) float64 {
		phase := float64(rackOrder[n.Rack]) / float64(len(rackOrder))
		return (float64(round[n]) + phase) / float64(inRack[n.Rack])
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *Node) int { return cmp.Compare(place(a), place(b)) })
}
