package faults

import (
	"os"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

func TestPromisesHoldInCells(t *testing.T) {
	if os.Getenv("QUARRY_HEAVY_TESTS") == "" {
		t.Skip("would starve its neighbours; set QUARRY_HEAVY_TESTS=1")
	}
	trial{
		cluster: testcluster.Options{Meta: 10, Stores: *stores, Gateways: 3, Repackers: 1, ExpiryGranularity: time.Second, Flags: []string{"--racks", "3", "--replicas", "5"}},
		load:    (*workload.Workload).Run,
		faults:  func(n *nemesis) { n.run(n.cellFaults(), 1) },
		check:   promise.Check,
	}.run(t)
}

// cellFaults takes two cells to one and back, while nodes and racks fail.
func (n *nemesis) cellFaults() []fault {
	return []fault{
		{"kill a cell", func() func() { return n.kill(n.cells(2)[1]...) }},
		{bear + "a dead rack, of two cells", func() func() { return n.killFor(siege, n.rack("rack-1")...) }},
		{"cut off a cell and a gateway", func() func() { return n.cutOff(append(n.cells(2)[0], n.any("gateway"))...) }},
		{"empty a meta disk", func() func() { return n.empty(n.leader()) }},
		{"a storm while the cells merge", func() func() { return n.during(n.storm, "drain", "meta-2") }},
		{"kill all while the cell splits", func() func() {
			n.cells(1)
			n.cluster.ChangeNodes(n.t, "undrain", "meta-2")
			n.cells(2)
			return n.kill(n.cluster.Nodes...)
		}},
		{"roll back a meta disk", func() func() { return n.rollBack(n.cells(2)[1][0]) }},
		{"pause one of each beyond leases", func() func() {
			return n.pause(beyondLeases, n.any("gateway"), n.any("repacker"), n.any("store"), n.leader())
		}},
	}
}

// cells waits until there are so many, and returns the meta nodes of each.
func (n *nemesis) cells(count int) [][]*node {
	n.cluster.WaitStatus(n.t, "the cells", func(s status) bool { return len(s.Cells) == count })
	cells := make([][]*node, count)
	for i, cell := range n.cluster.Status(n.t).Cells {
		for _, name := range cell.MetaNodes {
			cells[i] = append(cells[i], n.cluster.Node(name))
		}
	}
	return cells
}
