package roster

import "slices"

// A cell is a few meta nodes with their own groups and their own panel. A meta node then has
// the same few peers and witnesses in a cluster of any size. Cells decide only what things cost:
// a group whose replicas, leader or panel are elsewhere answers as rightly as any other.

// Cells is how many cells the cluster has. They count from zero.
func (r *Roster) Cells() uint32 { return uint32(max(len(r.CellPlan.GetCells()), 1)) }

// HomeOf returns the cell that is to have all replicas of a group.
func (r *Roster) HomeOf(group uint32) uint32 {
	if homes := r.CellPlan.GetHomes(); int(group) < len(homes) {
		return homes[group]
	}
	return 0
}

// CellOf returns the cell that serves a group now: that of the node which should lead it. Panels and clients follow
// this one and not the home, so that a leader has only one panel to call even while its groups take hours to move.
func (r *Roster) CellOf(group uint32) uint32 {
	for cell := range r.Cells() {
		if int(group) < len(r.Groups) && len(r.Groups[group].GetReplicas()) > 0 && r.InCell(r.Groups[group].Replicas[0], cell) {
			return cell
		}
	}
	return r.HomeOf(group)
}

// InCell reports whether a meta node belongs to a cell. Of several cells, none has a node that is draining or has only just joined.
func (r *Roster) InCell(node uint64, cell uint32) bool {
	cells := r.CellPlan.GetCells()
	return len(cells) == 0 || int(cell) < len(cells) && slices.Contains(cells[cell].GetNodes(), node)
}

// AwayFromHome counts those of some replicas of a group that lie outside its home.
func (r *Roster) AwayFromHome(group uint32, replicas []uint64) (count int) {
	for _, node := range replicas {
		if !r.InCell(node, r.HomeOf(group)) {
			count++
		}
	}
	return count
}

func (r *Roster) planCells(plan *CellPlan) bool {
	if plan.GetRound() != r.CellPlan.GetRound()+1 || len(plan.Cells) > 0 && len(plan.Homes) != len(r.Groups) ||
		slices.ContainsFunc(plan.Homes, func(home uint32) bool { return int(home) >= len(plan.Cells) }) {
		return false
	}
	r.CellPlan = plan
	r.Panels = r.Panels[:min(len(r.Panels), int(r.Cells()))]
	return true
}
