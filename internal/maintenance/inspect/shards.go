package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/domain"
	"fernhill.example/quarry/internal/metadata/roster"
)

// overloadedAfter is the backlog, in seconds, from which a shard is called overloaded. A commit takes milliseconds.
const overloadedAfter = 1

// shardProblems tells the groups that have stopped from those that are merely slow.
func (o observation) shardProblems() (problems []Problem) {
	var stopped, slow, unseen []uint32
	leaders, objections := Leaders(o.reports), Objections(o.roster, o.reports)
	for group := range uint32(len(o.roster.Groups)) {
		switch leader := leaders[group]; {
		case objections[group] != nil: // That is a problem of its own.
		case leader == nil && !o.leftOut(group) && o.follows(group):
			unseen = append(unseen, group)
		case leader == nil || leader.Waiting != "":
			stopped = append(stopped, group)
		case leader.BacklogSeconds >= overloadedAfter || o.sheds(group) || o.leftOut(group):
			slow = append(slow, group)
		}
	}
	if len(stopped) > 0 {
		problems = append(problems, o.stoppedGroups(stopped))
	}
	if len(slow) > 0 {
		problems = append(problems, o.slowGroups(slow, leaders))
	}
	// Only a leader knows whether its group is whole. One that is out of reach is named as a node.
	if len(unseen) > 0 && !slices.Contains(o.reports, nil) {
		problems = append(problems, Problem{
			fmt.Sprintf("Metadata groups were changing their leaders (%d of %d), so their state is not known.", len(unseen), len(o.roster.Groups)),
			"An election takes a few seconds at most.", justWait,
		})
	}
	return problems
}

// follows reports whether some replica of a group hears a leader.
func (o observation) follows(group uint32) bool {
	return slices.ContainsFunc(o.reports, func(r *Report) bool {
		return slices.ContainsFunc(r.GetGroups(), func(g *GroupReport) bool { return g.Group == group && g.Follows })
	})
}

// sheds reports whether a group has lately turned some node's requests away.
func (o observation) sheds(group uint32) bool {
	return slices.ContainsFunc(o.reports, func(r *Report) bool { return slices.Contains(r.GetOverloadedShards(), group) })
}

// leftOut reports whether a group is a shard that did not answer in time.
func (o observation) leftOut(group uint32) bool {
	return group != roster.RootGroup && o.summaries[group-1] == nil
}

// stoppedGroups mentions reviving, which may lose writes, only if a group lacks a quorum
// for want of a node that does not answer the status either.
func (o observation) stoppedGroups(stopped []uint32) Problem {
	var why string
	var lacksQuorum, lacksNode, estranged bool
	for _, report := range o.reports {
		for _, group := range report.GetGroups() {
			if slices.Contains(stopped, group.Group) {
				why = cmp.Or(why, group.Waiting)
				lacksQuorum, estranged = lacksQuorum || group.NoQuorum, estranged || group.Estranged
				lacksNode = lacksNode || group.NoQuorum && slices.ContainsFunc(group.Voters, o.silent)
			}
		}
	}
	advice := "Start the meta nodes that are down, if any are. Otherwise wait, as an election takes a few seconds, and if this lasts read the meta nodes' logs."
	switch {
	case lacksNode:
		advice = `Bring back the meta nodes that are down, with their disks if at all possible. ` + o.adviseOnMarkedWitnesses() +
			`Only for one that is gone for good, see "quarry node revive", which may lose writes.`
	case estranged:
		advice = `Their meta nodes' folders have not all been through the same recovery. If this lasts for a minute, put the newest folders back, or if those are gone, run "quarry recover" again.`
	case lacksQuorum:
		advice = "Their meta nodes are all running, but do not hear each other. Check the network between them, and that they have CPU and memory to spare."
	}
	return Problem{
		fmt.Sprintf("Metadata groups take no requests (%d of %d), and the totals here leave them out: %s.",
			len(stopped), len(o.roster.Groups), cmp.Or(why, "they have no leader")),
		"They wait for enough replicas, rather than risk forgetting a write.", advice,
	}
}

// silent reports whether a node gave no report.
func (o observation) silent(node uint64) bool {
	i := slices.IndexFunc(o.roster.Nodes, func(n *roster.Node) bool { return n.Id == node })
	return i < 0 || o.reports[i] == nil
}

func (o observation) slowGroups(slow []uint32, leaders map[uint32]*GroupReport) Problem {
	var backlog float64
	hosts := map[string]bool{}
	for i, report := range o.reports {
		for _, group := range report.GetGroups() {
			if leaders[group.Group] == group && slices.Contains(slow, group.Group) {
				hosts[o.roster.Nodes[i].Name], backlog = true, max(backlog, group.BacklogSeconds)
			}
		}
	}
	state := "have a leader but did not answer in time, and may be overloaded"
	if backlog >= overloadedAfter {
		state = fmt.Sprintf("are overloaded, and commits wait for up to %.1f s", backlog)
	} else if slices.ContainsFunc(slow, o.sheds) {
		state = "are overloaded, and turn requests away"
	}
	what := fmt.Sprintf("Metadata groups %s (%d of %d).", state, len(slow), len(o.roster.Groups))
	if slices.ContainsFunc(slow, o.leftOut) {
		what += " The totals here leave out those that did not answer."
	}
	return Problem{
		what, "They work at their own speed, and requests beyond that get 429. Nothing is lost.",
		fmt.Sprintf("Lower the load, or check the CPU and the disk of %s. They recover by themselves.", strings.Join(slices.Sorted(maps.Keys(hosts)), ", ")),
	}
}

// boundGroups counts the groups that would stop with one rack or zone, though the meta nodes stand in three or more.
func (o observation) boundGroups(level domain.Level) (bound int) {
	if domain.Count(roster.Paths(o.roster.WithRole(config.Meta)), level) < domain.Enough {
		return 0
	}
	accounts := o.withFollowers(Leaders(o.reports))
	for i, group := range o.roster.Groups {
		// During a move, the voters are not yet the planned ones.
		if o.stopsWithOne(level, group.Replicas) || o.stopsWithOne(level, accounts[uint32(i)].GetVoters()) {
			bound++
		}
	}
	return bound
}

func (o observation) boundGroupProblems() (problems []Problem) {
	for _, level := range []domain.Level{domain.Rack, domain.Zone} {
		if bound := o.boundGroups(level); bound > 0 {
			problems = append(problems, Problem{
				fmt.Sprintf("Metadata groups would stop with one %s, which has half of their replicas or more (%d of %d).", level, bound, len(o.roster.Groups)),
				"They move apart as far as the meta nodes allow.",
				fmt.Sprintf("If this lasts, add a meta node in a smaller %s or a new one. Five replicas must fit two to a %[1]s.", level),
			})
		}
	}
	return problems
}

// stopsWithOne leaves out a single replica, which only the operator's choice brings about.
func (o observation) stopsWithOne(level domain.Level, voters []uint64) bool {
	paths := make([]domain.Path, len(voters))
	for i, id := range voters {
		paths[i] = o.roster.NodeByID(id).Path()
	}
	return len(voters) > 1 && 2*domain.Fullest(paths)[level] >= len(voters)
}
