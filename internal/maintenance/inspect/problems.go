package inspect

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// Problem is something that keeps a cluster from being healthy.
type Problem struct {
	What   string `json:"what"`
	Doing  string `json:"doing"`
	Advice string `json:"advice"`
}

const justWait = "Nothing, unless this lasts: then read the meta nodes' logs."

// problems lists the worst first.
func (o observation) problems() []Problem {
	mismatches := o.mismatches()
	problems := append([]Problem{}, mismatchProblems(mismatches)...)
	problems = append(problems, o.objectionProblems()...)
	problems = append(problems, o.awayZoneProblems()...)
	problems = append(problems, o.shardProblems()...)
	problems = append(problems, o.clockProblems()...)
	problems = append(problems, o.slabProblems()...)
	problems = append(problems, o.boundGroupProblems()...)
	problems = append(problems, o.zoneProblems()...)
	awayZones := o.roster.AwayZones()
	leaders := Leaders(o.reports)
	accounts := o.withFollowers(leaders)
	for i, node := range o.roster.Nodes {
		report := o.reports[i]
		behind, outrun := lag(node, report, accounts)
		switch {
		case report == nil && mismatches[node.Name] != "": // It is not down, and must not be replaced.
		case report == nil && slices.Contains(awayZones, node.Zone): // Its zone is named for it.
		case report == nil:
			problems = append(problems, o.down(node))
		case node.Disk == roster.Disk_DISK_FAILED:
			problems = append(problems, Problem{node.Name + "'s disk failed a write and is out of service.",
				"Its slabs are being copied to other stores.",
				"Read the kernel's log, and check the disk. If it is sound, restart the store. If not, replace it, and start the store on an empty directory."})
		case diskOf(node, report) == roster.Disk_DISK_FOREIGN:
			problems = append(problems, Problem{node.Name + "'s folder belongs to newer metadata than the cluster runs on, or to another founding's.",
				"It serves nothing, and leaves its folder untouched. The metadata groups stop while it answers.",
				"If the meta nodes run on the wrong folders, stop all nodes, put the right ones back, and start again. " +
					"If not, restart the store, and only if it is then foreign again, start it on an empty directory."})
		case node.Disk == roster.Disk_DISK_UNUSABLE:
			problems = append(problems, badDisk(node.Name+"'s disk cannot be used: it is read-only, gone, or fails its calls."))
		case node.Disk == roster.Disk_DISK_STALLED:
			problems = append(problems, badDisk(node.Name+"'s disk has stopped answering."))
		case report.UnconfirmedFolder:
			problems = append(problems, Problem{node.Name + " started on an empty folder or an old copy, and its disk may not be mounted.",
				"It serves, but no repack or drain leaves data to such stores alone, so both may wait.",
				`If its disk is not mounted, stop it, mount the disk, copy each *.slab file that the right folder lacks into it from the wrong one, with its *.padded file, and start it. Overwrite nothing: an old copy has shorter files of the same names. If the folder is the right one, or the newest that is left, delete "slabs/WITNESS.emptied" in it.`})
		case node.Disk == roster.Disk_DISK_FULL:
			problems = append(problems, Problem{node.Name + " is full.",
				"Writes go to the other stores, and fail unless three have room. Reads, deletes and reclamation go on.", o.adviceWhenFull()})
		case report.ScratchFull:
			problems = append(problems, Problem{node.Name + " has no room for its temporary files.",
				"Through it, long uploads that are slow get 429, and reads of very long layouts fail.", "Make room on the file system of its folder."})
		case slices.ContainsFunc(report.Groups, (*GroupReport).GetStalled):
			problems = append(problems, Problem{node.Name + " has been waiting for its disk for seconds.",
				"Other replicas lead its groups, if they can. Groups that need it for a quorum go at its speed.",
				"Check its disk, and that it has CPU to spare. Stop no other meta node meanwhile."})
		case slices.ContainsFunc(report.Groups, func(g *GroupReport) bool { return g.Estranged && leaders[g.Group] != nil }):
			problems = append(problems, Problem{node.Name + "'s folder has not been through the same recovery as the groups that run.",
				"Its replicas count for nothing there. If most stores confirm that it has missed a recovery, it catches up by itself.",
				"If this lasts for a minute, stop it, move its folder aside, and start it on an empty one. Stop no other meta node meanwhile."})
		// Without a root group no node can report, and that problem has been named already.
		case leaders[roster.RootGroup] != nil && (node.Down || node.Incarnation != report.Incarnation):
			problems = append(problems, Problem{node.Name + " has not yet reported to the root group.",
				"It tries every second.", "If this lasts, check that it can reach the meta nodes."})
		case outrun > 0:
			problems = append(problems, Problem{fmt.Sprintf("%s cannot catch up in %d groups: while it takes a snapshot, they write more than their leaders can keep for it.", node.Name, outrun),
				"It is sent one snapshot after another.", "Lower the load until it has caught up, and check its disk and network. Stop no other meta node meanwhile."})
		case behind > 0:
			problems = append(problems, Problem{fmt.Sprintf("%s is behind in %d groups.", node.Name, behind),
				"It is catching up, and counts for less in a quorum until it has.", "Stop no other meta node meanwhile."})
		}
	}
	return append(problems, o.slowDiskProblems()...)
}

// lag counts the groups in which a voter is behind, and those in which it cannot catch up.
func lag(node *roster.Node, report *Report, accounts map[uint32]*GroupReport) (behind, outrun int) {
	for group, leader := range accounts {
		// For a moment after a quick restart, a leader still goes by what the node's last incarnation said.
		// So the node must say so too. On an empty disk, it may have no replica yet.
		confirmed := slices.ContainsFunc(report.GetGroups(), func(own *GroupReport) bool { return own.Group == group && !own.Unconfirmed })
		if slices.Contains(leader.Voters, node.Id) && (!confirmed || !slices.Contains(leader.CaughtUp, node.Id)) {
			behind++
		}
		if slices.Contains(leader.Outrun, node.Id) {
			outrun++
		}
	}
	return behind, outrun
}

// withFollowers adds a follower's list of voters for each group whose leader has not reported, as when it changed
// between two nodes' reports. Nobody knows who lags then, but each voter still knows whether it is confirmed.
func (o observation) withFollowers(leaders map[uint32]*GroupReport) map[uint32]*GroupReport {
	accounts := maps.Clone(leaders)
	for _, report := range o.reports {
		for _, group := range report.GetGroups() {
			if group.Follows && accounts[group.Group] == nil {
				accounts[group.Group] = &GroupReport{Voters: group.Voters, CaughtUp: group.Voters}
			}
		}
	}
	return accounts
}

func badDisk(what string) Problem {
	return Problem{what, "Writes go to the other stores. After a minute its slabs are copied to them, unless the disk works again.",
		"Read the store's log and the kernel's. Mend the disk, or replace it and start the store on an empty directory."}
}

func (o observation) down(node *roster.Node) Problem {
	doing := map[config.Role]string{
		config.Meta:     "The other replicas carry on without it, if there are enough.",
		config.Store:    "Writes go to the other stores. After a minute its slabs are copied to them.",
		config.Gateway:  "Its leases will lapse, and what it left unfinished will be reclaimed.",
		config.Repacker: "Other repackers, if there are any, take over its files.",
	}
	advice := `Start it again; an empty directory will do if its disk is lost. If it is gone for good, run "quarry node replace ` + node.Name + `".`
	if node.Role == string(config.Meta) {
		advice += " Restart no other meta node meanwhile."
	}
	if !node.Down && o.withFollowers(Leaders(o.reports))[roster.RootGroup] != nil {
		advice = "The meta nodes have heard it lately, so if it runs, check the network between it and this gateway. If it has stopped: " + advice
	}
	return Problem{node.Name + " does not answer.", doing[config.Role(node.Role)], advice}
}

func (o observation) clockProblems() []Problem {
	timeUnknown, held := 0, 0
	for _, leader := range Leaders(o.reports) {
		if leader.HeldByClocks {
			held++
		}
		if leader.TimeUnknown {
			timeUnknown++
		}
	}
	if timeUnknown == 0 && held > 0 {
		return []Problem{{
			fmt.Sprintf("Metadata groups do not move (%d of %d): most of the meta nodes that are to hold them have wrong clocks.", held, len(o.roster.Groups)),
			"They keep their present replicas, rather than let a file expire early.", "Set the meta nodes' clocks.",
		}}
	}
	if timeUnknown == 0 {
		return nil
	}
	return []Problem{{
		fmt.Sprintf("Metadata groups cannot tell the time (%d of %d): their nodes' clocks disagree, and the node that could settle it is missing.", timeUnknown, len(o.roster.Groups)),
		"They refuse what depends on the time, such as reads of files that may have expired, and perhaps all writes, rather than let a file expire early.",
		"Set the meta nodes' clocks, or bring back the one that is down.",
	}}
}

// slabScans sums up the groups' repair scans, and counts the shards that have no current one.
func (o observation) slabScans() (sum *GroupReport, unsurveyed int64) {
	sum = new(GroupReport)
	epoch, current := o.roster.StoresEpoch(), map[uint32]*GroupReport{}
	for _, report := range o.reports {
		for _, group := range report.GetGroups() {
			if group.ScannedEpoch == epoch {
				current[group.Group] = group
			}
		}
	}
	for group, leader := range Leaders(o.reports) {
		scan := leader
		if scan.ScannedEpoch != epoch && current[group] != nil {
			scan = current[group] // The last leader's.
		}
		sum.UnderReplicatedSlabs += scan.UnderReplicatedSlabs
		sum.UnreadableSlabs += scan.UnreadableSlabs
		sum.RackBoundSlabs += scan.RackBoundSlabs
		sum.ZoneBoundSlabs += scan.ZoneBoundSlabs
		sum.TooWideSlabs, sum.UnfitSlabs = sum.TooWideSlabs+scan.TooWideSlabs, sum.UnfitSlabs+scan.UnfitSlabs
		sum.ZonesUnchecked = sum.ZonesUnchecked || scan.ZonesUnchecked
		if group != roster.RootGroup && scan.ScannedEpoch != epoch {
			unsurveyed++
		}
	}
	return sum, unsurveyed
}

func (o observation) slabProblems() (problems []Problem) {
	scans, unsurveyed := o.slabScans()
	underReplicated, unreadable, rackBound := scans.UnderReplicatedSlabs, scans.UnreadableSlabs, scans.RackBoundSlabs
	if o.lostSlabs > 0 {
		problems = append(problems, Problem{fmt.Sprintf("At least %d slabs are gone, though files need them: the metadata has forgotten writes.", o.lostSlabs),
			"Reads that need them fail. It cannot be mended.",
			`Was more than one meta disk rolled back? "quarry fsck" names the files. Replace or delete those that it calls lost.`})
	}
	if unreadable > 0 {
		advice := "Bring back the stores that are down, with their disks."
		if emptied := placement.Emptied(o.roster); len(emptied) > 0 {
			advice += " These started on empty folders or old copies, so check that their disks are mounted: " + strings.Join(emptied, ", ") +
				". Keep those folders until the cluster is healthy, as they hold what was written meanwhile."
		}
		advice += ` If none is, the copies are damaged: "quarry fsck" names the files. Replace or delete those that it calls lost.`
		problems = append(problems, Problem{fmt.Sprintf("%d slabs have no copy within reach, or too few fragments.", unreadable),
			"Reads that need them fail. What can still be read of a damaged slab is moved out of it, unless repacking is paused.", advice})
	}
	if underReplicated > 0 {
		advice := "Keep at least three stores up, with free space; for stripes, as many as they are wide."
		if marked := placement.Emptied(o.roster); len(marked) >= placement.Copies {
			advice += " Slabs that rest on these stores' marked folders count too: " + strings.Join(marked, ", ") +
				`. Stripes that need them get a narrower code, unless repacking is paused or that does not fit. Delete "slabs/WITNESS.emptied" in each folder that is the right one. Keep the wrong ones, and copy their *.slab files to the real disks, overwriting nothing.`
		}
		doing := "They are being copied, the most endangered first; those of a store that is down, after a minute."
		if placement.Full(o.roster) {
			doing = "They wait for room on the stores."
		}
		if len(o.roster.AwayZones()) > 0 {
			doing += " What lies in a zone that is away is waited for."
		}
		problems = append(problems, Problem{fmt.Sprintf("%d slabs have fewer than three good copies, or lack a fragment.", underReplicated), doing, advice})
	}
	problems = append(problems, o.restripeProblems(scans)...)
	if rackBound > 0 {
		problems = append(problems, Problem{fmt.Sprintf("%d slabs would be lost with one rack, as they date from a time of fewer racks.", rackBound),
			"Their copies are being moved apart. Stripes that are too wide for the racks are repacked where they fit.",
			"If this lasts, resume repacking, or add stores or free space, above all in the smaller racks."})
	}
	if unsurveyed > 0 {
		problems = append(problems, Problem{fmt.Sprintf("%d shards have not checked their slabs since a store or a leader changed.", unsurveyed),
			"They are comparing their records with the stores.", justWait})
	}
	return problems
}
