package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Message suppression and quiescence keep an idle group almost silent.
//
// The library sends much that changes nothing. Leaving a message out is always
// safe, as the network may lose any: these rules decide only what is worth its cost.

// worthSending reports whether a leader's message should leave now.
func (l *leadership) worthSending(to uint64, m *Message) (worth bool) {
	f := l.followers[to]
	switch {
	case f == nil || m.kind() != raftpb.MsgApp && m.kind() != raftpb.MsgHeartbeat:
		return true
	case m.kind() == raftpb.MsgApp:
		worth = f.needsAppend(m, l.now)
	case m.Reads > f.read:
		worth = !l.reads.holdsBack(to, f, m)
	default:
		worth = l.needsHeartbeat(f, m.Commit)
	}
	if worth {
		f.commitSent = max(f.commitSent, m.Commit)
	}
	return worth
}

// isIdleAppend reports, before a message is converted, that needsAppend would be false of it. That holds for half of all.
func (l *leadership) isIdleAppend(m *raftpb.Message) bool {
	f := l.followers[m.GetTo()]
	return f != nil && m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 && f.lacksNoAppend(l.now)
}

func (f *follower) lacksNoAppend(tick int) bool {
	return f.recoveryState == Confirmed && (!f.heartbeatSinceAppend || f.entriesTick == tick)
}

// needsAppend is false of most appends without entries. The library sends one to
// announce each commit, which would double the messages, though the next append
// or heartbeat says the same. One a tick is enough to find a lost append, and
// only the answer to a heartbeat can show that one may be lost. Within the tick of the
// append it shows nothing, as that answer does not wait for the disk. A follower that
// waits to be confirmed is told of commits all the same.
func (f *follower) needsAppend(m *Message, tick int) bool {
	if len(m.Entries) > 0 {
		f.heartbeatSinceAppend, f.entriesTick = false, tick
		return true
	}
	if f.lacksNoAppend(tick) {
		return false
	}
	last := f.emptyAppendTick
	f.emptyAppendTick = tick
	return last != tick
}

// needsHeartbeat spares a follower that lacks nothing all but one heartbeat in idleHeartbeatTicks.
// The host's ticks choose which, so that its groups still share their envelopes. A
// heartbeat that gets no answer is repeated at every tick.
func (l *leadership) needsHeartbeat(f *follower, commit uint64) bool {
	lacks := f.recoveryState != Confirmed || f.appended < l.known.lastIndex || f.commitSent < commit
	return lacks || l.now-f.heardTick > idleHeartbeatTicks || l.hostTicks.Load()%idleHeartbeatTicks == 0
}

// mayQuiesce reports whether a leader can leave out a tick altogether, because no read
// or transfer is under way and none of its heartbeats would be sent.
func (l *leadership) mayQuiesce() bool {
	if l.own().recoveryState != Confirmed || l.reads.asking != nil || l.timeUnknown {
		return false
	}
	for _, nodes := range [][]uint64{l.known.members.voters, l.known.members.learners} {
		for _, node := range nodes {
			if node != l.self && l.needsHeartbeat(l.followers[node], l.known.commit) {
				return false
			}
		}
	}
	// The library counts ticks to give up a transfer. A group of one has no heartbeats to wake it.
	return l.hostTicks.Load()%idleHeartbeatTicks != 0 && l.node.BasicStatus().LeadTransferee == raft.None
}
