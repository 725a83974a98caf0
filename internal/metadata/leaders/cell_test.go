package leaders_test

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/leaders"
)

const (
	tick = 100 * time.Millisecond
	ms   = time.Millisecond
	// A sole leader's cores run out at fullLoad. A follower needs a third of a leader's CPU.
	fullLoad = 100.0
)

// cell is a model of meta nodes that have two shards each. What a node measures reaches its peers three ticks later.
type cell struct {
	now     time.Duration
	nodes   []*node
	leaders []uint64 // by shard
	load    float64
	// moves has the time and reason of each handover.
	moves []move
}

type move struct {
	at     time.Duration
	reason leaders.Reason
}

type node struct {
	judge *leaders.Judge
	// own is set by the test, but for the load.
	own           leaders.Node
	stuck, cutOff bool
	callTime      time.Duration
	lateCommits   int
	told          []leaders.Node
}

func newCell(size int) *cell {
	c := &cell{load: fullLoad / 2}
	for id := range uint64(size) {
		c.nodes = append(c.nodes, &node{judge: leaders.NewJudge(), own: healthy(id + 1)})
	}
	for shard := range 2 * size {
		c.leaders = append(c.leaders, uint64(shard%size+1))
	}
	return c
}

func healthy(id uint64) leaders.Node { return leaders.Node{ID: id, LogTime: 2 * ms, Trip: ms} }

func (c *cell) leads(id uint64) int {
	return len(slices.DeleteFunc(slices.Clone(c.leaders), func(leader uint64) bool { return leader != id }))
}

// soleLeader returns nil if there are several.
func (c *cell) soleLeader() *node {
	if c.leads(c.leaders[0]) < len(c.leaders) {
		return nil
	}
	return c.nodes[c.leaders[0]-1]
}

func (c *cell) run(lasts time.Duration) {
	for end := c.now + lasts; c.now < end; {
		c.now += tick
		var moves []leaders.Move
		for _, n := range c.nodes {
			m := c.measure(n)
			v := n.judge.Decide(m)
			m.Self.Stance, moves = v.Stance, append(moves, v.Moves...)
			n.told = append(n.told[max(len(n.told)-2, 0):], m.Self)
		}
		for _, m := range moves {
			c.leaders[m.Group], c.moves = m.To, append(c.moves, move{c.now, m.Reason})
		}
	}
}

func (c *cell) measure(n *node) leaders.Measurements {
	m := leaders.Measurements{Now: c.now, Self: n.own, Loaded: c.load > 0, Stuck: n.stuck, CutOff: n.cutOff, Bytes: c.load, CallTime: n.callTime}
	m.Commits, m.LateCommits = 50, n.lateCommits
	if c.load > 0 {
		m.Entries = uint64(c.now / ms)
	}
	wanted := c.load / fullLoad * (1 + 2*float64(c.leads(n.own.ID))/float64(len(c.leaders))) / 3
	if m.Self.Cores, m.Self.ReachesPanel = min(wanted, 1), !n.cutOff; wanted > 1 {
		m.Self.LongWaits, m.CallTime, m.Bytes = 0.8, 200*ms, c.load/wanted
		m.Self.WakeDelay, m.Self.LogTime, m.Self.Trip = 15*ms, m.Self.LogTime+100*ms, m.Self.Trip+20*ms
	}
	var able []uint64
	for _, peer := range c.nodes {
		if peer != n && len(peer.told) > 0 {
			if m.Peers = append(m.Peers, peer.told[0]); !peer.stuck && !peer.cutOff {
				able = append(able, peer.own.ID)
			}
		}
	}
	for shard, leader := range c.leaders {
		g := leaders.Group{ID: uint32(shard), Leader: leader, Gathers: true, Able: able}
		for i := range c.nodes {
			g.Planned = append(g.Planned, uint64((shard+i)%len(c.nodes)+1))
		}
		m.Groups = append(m.Groups, g)
	}
	return m
}

// sicknesses are by the reason that they should give.
func sicknesses() map[leaders.Reason]func(*node) {
	return map[leaders.Reason]func(*node){
		leaders.Stutters: func(n *node) { n.own.Stalled = 700 * ms },
		leaders.SlowDisk: func(n *node) { n.own.LogTime = 35 * ms },
		leaders.SlowLink: func(n *node) { n.own.Trip = 35 * ms },
		leaders.Stuck:    func(n *node) { n.stuck = true },
		leaders.CutOff:   func(n *node) { n.cutOff = true },
	}
}

func (n *node) cure() { n.own, n.stuck, n.cutOff = healthy(n.own.ID), false, false }
