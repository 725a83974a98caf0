package inspect

import (
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// sound is a healthy cluster of two meta nodes, of which the first leads both groups, and a store.
func sound() observation {
	nodes := &roster.Roster{Groups: []*roster.Group{{}, {}}, Nodes: []*roster.Node{
		{Id: 1, Name: "meta-1", Role: "meta"}, {Id: 2, Name: "meta-2", Role: "meta"}, {Id: 3, Name: "store-1", Role: "store"},
	}}
	o := observation{roster: nodes, reports: []*Report{{}, {}, {}}, summaries: []*catalog.Answer{{}}}
	for group := range uint32(2) {
		both := []uint64{1, 2}
		o.reports[0].Groups = append(o.reports[0].Groups, &GroupReport{
			Group: group, Term: 2, Leads: true, Voters: both, CaughtUp: both, ScannedEpoch: nodes.StoresEpoch(),
		})
		o.reports[1].Groups = append(o.reports[1].Groups, &GroupReport{Group: group, Term: 2, Voters: both})
	}
	return o
}

func TestEachTroubleIsNamedOnce(t *testing.T) {
	handOver := func(o observation) {
		former, next := o.reports[0].Groups[1], o.reports[1].Groups[1]
		next.Leads, next.Term, next.CaughtUp = true, former.Term+1, former.CaughtUp
	}
	for name, c := range map[string]struct {
		change func(observation)
		// says has a few words of each problem, the worst first.
		says []string
	}{
		"none":             {func(observation) {}, nil},
		"a new start":      {func(o observation) { o.reports[2].Incarnation = 7 }, []string{"store-1 has not yet reported"}},
		"a replica lags":   {func(o observation) { o.reports[0].Groups[1].CaughtUp = []uint64{1} }, []string{"meta-2 is behind in 1 groups"}},
		"a quick restart":  {func(o observation) { o.reports[1].Groups[1].Unconfirmed = true }, []string{"meta-2 is behind in 1 groups"}},
		"an empty disk":    {func(o observation) { o.reports[1].Groups = o.reports[1].Groups[:1] }, []string{"meta-2 is behind in 1 groups"}},
		"a hung disk":      {func(o observation) { o.reports[1].Groups[1].Stalled = true }, []string{"meta-2 has been waiting for its disk"}},
		"futile snapshots": {func(o observation) { o.reports[0].Groups[1].Outrun = []uint64{2} }, []string{"meta-2 cannot catch up in 1 groups"}},
		"a shard waits":    {func(o observation) { o.reports[0].Groups[1].Waiting = "for meta-2" }, []string{"for meta-2"}},
		"a full store":     {func(o observation) { o.roster.Nodes[2].Disk = roster.Disk_DISK_FULL }, []string{"store-1 is full"}},
		"a leader changed": {handOver, nil},
		"a restart as the leader changes": {func(o observation) {
			o.reports[0].Groups[1].Leads, o.reports[0].Groups[1].Follows, o.reports[1].Groups[1].Unconfirmed = false, true, true
		}, []string{"changing their leaders (1 of 2)", "meta-2 is behind in 1 groups"}},
		"the leader had stepped down when it reported": {func(o observation) {
			o.reports[0].Groups[1].Leads, o.reports[1].Groups[1].Follows = false, true
		}, []string{"changing their leaders (1 of 2)"}},
		"the former leader had found a loss": {func(o observation) {
			handOver(o)
			o.reports[0].Groups[1].UnreadableSlabs = 4
		}, []string{"4 slabs have no copy"}},
		"a disk failed since the scan": {func(o observation) { o.roster.Nodes[2].Disk = roster.Disk_DISK_FAILED },
			[]string{"1 shards have not checked", "store-1's disk failed"}},
		"no root to report to": {func(o observation) { o.reports[0].Groups[0].Leads, o.reports[2].Incarnation = false, 7 },
			[]string{"take no requests (1 of 2)"}},
	} {
		o := sound()
		c.change(o)
		problems := o.problems()
		agree := len(problems) == len(c.says)
		for i := 0; agree && i < len(problems); i++ {
			agree = strings.Contains(problems[i].What, c.says[i])
		}
		if !agree {
			t.Errorf("%s: got %q, want %q", name, problems, c.says)
		}
	}
}

// Reviving a node may lose writes.
func TestRevivingIsAdvisedOnlyForAMissingNodeThatAQuorumNeeds(t *testing.T) {
	loseQuorum := func(o observation) {
		shard := o.reports[0].Groups[1]
		shard.Leads, shard.Waiting, shard.NoQuorum, o.summaries[0] = false, "no quorum", true, nil
	}
	for name, c := range map[string]struct {
		change       func(observation)
		what, advice string
	}{
		"a backlog":        {func(o observation) { o.reports[0].Groups[1].BacklogSeconds = 2.5 }, "are overloaded", "of meta-1"},
		"refusals":         {func(o observation) { o.reports[2].OverloadedShards = []uint32{1} }, "are overloaded", "of meta-1"},
		"a late answer":    {func(o observation) { o.summaries[0] = nil }, "did not answer in time", "of meta-1"},
		"a silent leader":  {func(o observation) { o.reports[0], o.summaries[0] = nil, nil }, "take no requests", "an election"},
		"a partition":      {loseQuorum, "take no requests", "the network"},
		"given-up folders": {func(o observation) { loseQuorum(o); o.reports[0].Groups[1].Estranged = true }, "take no requests", "quarry recover"},
		"a missing node":   {func(o observation) { loseQuorum(o); o.reports[1] = nil }, "take no requests", "revive"},
	} {
		o := sound()
		c.change(o)
		first := o.problems()[0]
		if !strings.Contains(first.What, c.what) || !strings.Contains(first.Advice, c.advice) || strings.Contains(first.Advice, "revive") != (c.advice == "revive") {
			t.Errorf("%s: %q", name, first)
		}
	}
}

func TestGroupsThatWouldStopWithOneOfThreeRacksAreNamed(t *testing.T) {
	for racks, named := range map[string]bool{"aaabc": true, "aabbc": false, "aaabb": false, "aaaaa": false} {
		o := observation{roster: &roster.Roster{Groups: []*roster.Group{{Replicas: []uint64{1, 2, 3, 4, 5}}}}}
		for i, rack := range racks {
			o.roster.Nodes, o.reports = append(o.roster.Nodes, &roster.Node{Id: uint64(i + 1), Role: "meta", Rack: string(rack)}), append(o.reports, &Report{})
		}
		if problems := fmt.Sprint(o.problems()); strings.Contains(problems, "would stop with one rack") != named {
			t.Errorf("in the racks %s, the status says %s", racks, problems)
		}
	}
}

func TestAMovingGroupIsJudgedByItsVoters(t *testing.T) {
	for voters, named := range map[string]bool{"134": false, "1345": false, "1234": true, "123": true, "13": true, "1": false} {
		leader := &GroupReport{Term: 1, Leads: true}
		for _, digit := range voters {
			leader.Voters = append(leader.Voters, uint64(digit-'0'))
		}
		o := observation{
			roster:  &roster.Roster{Groups: []*roster.Group{{Replicas: []uint64{1, 3, 4}, Moving: true}}},
			reports: []*Report{{Groups: []*GroupReport{leader}}},
		}
		for i, rack := range "aabcd" {
			o.roster.Nodes = append(o.roster.Nodes, &roster.Node{Id: uint64(i + 1), Role: "meta", Rack: string(rack)})
		}
		if problems := o.boundGroupProblems(); (problems != nil) != named {
			t.Errorf("with the voters %s, the status says %q", voters, problems)
		}
	}
}
