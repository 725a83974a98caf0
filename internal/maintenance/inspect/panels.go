package inspect

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
	"fernhill.example/quarry/internal/storage/placement"
)

// Witnesses reports whether a store is in the panel of a group, which may be nil.
func (g *GroupReport) Witnesses(store string) bool {
	return slices.Contains(witness.QuorumOf(g.GetPanel()).Stores(), store)
}

// awaitsAStore reports whether a replica lacks one store, although a majority of its panel has answered.
func (g *GroupReport) awaitsAStore() bool {
	return g.Objection == timeline.Objection_OBJECTION_TOO_FEW_STORES && g.ObjectingStore != ""
}

func (o observation) panelProblems(objections map[uint32]*GroupReport) []Problem {
	var needed witness.Quorum
	var awaited []string
	waiting := 0
	for _, report := range objections {
		switch {
		case report.awaitsAStore():
			awaited = append(awaited, report.ObjectingStore)
		case report.Objection == timeline.Objection_OBJECTION_TOO_FEW_STORES:
			waiting, needed = waiting+1, needed.And(report.Panel)
		}
	}
	if waiting == 0 && len(awaited) > 0 {
		return []Problem{{
			fmt.Sprintf("Metadata groups wait (%d of %d): a meta node is down, or on an old or empty folder, so %s may be the only node to know of a write, and it is down or has lost its folder too.",
				len(awaited), len(o.roster.Groups), slices.Min(awaited)),
			"They answer no read or write, and nothing is deleted or overwritten.",
			`Start that store or that meta node on its own disk. An empty folder will not do. ` + o.adviseOnMarkedWitnesses() +
				`Only if both disks are gone for good, see "quarry recover".`,
		}}
	}
	if waiting == 0 {
		return o.unsoundPanels()
	}
	which := ""
	if len(needed) > 0 {
		which = " in their panel (" + strings.Join(needed.Stores(), ", ") + ")"
	}
	return []Problem{{
		fmt.Sprintf("Metadata groups wait (%d of %d): no majority of the stores answers%s, so they cannot tell whether the metadata is current.", waiting, len(o.roster.Groups), which),
		"They answer no read or write, and nothing is deleted or overwritten. They go on as soon as enough of those stores are back, which after a restart is a majority of every panel.",
		`Start those stores. Empty folders will do only if their disks are lost, and no meta node has gone back to a copy. If they run, check their disks, and that the meta nodes can reach them. Only if they are gone for good, see "quarry recover".`,
	}}
}

// unsoundPanels keeps a cluster from looking healthy in the seconds before stores that have come back are part of the panels again.
func (o observation) unsoundPanels() []Problem {
	if slices.ContainsFunc(o.roster.Witnesses(), func(store *roster.Node) bool { return !store.Serving() }) {
		return nil // That is the problem, then.
	}
	candidates, unsound := o.roster.PanelCandidates(0, func(*roster.Node) witness.Fitness { return witness.Fit }), 0
	for _, leader := range Leaders(o.reports) {
		if leader.Panel != nil && (witness.IsJoint(leader.Panel) || !witness.IsSound(leader.Panel.Members, candidates)) {
			unsound++
		}
	}
	if unsound == 0 {
		return nil
	}
	return []Problem{{
		fmt.Sprintf("Metadata groups are changing their panels of stores (%d of %d), and may not outlive a rack or a zone until then.", unsound, len(o.roster.Groups)),
		"It takes a few seconds after a store has come or gone.", justWait,
	}}
}

// adviseOnMarkedWitnesses returns "", or sentences that end with a space.
func (o observation) adviseOnMarkedWitnesses() string {
	marked := slices.DeleteFunc(placement.Emptied(o.roster), func(store string) bool {
		return !slices.ContainsFunc(o.reports, func(r *Report) bool {
			return slices.ContainsFunc(r.GetGroups(), func(g *GroupReport) bool { return g.Witnesses(store) })
		})
	})
	if len(marked) == 0 {
		return ""
	}
	return "Restarted groups that lack a meta node need their whole panel, and these stores run on marked folders: " + strings.Join(marked, ", ") +
		`. Mount their disks. If such a folder is the store's newest, and the cluster has been healthy on it, delete "slabs/WITNESS.emptied" in it. `
}
