package roster

import (
	"slices"

	"fernhill.example/quarry/internal/base/protocol"
)

// maxGaps is how many starts of the root group a node can miss, and still learn that its roster was lost.
const maxGaps = 32

// Resume is [Roster.Recover] for a start to which nobody has objected. A node that is away may know better, so it notes the gap.
func (r *Roster) Resume(floor uint64) *Roster {
	next := r.Recover(floor)
	if r.Allows(protocol.SkippedVersions) {
		next.Gaps = slices.Concat(r.Gaps[max(len(r.Gaps)-maxGaps+1, 0):], []*Gap{{After: r.Version, Before: next.Version}})
	}
	return next
}

// Skipped reports whether a version is of a lost part of the log, which no recovery has asked about yet.
func (r *Roster) Skipped(version uint64) bool {
	return slices.ContainsFunc(r.Gaps, func(g *Gap) bool { return g.GetAfter() < version && version < g.GetBefore() })
}
