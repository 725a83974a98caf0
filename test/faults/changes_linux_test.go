package faults

import (
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/testcluster"
)

const (
	// bear begins the name of a fault through which the cluster promises to serve.
	bear = "bear "

	// siege is long enough to tell a write that waits for an election, or
	// for a client's timeout, from one that waits for the end of the fault.
	siege = 20 * time.Second

	// repairWait is how long a store is down before it is repaired around.
	repairWait = time.Minute
)

// changes takes a cluster of three racks from three replicas to five and back,
// and through several stores, while nodes and racks fail. Most of the faults
// strike while something is on the move.
func (n *nemesis) changes() []fault {
	now := func(strike func()) func() func() { return func() func() { return strike } }
	return []fault{
		{"kill a meta node while two join", now(func() {
			n.add("meta", "rack-1")
			n.add("meta", "rack-2")
			n.kill(n.leader())()
		})},
		{bear + "a dead rack, of 3 replicas", func() func() { return n.killFor(siege, n.rack("rack-3")...) }},
		{"empty the stores of a rack", now(func() { n.emptyAll(n.inRack("rack-2", "store")) })},
		{"kill all on the way to 5 replicas", func() func() {
			n.each(n.inRack("rack-2", "store"), (*node).Vouch) // They have healed without, but later drains would wait.
			return n.during(func() { n.kill(n.cluster.Nodes...)() }, "replicas", "5")
		}},
		{bear + "two dead meta nodes of 5", func() func() { return n.killFor(siege, n.metasByLeads()[:2]...) }},
		{bear + "a rack that is cut off", func() func() { return n.cutOffFor(siege, n.rack("rack-1")...) }},
		{"kill a store that is drained", now(func() {
			n.add("store", "rack-1")
			n.during(n.kill(n.cluster.Node("store-1")), "drain", "store-1")()
			n.cluster.ChangeNodes(n.t, "remove", "store-1")
		})},
		{"replace a dead store", now(func() { n.replaceDead("store-2") })},
		{"replace a dead meta node", now(func() { n.replaceDead("meta-1") })},
		{bear + "a paused rack", func() func() { return n.pause(siege, n.rack("rack-2")...) }},
		{"roll back a store with fragments", func() func() { return n.rollBack(n.cluster.Node("store-3")) }},
		{"a storm on the way to 3 replicas", now(n.during(n.storm, "replicas", "3"))},
		{"a storm while a meta node drains", now(n.during(n.storm, "drain", "meta-2"))},
		{"a storm while stripes narrow", now(n.during(n.storm, "drain", "store-6"))},
		{"remove what was drained", now(func() {
			n.cluster.ChangeNodes(n.t, "remove", "meta-2")
			n.cluster.ChangeNodes(n.t, "remove", "store-6")
		})},
		{bear + "a dead rack, after shrinking", func() func() { return n.killFor(siege, n.rack("rack-1")...) }},
	}
}

// loseStore kills a store for good, and leaves the cluster to make up for it alone.
// The store is removed only after clients have had time to see the result.
func (n *nemesis) loseStore(victim *node) {
	start := n.recorder.Now()
	victim.Kill(n.t)
	time.Sleep(repairWait)
	n.cluster.WaitFsck(n.t, "full redundancy without "+victim.Name, func(fsck testcluster.Fsck) bool { return fsck.UnderReplicatedChunks == 0 })
	end := n.recorder.Now()
	n.recorder.Record(history.Event{Fault: &history.Fault{Kind: "lose a store for good", Start: start, End: end, Lost: victim.Name}})
	n.t.Logf("%s was made up for after %.1f s", victim.Name, (end - start).Seconds())
	time.Sleep(promise.Unattended)
	n.cluster.ChangeNodes(n.t, "remove", victim.Name)
}

// during begins a change of the nodes, strikes, and sees the change through.
func (n *nemesis) during(strike func(), change ...string) func() {
	return func() {
		n.cluster.ChangeNodes(n.t, append(change, "--no-wait")...)
		strike()
		n.cluster.WaitStatus(n.t, "every node", func(s status) bool {
			return !slices.ContainsFunc(n.cluster.Nodes, func(node *node) bool { return !s.Node(node.Name).Up })
		})
		n.cluster.ChangeNodes(n.t, change...)
	}
}

// add does not wait for what then moves to the new node.
func (n *nemesis) add(role, rack string) { n.admit("add", role, "--rack", rack, "--no-wait") }

func (n *nemesis) replaceDead(name string) {
	n.cluster.Node(name).Kill(n.t)
	n.admit("replace", name)
}

// admit runs a change that starts a new node, and restarts that behind the switchboard.
func (n *nemesis) admit(change ...string) {
	defer n.board.Welcome()()
	known := slices.Clone(n.cluster.Nodes)
	n.cluster.ChangeNodes(n.t, change...)
	for _, node := range n.cluster.Nodes {
		if !slices.Contains(known, node) {
			plugIn(n.t, n.board, node)
			node.Restart(n.t)
		}
	}
}

func (n *nemesis) rack(name string) (nodes []*node) {
	for _, member := range n.cluster.Members(n.t).Nodes {
		if member.Rack == name {
			nodes = append(nodes, n.cluster.Node(member.Name))
		}
	}
	return nodes
}

func (n *nemesis) inRack(name, role string) []*node {
	return slices.DeleteFunc(n.rack(name), func(node *node) bool { return node.Role != role })
}

func (n *nemesis) emptyAll(victims []*node) {
	n.each(victims, (*node).Kill)
	n.each(victims, (*node).Wipe)
	n.each(victims, (*node).Restart)
}
