package repack

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Each shard is served by one repacker, and two helpers join in while it is behind.
// Were all to serve all, each would get a file or two at a time, and keep slabs open
// in every shard. Like claims, ownership only saves work: nobody has to agree on it.
const (
	helpers   = 2
	helpAfter = 5 * time.Second
)

// rank returns a repacker's place in a shard's line, from zero. One that the roster
// does not show as up comes first, as it cannot tell whether anyone else is. Gateways have a line of their own, for rescues.
func rank(nodes *roster.Roster, repacker string, shard uint32) int {
	up := slices.DeleteFunc(nodes.WithRole(config.Role(nodes.Node(repacker).GetRole())), func(n *roster.Node) bool { return !n.Serving() })
	own := slices.IndexFunc(up, func(n *roster.Node) bool { return n.Name == repacker })
	if own < 0 {
		return 0
	}
	return (own + int(shard)) % len(up)
}

// shouldServe reports whether a repacker should serve a shard now.
func (r *Repacker) shouldServe(repacker string, shard uint32) bool {
	place := rank(r.meta.Roster(), repacker, shard)
	return place == 0 || place <= helpers && r.throttle.overdue(shard) > helpAfter
}
