package faults

import (
	"slices"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A fault is prepared on a healthy cluster: victims are chosen and disks are
// copied. What that returns does the harm and undoes it.
type fault struct {
	kind    string
	prepare func() (strike func())
}

func (n *nemesis) faults() []fault {
	return []fault{
		{"kill a store", func() func() { return n.kill(n.any("store")) }},
		{"kill the meta leader", func() func() { return n.kill(n.leader()) }},
		{"kill a gateway", func() func() { return n.kill(n.any("gateway")) }},
		{"kill the repacker", func() func() { return n.kill(n.any("repacker")) }},
		{"kill all", func() func() { return n.kill(n.cluster.Nodes...) }},
		{"pause a store", func() func() { return n.pause(outage, n.any("store")) }},
		{"pause the meta leader", func() func() { return n.pause(outage, n.leader()) }},
		{"pause the repacker", func() func() { return n.pause(outage, n.any("repacker")) }},
		{"cut off a store", func() func() { return n.cutOff(n.any("store")) }},
		{"cut off the leader and a gateway", func() func() { return n.cutOff(n.leader(), n.any("gateway")) }},
		{"deafen the leader to its peers", func() func() { return n.deafen(n.leader()) }},
		{"empty a store's disk", func() func() { return n.empty(n.any("store")) }},
		{"empty a meta disk", func() func() { return n.empty(n.leader()) }},
		{"roll back a store", func() func() { return n.rollBack(n.any("store")) }},
		{"roll back a meta disk", func() func() { return n.rollBack(n.leader()) }},
		{"old disk meets restarted peer", n.oldDiskMeetsRestartedPeer},
		{"old disk meets paused leader", n.oldDiskMeetsPausedLeader},
		{"a storm of overlapping faults", func() func() { return n.storm }},
		{"pause one of each beyond leases", func() func() {
			return n.pause(beyondLeases, n.any("gateway"), n.any("repacker"), n.any("store"), n.leader())
		}},
	}
}

func (n *nemesis) kill(victims ...*node) func() { return n.killFor(outage, victims...) }

func (n *nemesis) killFor(length time.Duration, victims ...*node) func() {
	return func() {
		if len(victims) > 1 {
			testcluster.PauseTogether(n.t, victims...) // so that none outlives another
		}
		n.each(victims, (*node).Kill)
		time.Sleep(length)
		n.each(victims, (*node).Restart)
	}
}

func (n *nemesis) pause(length time.Duration, victims ...*node) func() {
	return func() {
		testcluster.PauseTogether(n.t, victims...)
		time.Sleep(length)
		n.each(victims, (*node).Resume)
	}
}

// cutOff leaves the victims with each other, and with the clients.
func (n *nemesis) cutOff(victims ...*node) func() { return n.cutOffFor(ordeal, victims...) }

func (n *nemesis) cutOffFor(length time.Duration, victims ...*node) func() {
	others := slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(other *node) bool { return slices.Contains(victims, other) })
	return func() {
		n.separate(victims, others)
		time.Sleep(length)
		n.board.Heal()
	}
}

// deafen lets the victim's peers hear it, and gateways reach it, while it hears no peer.
func (n *nemesis) deafen(victim *node) func() {
	return func() {
		n.cut(n.cluster.Role("meta"), []*node{victim})
		time.Sleep(ordeal)
		n.board.Heal()
	}
}
