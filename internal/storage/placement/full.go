package placement

import (
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A full store keeps emergency space. While users' writes find room elsewhere it is left
// alone. Once they do not, repacks use it to empty slabs, which is the only way out.

// Full reports whether full disks leave no place for a user's write.
func Full(current *roster.Roster) bool {
	return AnyFull(current) && places(current.WithRole(config.Store), copiesPerRack(current), TakesSlabs) < Copies
}

// AnyFull reports whether some store has no room for a user's write.
func AnyFull(current *roster.Roster) bool {
	return slices.ContainsFunc(current.Nodes, func(n *roster.Node) bool { return n.Disk == roster.Disk_DISK_FULL })
}

func hasReserve(n *roster.Node) bool { return n.Serving() && n.InService() }

// PickReserves is the last resort after PickAny, for a write that may use the emergency space.
func (p *Picker) PickReserves(code entry.Code) []string {
	return p.pick(code, code.Width(), nil, hasReserve)
}
