package raftgroup

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// maxApplyingRounds is where a slow machine makes readers share larger rounds.
const maxApplyingRounds = 16

// reads are a leader's rounds of ReadIndex. One is under way at a time, and
// all who come meanwhile share the next.
type reads struct {
	rounds   uint64
	forming  *readRound
	asking   *readRound
	applying []*readRound // confirmed, and waiting for their index to be applied
}

type readRound struct {
	number, index uint64
	done          chan struct{}
	err           error
}

func (g *group) joinRead() (*readRound, error) {
	if g.lead == nil {
		return nil, g.notLeader()
	}
	r := &g.lead.reads
	if r.forming == nil {
		r.rounds++
		r.forming = &readRound{number: r.rounds, done: make(chan struct{})}
	}
	round := r.forming
	g.advanceReads()
	return round, nil
}

func (g *group) advanceReads() {
	// Until then the commit index may be behind an earlier leader's, which the
	// library overlooks in a group of one.
	if !g.established() {
		return
	}
	r := &g.lead.reads
	for len(r.applying) > 0 && r.applying[0].index <= g.applied.Index {
		close(r.applying[0].done)
		r.applying = r.applying[1:]
	}
	if r.asking == nil && r.forming != nil && len(r.applying) < maxApplyingRounds {
		r.asking, r.forming = r.forming, nil
		g.askForRead()
	}
}

func (g *group) askForRead() {
	g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, g.lead.reads.asking.number))
}

func (g *group) readConfirmed(read raft.ReadState) {
	if g.lead == nil {
		return
	}
	r := &g.lead.reads
	if r.asking == nil || r.asking.number != binary.LittleEndian.Uint64(read.RequestCtx) {
		return
	}
	r.asking.index = read.Index
	r.applying, r.asking = append(r.applying, r.asking), nil
	g.advanceReads()
}

func (r *reads) fail(err error) {
	for _, round := range append(r.applying, r.asking, r.forming) {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
}
