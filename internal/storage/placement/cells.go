package placement

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

// CellNodes is the fewest meta nodes that make a cell of their own. They can hold a group of any size.
const CellNodes = 5

// PlanCells returns a better division of the meta nodes and groups, or nil if the roster's will do. There are as many cells as
// the nodes in service allow, provided that each stands the loss of a rack or a zone as well as the whole cluster would. A node that is down
// keeps its place, so that no failure reshapes the cluster, but no new cell is made for its sake.
func PlanCells(r *roster.Roster) *roster.CellPlan {
	nodes := roster.Alternate(slices.DeleteFunc(r.WithRole(config.Meta), (*roster.Node).Draining))
	plan := &roster.CellPlan{Round: r.CellPlan.GetRound()}
	most := min(len(nodes)/CellNodes, r.Shards(), max(int(r.Cells()), len(r.Able(config.Meta))/CellNodes))
	for cells := most; cells > 1 && plan.Cells == nil; cells-- {
		plan.Cells = divideNodes(r, nodes, cells)
	}
	if plan.Cells != nil {
		plan.Homes = divideGroups(r, plan.Cells)
	}
	if plan.EqualVT(cmp.Or(r.CellPlan, &roster.CellPlan{})) {
		return nil
	}
	plan.Round++
	return plan
}

// division is one of the meta nodes, in the making.
type division struct {
	roster *roster.Roster
	cells  [][]*roster.Node
	// caps are how many replicas of a group one zone or rack may have: a minority, or else as few as the cluster allows.
	caps domain.Counts
}

// divideNodes returns nil if it finds no division whose cells all have enough racks and zones.
func divideNodes(r *roster.Roster, nodes []*roster.Node, count int) (cells []*roster.Cell) {
	d := division{roster: r, cells: make([][]*roster.Node, count), caps: domain.Caps(domain.Uncapped, domain.Uncapped)}
	for _, level := range []domain.Level{domain.Rack, domain.Zone} {
		for d.caps[level] = r.WantedReplicas() / 2; domain.Seats(roster.Paths(nodes), d.caps) < min(r.WantedReplicas(), len(nodes)); {
			d.caps[level]++
		}
	}
	d.seat(nodes)
	for improved := true; improved; {
		improved = false
		for a := range count {
			for b := range count {
				for a != b && d.trade(a, b) {
					improved = true
				}
			}
		}
	}
	for _, members := range d.cells {
		if d.missingSeats(members) > 0 {
			return nil
		}
		cell := &roster.Cell{}
		for _, n := range members {
			cell.Nodes = append(cell.Nodes, n.Id)
		}
		slices.Sort(cell.Nodes)
		cells = append(cells, cell)
	}
	return cells
}

// seat leaves nodes in their cells, and fills up with the others in their order. Neighbours in that order share most groups at a founding.
func (d *division) seat(nodes []*roster.Node) {
	left := slices.Clone(nodes)
	for cell := range d.cells {
		stays := func(n *roster.Node) bool { return d.wasIn(n, cell) }
		d.cells[cell] = slices.DeleteFunc(slices.Clone(left), func(n *roster.Node) bool { return !stays(n) })
		left = slices.DeleteFunc(left, stays)
	}
	for size := len(nodes) / len(d.cells); len(left) > 0; size++ {
		for cell, members := range d.cells {
			taken := min(max(size-len(members), 0), len(left))
			d.cells[cell], left = append(members, left[:taken]...), left[taken:]
		}
	}
}

func (d *division) wasIn(n *roster.Node, cell int) bool {
	return d.roster.Cells() > 1 && d.roster.InCell(n.Id, uint32(cell))
}

// trade has one cell give a node to another, perhaps in exchange for one, if that leaves the two with lesser flaws.
func (d *division) trade(a, b int) bool {
	flaws := func(first, second []*roster.Node) []int {
		sum := d.flaws(a, first)
		for i, flaw := range d.flaws(b, second) {
			sum[i] += flaw
		}
		return sum
	}
	giver, taker := d.cells[a], d.cells[b]
	least, traded := flaws(giver, taker), false
	for i := range giver {
		for j := range len(taker) + 1 {
			end := min(j+1, len(taker))
			first, second := slices.Concat(giver[:i], giver[i+1:], taker[j:end]), slices.Concat(taker[:j], taker[end:], giver[i:i+1])
			if after := flaws(first, second); slices.Compare(after, least) < 0 {
				d.cells[a], d.cells[b], least, traded = first, second, after, true
			}
		}
	}
	return traded
}

// flaws returns those of a cell, the gravest first. A sum of squares is least where its terms are even.
// A newcomer must copy all its replicas, which is too much to pay for racks beyond those that are needed.
func (d *division) flaws(cell int, members []*roster.Node) []int {
	newcomers, shared := 0, domain.Pairs(roster.Paths(members))
	for _, n := range members {
		if !d.wasIn(n, cell) {
			newcomers++
		}
	}
	return []int{len(members) * len(members), d.missingSeats(members), newcomers, shared[domain.Rack], shared[domain.Zone]}
}

func (d *division) missingSeats(members []*roster.Node) int {
	return max(d.roster.WantedReplicas()-domain.Seats(roster.Paths(members), d.caps), 0)
}

// divideGroups gives each cell shards in proportion to its nodes. A group keeps its home if it can,
// and otherwise goes where most of its replicas are. The root group has little to do, and does not count.
func divideGroups(r *roster.Roster, cells []*roster.Cell) []uint32 {
	type tie struct{ group, cell, strength int }
	var ties []tie
	for group, g := range r.Groups {
		for cell, c := range cells {
			strength := count(g.Replicas, func(id uint64) bool { return slices.Contains(c.Nodes, id) })
			if r.Cells() > 1 && int(r.HomeOf(uint32(group))) == cell {
				strength += len(r.Nodes) // More than any count of replicas.
			}
			ties = append(ties, tie{group, cell, strength})
		}
	}
	slices.SortStableFunc(ties, func(a, b tie) int { return b.strength - a.strength })
	homes, housed, room := make([]uint32, len(r.Groups)), make([]bool, len(r.Groups)), shardsFor(cells, r.Shards())
	for _, t := range ties {
		isShard := uint32(t.group) != roster.RootGroup
		if housed[t.group] || isShard && room[t.cell] == 0 {
			continue
		}
		if homes[t.group], housed[t.group] = uint32(t.cell), true; isShard {
			room[t.cell]--
		}
	}
	return homes
}

// shardsFor deals shards one by one to the cell that would then have fewest for each node.
func shardsFor(cells []*roster.Cell, shards int) []int {
	shares := make([]int, len(cells))
	for range shards {
		next := 0
		for cell, c := range cells {
			if (shares[cell]+1)*len(cells[next].Nodes) < (shares[next]+1)*len(c.Nodes) {
				next = cell
			}
		}
		shares[next]++
	}
	return shares
}
