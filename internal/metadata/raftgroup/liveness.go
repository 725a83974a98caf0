package raftgroup

import (
	"context"
	"sync"
)

const (
	// overdueTicks is how much longer than usual a node must be silent to be suspected.
	overdueTicks = 5
	// gapMemoryTicks is for how long a node's longest silence counts as usual.
	gapMemoryTicks = 100
)

// liveness is a host's failure detector. It judges nodes, not replicas: a busy node is heard
// all the time in some group, so its silence tells far sooner than one group's timer can.
//
// A node is suspected once its connection has closed, as when its process is killed, or
// once it has been silent for clearly longer than it lately ever was. On a machine that
// stalls often, that takes as long as the election timer. Suspicion only starts a pre-vote,
// which fails unless a majority shares it, so a wrong one costs a few messages.
type liveness struct {
	mu    sync.Mutex
	nodes map[uint64]*heardNode
}

// heardNode counts in the host's ticks.
type heardNode struct {
	// connection ends with the connection on which the last envelope came.
	connection                 context.Context
	heardTick                  int64
	longestGap, longestGapTick int64
}

func (l *liveness) hear(connection context.Context, node uint64, tick int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.nodes[node]
	if n == nil {
		if len(l.nodes) >= maxPeers {
			return
		}
		n = &heardNode{heardTick: tick, longestGap: 1, longestGapTick: tick}
		l.nodes[node] = n
	}
	// A longer gap was an outage, or a time in which the node had nothing to say.
	if gap := tick - n.heardTick; gap > 0 && gap <= silentTicks && (gap >= n.longestGap || tick-n.longestGapTick > gapMemoryTicks) {
		n.longestGap, n.longestGapTick = gap, tick
	}
	n.connection, n.heardTick = connection, max(n.heardTick, tick)
}

// suspects reports whether a node is suspected at a tick, if nothing is heard of it until then.
func (l *liveness) suspects(node uint64, tick int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.nodes[node]
	return n != nil && (n.connection.Err() != nil || tick-n.heardTick >= n.longestGap+overdueTicks)
}
