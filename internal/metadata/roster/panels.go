package roster

import (
	"net"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/witness"
)

// PlannedPanel returns the stores that are to witness a cell's groups, or nil before the first plan.
func (r *Roster) PlannedPanel(cell uint32) []string {
	if int(cell) >= len(r.Panels) {
		return nil
	}
	return r.Panels[cell].Members
}

// Witnesses returns the stores, without those that a recovery has brought back only to be removed again.
func (r *Roster) Witnesses() []*Node {
	return slices.DeleteFunc(r.WithRole(config.Store), func(n *Node) bool { return n.Down && r.WasRemoved(n.Name) })
}

// PanelCandidates returns those stores for a cell's panel, each as fit as it is judged to be, unless it is being drained.
func (r *Roster) PanelCandidates(cell uint32, judge func(*Node) witness.Fitness) (candidates []witness.Candidate) {
	otherSeats := map[string]int{}
	for _, plan := range r.Panels {
		if plan.Cell != cell {
			for _, member := range plan.Members {
				otherSeats[member]++
			}
		}
	}
	metaHosts := map[string]bool{}
	for _, n := range r.WithRole(config.Meta) {
		if r.Cells() == 1 || r.InCell(n.Id, cell) {
			metaHosts[n.host()] = true
		}
	}
	for _, store := range r.Witnesses() {
		fitness := judge(store)
		if store.Draining() {
			fitness = max(fitness, witness.Leaving)
		}
		candidates = append(candidates, witness.Candidate{
			Name: store.Name, Path: store.Path(), Fitness: fitness, OtherSeats: otherSeats[store.Name], HardDisk: store.HardDisk,
			BesideReplica: store.host() != "" && metaHosts[store.host()],
		})
	}
	return candidates
}

// host is empty if the node's address names none.
func (n *Node) host() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return host
}

func (r *Roster) planPanel(plan *PanelPlan) bool {
	if plan.GetCell() >= r.Cells() || len(plan.GetMembers()) == 0 || slices.Equal(plan.Members, r.PlannedPanel(plan.Cell)) {
		return false
	}
	for r.Panels = slices.Clone(r.Panels); len(r.Panels) <= int(plan.Cell); {
		r.Panels = append(r.Panels, &PanelPlan{Cell: uint32(len(r.Panels))})
	}
	if r.Panels[plan.Cell] = plan; r.EditedAt == 0 {
		r.noteEdit()
	}
	return true
}

// isEdit is false of what the cluster notes or plans by itself, and would again. Only edits wait for the root group's panel.
func isEdit(c *Command) bool {
	switch c.Kind.(type) {
	case *Command_Node, *Command_PlanPanel, *Command_PlanCells, *Command_Moves, *Command_Progress:
		return false
	default:
		return true
	}
}

// noteEdit does nothing before the first plan, so that entries of format 10 have the same result on every replica.
func (r *Roster) noteEdit() {
	if len(r.Panels) > 0 {
		r.EditedAt = r.Version
	}
}
