package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Objections returns, for each group that waits for its panel or for its folders' sake, the report whose objection stands for the group.
// If one group is outdated, so are those that only wait for it. The reports are those of the roster's nodes.
func Objections(known *roster.Roster, reports []*Report) map[uint32]*GroupReport {
	objections, leaders, held := map[uint32]*GroupReport{}, Leaders(reports), map[uint32]bool{}
	answered := map[uint64]bool{}
	for i, report := range reports {
		answered[known.Nodes[i].Id] = report != nil
		for _, group := range report.GetGroups() {
			held[group.Group] = held[group.Group] || len(group.Voters) > 0
			if leader := leaders[group.Group]; (leader == nil || leader == group) && outweighs(group, objections[group.Group]) {
				objections[group.Group] = group
			}
		}
	}
	// On empty folders nobody campaigns, and so no store is asked.
	for i, members := range known.Groups {
		if group := uint32(i); !held[group] && !slices.ContainsFunc(members.Holders(), func(id uint64) bool { return !answered[id] }) {
			objections[group] = &GroupReport{Group: group, Objection: timeline.Objection_OBJECTION_OTHER_FOUNDING}
		}
	}
	outdated := func(report *GroupReport) bool { return report.Objection == timeline.Objection_OBJECTION_OUTDATED }
	if slices.ContainsFunc(slices.Collect(maps.Values(objections)), outdated) {
		for group, report := range objections {
			if report.Objection == timeline.Objection_OBJECTION_OTHER_GROUP {
				objections[group] = report.CloneVT()
				objections[group].Objection = timeline.Objection_OBJECTION_OUTDATED
			}
		}
	}
	return objections
}

// FormerHolders names the meta nodes that may have a group which its holders lack, because their folders are from
// before it moved to them. Those are the silent ones. It returns "" if all folders that answer are empty.
func FormerHolders(known *roster.Roster, reports []*Report) string {
	var silent []string
	founded := false
	for i, report := range reports {
		if report == nil && known.Nodes[i].Role == string(config.Meta) {
			silent = append(silent, known.Nodes[i].Name)
		}
		founded = founded || slices.ContainsFunc(report.GetGroups(), (*GroupReport).GetFounded)
	}
	if !founded {
		return ""
	}
	return strings.Join(silent, ", ")
}

// outweighs reports whether a replica's objection stands for its group rather than another's, which may be nil.
// A founded replica comes first, because the group can go on from it whatever the others lack. So does the longest
// log: the stores object to any replica that has merely lagged. Logs of two foundings cannot be compared.
func outweighs(report, other *GroupReport) bool {
	graver := cmp.Compare(report.Objection, other.GetObjection())
	switch {
	case report.Objection == timeline.Objection_OBJECTION_NONE || other == nil:
		return graver > 0
	case report.Founded != other.Founded:
		return report.Founded
	case max(report.Objection, other.Objection) == timeline.Objection_OBJECTION_OTHER_FOUNDING:
		return graver > 0
	case min(report.LastIndex, other.LastIndex) == 0 && report.awaitsAStore() != other.awaitsAStore():
		return report.awaitsAStore() // Before version 10 no log's end is told, but this one has satisfied all other stores.
	default:
		return cmp.Or(cmp.Compare(report.LastTerm, other.LastTerm), cmp.Compare(report.LastIndex, other.LastIndex), graver) > 0
	}
}

func (o observation) objectionProblems() (problems []Problem) {
	const stopped = "They answer no request, and nothing is deleted or overwritten."
	objections := Objections(o.roster, o.reports)
	counts, stores := map[timeline.Objection]int{}, map[timeline.Objection]string{}
	for _, group := range slices.Sorted(maps.Keys(objections)) {
		report := objections[group]
		counts[report.Objection]++
		stores[report.Objection] = cmp.Or(stores[report.Objection], report.ObjectingStore)
	}
	add := func(kind timeline.Objection, what, advice string) {
		if counts[kind] > 0 {
			problems = append(problems, Problem{fmt.Sprintf("Metadata groups do not start (%d of %d): %s.", counts[kind], len(o.roster.Groups), what), stopped, advice})
		}
	}
	foreign, outdated := timeline.Objection_OBJECTION_OTHER_FOUNDING, timeline.Objection_OBJECTION_OUTDATED
	if away := FormerHolders(o.roster, o.reports); stores[foreign] == "" && away != "" {
		add(foreign, "their meta nodes' folders are empty, or from before these groups moved there",
			"Start all meta nodes on their newest folders. If only older ones are left, these silent nodes may have the groups, even if they were drained since: "+away+".")
	} else {
		add(foreign, "the meta nodes' folders are empty, new or of another founding, and know nothing of the data on "+cmp.Or(stores[foreign], "the stores"),
			"Stop all meta nodes, check that their disks are mounted, and start them on their own folders. If only that store has the wrong folder, stop it, or name it in a file excluded-stores in each meta node's identity. "+
				"To begin a new cluster and give up all data, empty all folders, and give every node a new identity from \"quarry init\".")
	}
	add(outdated, "the meta nodes' folders are an old copy, or empty ("+stores[outdated]+" has seen later changes)",
		o.adviseNewestFolders()+` If it is only that store which has a wrong folder, stop it, or name it in a file excluded-stores in each meta node's identity. `+
			`Only if the newest folders are gone for good, see "quarry recover".`)
	add(timeline.Objection_OBJECTION_OTHER_GROUP, "in another group, no replica that answers has all that the stores have seen, so their own folders may be an old copy too",
		`Start the meta nodes that are down, on their newest folders. Only if those are gone for good, see "quarry recover".`)
	return append(problems, o.panelProblems(objections)...)
}

// adviseNewestFolders promises that nothing is lost only if no group can have taken a write on the present folders.
func (o observation) adviseNewestFolders() string {
	const replaceAll = "Stop all meta nodes, keep their present folders aside, and start them on their newest ones."
	var running []string
	haveRun := false
	for i, report := range o.reports {
		if slices.ContainsFunc(report.GetGroups(), func(g *GroupReport) bool { return g.Leads || g.Follows }) {
			running = append(running, o.roster.Nodes[i].Name)
		}
		haveRun = haveRun || slices.ContainsFunc(report.GetGroups(), func(g *GroupReport) bool { return !g.Unconfirmed })
	}
	switch {
	case running != nil:
		return "Some groups still take writes on the present folders of " + strings.Join(running, ", ") + ". Start the other meta nodes on their newest folders. " +
			"If that is not enough, do so for these too, but one at a time: keep its present folder aside, and let it catch up before the next."
	case haveRun:
		return replaceAll + " If the copy has taken writes, only the present folders have those."
	default:
		return replaceAll + " Nothing is lost that way."
	}
}
