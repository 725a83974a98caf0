package placement

import (
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A full store keeps emergency space. While users' writes find room elsewhere it is left
// alone. Once they do not, repacks use it to empty slabs, which is the only way out.

// Full reports whether full disks leave no place for a user's write.
func Full(current *roster.Roster) bool {
	stores, anyFull := current.WithRole(config.Store), false
	for _, n := range stores {
		anyFull = anyFull || n.Disk == roster.Disk_DISK_FULL
	}
	return anyFull && places(stores, copiesPerRack(current), TakesSlabs) < Copies
}

func hasReserve(n *roster.Node) bool { return n.Serving() && n.InService() }

// PickReserves is the last resort after PickAny, for a write that may use the emergency space.
func (p *Picker) PickReserves(code entry.Code) []string {
	return p.pick(code, code.Width(), nil, hasReserve)
}
