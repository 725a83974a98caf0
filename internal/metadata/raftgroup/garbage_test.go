package raftgroup_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// survives hands bytes to a handler of every node, and lets them run on.
func survives(t *testing.T, route string, requests ...[]byte) {
	_, err := playSeed(1, 3, func(c *cluster) {
		for _, request := range requests {
			for _, n := range c.nodes {
				mux := rpc.Mux{}
				n.host.Register(mux)
				c.on(n, func(ctx context.Context) { _, _ = mux[route](ctx, request) })
			}
		}
		c.sleep(2 * time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func FuzzEnvelope(f *testing.F) {
	for kind := range int32(24) {
		for _, m := range []*raftgroup.Message{
			{Term: 2, Index: 1000, Commit: 1000, Reads: 1000},
			{Term: 2, LogTerm: 2, Index: 3, Reject: true, RejectHint: 1000},
			{Term: 9, LogTerm: 2, Index: 5, Commit: 9, Entries: []*raftgroup.Entry{{Term: 9}, {Term: 9, ChangesMembers: true}}},
		} {
			m.Group, m.Type = theGroup, kind
			f.Add(rpc.Marshal(&raftgroup.Envelope{From: 1 + uint64(kind)%3, Messages: []*raftgroup.Message{m}}))
		}
	}
	f.Fuzz(func(t *testing.T, request []byte) { survives(t, "raft.envelope", request) })
}

func FuzzPage(f *testing.F) {
	for _, voters := range [][]uint64{nil, {1, 2, 3}, {2, 2}, {0}, {1}} {
		f.Add(rpc.Marshal(&raftgroup.Page{
			From: 2, Group: theGroup, Term: 9, Transfer: 1, Pairs: []*raftgroup.Pair{{Key: []byte("k")}},
			State: &raftgroup.State{Index: 50, Term: 9, Voters: voters, Learners: []uint64{4}},
		}))
	}
	f.Fuzz(func(t *testing.T, request []byte) { survives(t, "raft.page", request, request) })
}
