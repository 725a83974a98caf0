package raftgroup

import (
	"maps"
	"testing"
)

// No process can be copied in a test, so this one copies what a node knows of its peers.
func TestARevertedNodeIsNoticedHoweverMuchItHasWrittenAlone(t *testing.T) {
	const a, b, c = 1, 2, 3
	nodes := map[uint64]*sequences{}
	start := func(id uint64, random uint32) {
		nodes[id] = &sequences{start: random, peers: map[uint64]peerSequence{}}
	}
	written := uint64(0)
	send := func(from, to uint64) (reverted bool) {
		written++
		e := &Envelope{From: from, Sequence: written}
		nodes[from].sign(e, to)
		defer nodes[to].catchUp(e)
		return nodes[to].hear(e)
	}
	talk := func(x, y uint64) {
		t.Helper()
		for range 3 {
			if send(x, y) || send(y, x) {
				t.Fatal("a node is taken for reverted")
			}
		}
	}
	start(a, 10)
	start(b, 20)
	start(c, 30)
	talk(a, b)
	snapshot := maps.Clone(nodes[a].peers)
	talk(a, b)

	nodes[a].peers = snapshot
	for range 100 {
		talk(a, c) // It knows no better.
		send(a, b)
	}
	if !send(b, a) {
		t.Fatal("the revert went unnoticed")
	}
	talk(a, b)
	for _, random := range []uint32{5, 15} {
		start(a, random)
		talk(b, a)
	}
}
