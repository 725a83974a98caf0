package raftgroup

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/sidefile"
)

// A start does not read all of a replica's side files, so a rotten block may come to light at any time.
//
//   - If a command needs it, the replica can apply nothing more, now or after a restart. It keeps its log and its vote until another
//     replica leads, and then starts again empty. That is what an operator would do, but the node's other groups keep their replicas.
//   - If only a snapshot needs it, the replica leaves the lead, and so the snapshot, to another.

// rot is what a replica has found of that.
type rot struct {
	// broken is set if its machine has stopped in the middle of a command.
	broken bool
	// unfitUntilTick follows a snapshot that could not be read.
	unfitUntilTick int
}

func (g *group) isRotten() bool { return g.rot.broken || g.ticks < g.rot.unfitUntilTick }

// applyUnlessBroken is apply. A machine panics as the store does, if it cannot read its state.
func (a *applier) applyUnlessBroken(jobs []job) {
	if a.broken {
		return
	}
	defer func() {
		cause := recover()
		if err, _ := cause.(error); errors.Is(err, sidefile.ErrDamaged) {
			a.broken, a.open = true, nil // The batch has half a command, and stays open in the buffer for good.
			a.group.doUnsent(func() { a.group.breakDown(err) })
		} else if cause != nil {
			panic(cause)
		}
	}()
	a.apply(jobs)
}

func (g *group) breakDown(cause error) {
	g.logger.Error("this replica cannot read its own state. It starts again from the others, as soon as one of them leads", "cause", cause)
	g.rot.broken, g.applyingTicks = true, 0
	g.tickBroken()
}

// tickBroken leaves the replica without a leader, so that it is free to vote.
func (g *group) tickBroken() {
	if g.lead != nil {
		g.nameSuccessor()
		g.stepDown("its state is damaged", raftpb.MsgHeartbeatResp)
	}
	_ = g.node.ForgetLeader() // It has no way to fail.
}

// hearWhileBroken reports whether it has dealt with a peer's message. All that is left to the library is to vote.
func (g *group) hearWhileBroken(m *Message) bool {
	switch m.kind() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return false
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.Term >= g.known.term && g.writes.count == len(g.writes.held) { // Those behind a snapshot will never be made.
			g.startsAgain = true
			g.drop()
		}
	default:
	}
	return true
}

func (g *group) noteUnreadableSnapshot(cause error) {
	g.logger.Error("this replica cannot send a snapshot, so it leaves the lead to another", "cause", cause)
	g.rot.unfitUntilTick = g.ticks + longestUnfitTicks
}
