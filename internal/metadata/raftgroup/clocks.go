package raftgroup

import (
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/task"
)

const (
	// clockTolerance is how far a leader's clock may be from the quorum's and
	// still be the one that stamps commands.
	clockTolerance = 100 * time.Millisecond
	// clockMemory is how long a reading outweighs later ones that are behind it.
	// Those have usually just spent longer on the way.
	clockMemory = 2 * time.Second
	// setBackAfter is how far a group's time must fall behind the monotonic clock for that to mean that its clocks were set back.
	setBackAfter = time.Second / 2
	// untilWitnessed is the latest time of a node that can tell it again after about a round trip.
	untilWitnessed = math.MaxInt64 - 1
	// maxPeers bounds the peers of which anything is remembered.
	maxPeers = 4096
)

// clocks estimates the peers' wall clocks, so that no single clock that jumps
// can move a group's time. Delay only makes an estimate earlier.
//
// A node that has just started may hear only two clocks that disagree. So leaders
// pass on the time that they stamp, and every node carries that on by itself.
type clocks struct {
	self, boot uint64
	rt         task.Runtime

	mu    sync.Mutex
	peers map[uint64]*peerClock
	// stoodStill is how much the local monotonic clock has missed (see suspension.go), less what
	// it has gained (see leap.go). The local times below include it.
	stoodStill time.Duration
	// doubtSince is what that clock showed when a peer found it behind, or zero once that is settled.
	doubtSince time.Duration
	// leapt is how far that clock had leapt when it showed tickedAt, at the last tick.
	leapt, tickedAt time.Duration
	leap            leapCheck
	parted          partings
	// jumpedAt is when some clock was last seen to jump ahead.
	jumpedAt       time.Duration
	ownOffsetNanos int64
	// groups keeps their times apart, as one may have a majority of wrong clocks. agreed is the last of any.
	groups map[uint32]groupTime
	agreed reading
}

// groupTime is the time that this node last told for a group, or was told by its leader.
type groupTime struct {
	reading
	// passOnUntil is how long after telling the time itself this node passes it on.
	passOnUntil time.Duration
	// toldNanos is the offset of what was told, which is no more than some clock showed.
	toldNanos int64
	// setBack is set from when that has fallen until this node has put it into a stamp.
	setBack bool
	// leaderLacksIt is set if the last heartbeat has not had the time.
	leaderLacksIt bool
}

func (t groupTime) fellTo(offsetNanos int64) bool {
	return t.setBack || t.known && time.Duration(t.toldNanos-offsetNanos) > setBackAfter
}

// takeSetBack reports, once, that a group's clocks may have been set back. Its
// stamps need not show that, as more time may have passed between two of them.
func (c *clocks) takeSetBack(group uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.groups[group]
	if !t.setBack {
		return false
	}
	t.setBack = false
	c.groups[group] = t
	return true
}

// peerClock is what is known of one peer's clocks.
type peerClock struct {
	reading
	roundTrip
	leapWitness
	comparison
	// trip is as far behind the local clock as a round trip takes.
	trip reading
	// This node has been sending it envelopes from askedSince to askedAt, without an answer or a long pause.
	askedSince, askedAt time.Duration
	// settingNanos is its wall clock less its monotonic one. It changes only when the former is set.
	settingNanos int64
}

// reading is a clock as an offset to the local one that never jumps.
type reading struct {
	known       bool
	offsetNanos int64
	// heardAt is when the clock was last heard, with this reading or a rejected one.
	takenAt, heardAt time.Duration
}

// after returns the reading once the clock has been heard again.
func (r reading) after(unixNanos int64, elapsed time.Duration) reading {
	offset := unixNanos - int64(elapsed)
	switch behind, silence := time.Duration(r.offsetNanos-offset), elapsed-r.heardAt; {
	case r.known && behind > 0 && silence > clockMemory && behind <= silence+clockMemory:
		// It may have waited all through the silence, as it does when this process is paused.
		r.takenAt = elapsed
	case !r.known || behind <= 0 || elapsed-r.takenAt > clockMemory:
		r.offsetNanos, r.takenAt = offset, elapsed
	}
	r.known, r.heardAt = true, elapsed
	return r
}

func newClocks(self uint64, rt task.Runtime) *clocks {
	return &clocks{self: self, boot: rt.Random() | 1, rt: rt, peers: map[uint64]*peerClock{}, groups: map[uint32]groupTime{}}
}

// sign writes this node's times on an envelope, for its peer to hear.
func (c *clocks) sign(e *Envelope, to uint64) {
	// In this order, a pause between the two is like a delay on the way.
	e.ClockUnixNanos = c.rt.Now().UnixNano()
	e.ElapsedNanos, e.Boot = int64(c.rt.Elapsed()), c.boot
	c.mu.Lock()
	defer c.mu.Unlock()
	e.LeaptNanos = int64(c.leaptBy(time.Duration(e.ElapsedNanos)))
	if p := c.peers[to]; p != nil {
		e.EchoBoot, e.EchoElapsedNanos, e.EchoHeardNanos = p.boot, int64(p.sent), int64(p.arrived)
	}
	if c.checksLeap(time.Duration(e.ElapsedNanos)) {
		return
	}
	elapsed := time.Duration(e.ElapsedNanos) + c.stoodStill
	for _, m := range e.Messages {
		if m.kind() != raftpb.MsgHeartbeat && m.kind() != raftpb.MsgHeartbeatResp || c.doubtSince != 0 {
			continue
		}
		if agreed := c.groups[m.Group]; m.kind() == raftpb.MsgHeartbeat && elapsed < agreed.passOnUntil || m.kind() == raftpb.MsgHeartbeatResp && agreed.leaderLacksIt {
			m.AgreedUnixNanos = int64(elapsed) + agreed.offsetNanos
		}
	}
	if p := c.peers[to]; p != nil {
		if p.askedAt <= p.heardAt || elapsed-p.askedAt > clockMemory {
			p.askedSince = elapsed
		}
		p.askedAt = elapsed
	}
}

func (c *clocks) hear(e *Envelope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	monotonic := c.rt.Elapsed()
	c.noticeLeap(monotonic)
	p := c.peers[e.From]
	switch {
	case p == nil && len(c.peers) >= maxPeers:
		return
	case p == nil || p.boot != e.Boot:
		p = &peerClock{}
		c.peers[e.From] = p
	case time.Duration(e.ElapsedNanos) < p.sent: // It was overtaken.
		return
	}
	if c.compareMonotonic(&p.roundTrip, e, monotonic); e.EchoBoot == c.boot {
		c.measureGain(p, e, monotonic)
	}
	if doubt := c.inDoubt(monotonic); c.checksLeap(monotonic) || doubt {
		return
	}
	c.measureParting(p, e, monotonic)
	c.measureTrip(p, e, monotonic)
	elapsed, before, setting := monotonic+c.stoodStill, p.reading, e.ClockUnixNanos-e.ElapsedNanos
	p.offsetNanos -= max(p.settingNanos-setting, 0) // A clock that was set back has not just been slow to arrive.
	// Nor has one that is behind even by a round trip.
	if e.EchoBoot == c.boot && p.echoed > p.boundsFrom {
		p.offsetNanos = min(p.offsetNanos, setting+e.EchoHeardNanos-int64(p.echoed+c.stoodStill))
	}
	p.reading, p.settingNanos = p.after(e.ClockUnixNanos, elapsed), setting
	if !before.known || time.Duration(p.offsetNanos-before.offsetNanos) > clockTolerance {
		c.jumpedAt = elapsed
	}
	for _, m := range e.Messages {
		if m.Group < maxGroups && (m.kind() == raftpb.MsgHeartbeat || m.AgreedUnixNanos != 0) {
			c.hearAgreed(m, elapsed)
		}
	}
}

// hearAgreed takes a group's time from its leader. A leader that has just started takes it from a follower, which tells it when a heartbeat lacks it.
func (c *clocks) hearAgreed(m *Message, elapsed time.Duration) {
	t, fromLeader := c.groups[m.Group], m.kind() == raftpb.MsgHeartbeat
	switch {
	case m.AgreedUnixNanos == 0 && t.known:
		t.leaderLacksIt = true
		c.groups[m.Group] = t
	case m.AgreedUnixNanos != 0 && (fromLeader || !t.known):
		c.agreed = t.after(m.AgreedUnixNanos, elapsed)
		c.groups[m.Group] = groupTime{reading: c.agreed, toldNanos: c.agreed.offsetNanos, setBack: !fromLeader || t.fellTo(c.agreed.offsetNanos)}
	}
}

// timeOf returns a peer's time. Its clock may have been corrected since it was heard, and two clocks that were ahead in turn
// must not pass for a majority. So after a long silence, or another clock's jump, it takes the time no further than was agreed.
// But a peer that is evidently down may also have been the first to be right, so its time may be as late as its last reading.
func (c *clocks) timeOf(p *peerClock, agreed reading, elapsed time.Duration) (surely, perhaps int64) {
	last := int64(elapsed) + p.offsetNanos
	if current := p.heardAt >= c.jumpedAt && elapsed-p.heardAt <= clockMemory; current || !agreed.known {
		return last, last
	}
	surely = min(last, int64(elapsed)+agreed.offsetNanos)
	if down := p.askedAt > p.heardAt && p.askedAt-p.askedSince > clockMemory && elapsed-p.askedAt <= clockMemory; down {
		return surely, last
	}
	return surely, surely
}

// tell returns the time by the voters' clocks, in Unix nanoseconds: the latest that a
// majority has reached, or the local one if that is close to it. If it cannot tell,
// now is zero and latest is as late as it may be. Otherwise the two are the same,
// unless the nodes' monotonic clocks have parted (see parting.go), or a slow link hides which is right (see slowlink.go).
func (c *clocks) tell(group uint32, voters []uint64) (now, latest int64) {
	times, lateTimes := make([]int64, 0, 8), make([]int64, 0, 8)
	c.mu.Lock()
	defer c.mu.Unlock()
	own, elapsed := c.rt.Now().UnixNano(), c.rt.Elapsed()
	switch {
	case len(voters) == 1 && (c.checksLeap(elapsed) || c.inDoubt(elapsed)): // No peer need ever answer.
		return own, own
	case c.mayHaveLeapt(voters, elapsed) || c.inDoubt(elapsed):
		return 0, untilWitnessed
	}
	elapsed += c.stoodStill
	if time.Duration(own-int64(elapsed)-c.ownOffsetNanos) > clockTolerance {
		c.jumpedAt = elapsed
	}
	c.ownOffsetNanos = own - int64(elapsed)
	agreed := c.groups[group].reading
	for _, node := range voters {
		if node == c.self {
			times, lateTimes = append(times, own), append(lateTimes, own)
		} else if p := c.peers[node]; p != nil && p.known {
			surely, perhaps := c.timeOf(p, agreed, elapsed)
			times, lateTimes = append(times, surely), append(lateTimes, perhaps)
		}
	}
	majority := len(voters)/2 + 1
	if len(times) < majority {
		return 0, math.MaxInt64
	}
	slices.Sort(times)
	slices.Sort(lateTimes)
	// Clocks that were never heard might side with a slow one or with a fast one.
	reached, latest := times[len(times)-majority], times[len(voters)-majority]
	switch {
	case countNear(times, reached) >= majority:
	case agreed.known:
		reached = max(reached, int64(elapsed)+agreed.offsetNanos)
	case time.Duration(latest-reached) > clockTolerance:
		return 0, latest
	}
	c.agreed = reading{known: true, offsetNanos: reached - int64(elapsed), takenAt: elapsed, heardAt: elapsed}
	reached = min(reached, slices.Max(times)) // What was carried on cannot be ahead of every clock.
	// A node that has started, and has not been told the time, does not know what happened meanwhile.
	told := reached - int64(elapsed)
	c.groups[group] = groupTime{reading: c.agreed, passOnUntil: elapsed + clockMemory, toldNanos: told, setBack: !agreed.known || c.groups[group].fellTo(told)}
	earliest, latest := c.widen(voters, own, reached, elapsed)
	if latest = max(latest, lateTimes[len(times)-majority], c.allowForDelays(voters, own, reached, elapsed)); time.Duration(latest-earliest) > clockTolerance {
		return earliest, latest
	}
	if time.Duration(own-reached).Abs() <= clockTolerance {
		return own, own
	}
	return reached, reached
}

// mostDiffer reports whether a majority of some nodes' clocks is known to be off from a time, by more than a delay explains.
func (c *clocks) mostDiffer(nodes []uint64, now int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	differing, elapsed := 0, c.rt.Elapsed()+c.stoodStill
	for _, node := range nodes {
		theirs := now
		if p := c.peers[node]; node == c.self {
			theirs = c.rt.Now().UnixNano()
		} else if p != nil && p.known {
			theirs = int64(elapsed) + p.offsetNanos
		}
		if time.Duration(theirs-now).Abs() > clockMemory {
			differing++
		}
	}
	return 2*differing > len(nodes)
}

func countNear(times []int64, to int64) (count int) {
	for _, t := range times {
		if time.Duration(t-to).Abs() <= clockTolerance {
			count++
		}
	}
	return count
}
