package faults

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/switchboard"
	"fernhill.example/quarry/test/testcluster"
)

// The sleeps here are the faults' lengths. They wait for nothing.
const (
	calm   = 2 * time.Second // of load on a healthy cluster, before each fault
	outage = 4 * time.Second // longer than an election
	ordeal = 8 * time.Second // long enough for several elections to be tried

	// beyondLeases outlasts a lease (45 s) and the wait before a repair (60 s).
	beyondLeases = 65 * time.Second
)

type (
	node   = testcluster.Node
	status = testcluster.Status
)

// nemesis does one fault at a time, and lets the cluster heal in between: the
// promises allow one stale disk at once, not two.
type nemesis struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	board    *switchboard.Switchboard
	recorder *history.Recorder
	random   *rand.Rand
}

func (n *nemesis) run(faults []fault, rounds int) {
	for range rounds {
		for _, fault := range faults {
			time.Sleep(calm)
			strike := fault.prepare()
			start := n.recorder.Now()
			strike()
			end := n.recorder.Now()
			n.recorder.Record(history.Event{Fault: &history.Fault{Kind: fault.kind, Start: start, End: end, Bearable: strings.HasPrefix(fault.kind, bear)}})
			n.t.Logf("%s %s for %.1f s", time.Unix(0, int64(start)).Format("15:04:05.000"), fault.kind, (end - start).Seconds())
			n.cluster.WaitHealthy(n.t)
			n.t.Logf("%12s healthy %.1f s later", "", (n.recorder.Now() - end).Seconds())
		}
		n.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	}
	time.Sleep(calm)
}

func (n *nemesis) any(role string) *node {
	nodes := n.cluster.Role(role)
	return nodes[n.random.IntN(len(nodes))]
}

// metasByLeads returns the meta nodes, the one that leads most shards first.
func (n *nemesis) metasByLeads() []*node {
	status, metas := n.cluster.Status(n.t), n.cluster.Role("meta")
	slices.SortStableFunc(metas, func(a, b *node) int {
		return cmp.Compare(status.Node(b.Name).Leads, status.Node(a.Name).Leads)
	})
	return metas
}

func (n *nemesis) leader() *node { return n.metasByLeads()[0] }

// cut holds back what the senders send to the receivers.
func (n *nemesis) cut(senders, receivers []*node) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				n.board.Cut(sender.Name, receiver.Name)
			}
		}
	}
}

func (n *nemesis) separate(some, others []*node) {
	n.cut(some, others)
	n.cut(others, some)
}

func (n *nemesis) each(nodes []*node, do func(*node, testing.TB)) {
	for _, node := range nodes {
		do(node, n.t)
	}
}
