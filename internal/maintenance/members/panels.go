package members

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/roster"
)

// isLeavingPanels reports whether some group has yet to replace a draining store as its witness. If the store were
// removed before, that group might never have a quorum again. Without enough stores to replace it, there is nothing to wait for.
func isLeavingPanels(current *roster.Roster, node *roster.Node, leaders map[uint32]*inspect.GroupReport) bool {
	if len(current.Able(config.Store)) < config.MinStores {
		return false
	}
	for group := range uint32(len(current.Groups)) {
		if leaders[group].Witnesses(node.Name) || slices.Contains(current.PlannedPanel(current.CellOf(group)), node.Name) {
			return true
		}
	}
	return false
}
