package flow

import "time"

const (
	// Writes that take over longLatency may be in a queue, however used to that a gateway has become.
	longLatency = 100 * time.Millisecond
	// They are counted over lastingTime, since a starved cluster's answers come too unevenly for a sample.
	lastingTime = time.Second
	// Such a queue may stand for longestPause. Right after an overload it is less, and more after each probe that has found none.
	shortestPatience, longestPatience = 2 * time.Second, 3 * time.Minute
)

// lasting watches for a queue that has been learnt as the usual latency. One that grows slowly is, and it stops growing once the
// clients' connections are all busy. Only a probe can tell it from slow disks or distant nodes.
type lasting struct {
	second counts
	// stood is for how long most writes have taken long, and latency their mean in the last second.
	stood, latency time.Duration
	patience       time.Duration
}

func (l *lasting) end(now, latency time.Duration, writes int, crowded bool) {
	l.second.ended += writes
	l.second.latencies += time.Duration(writes) * latency
	if crowded && latency > longLatency {
		l.second.slow += writes
	}
	if now-l.second.since < lastingTime {
		return
	}
	if l.second.slow > l.second.ended/2 {
		l.stood += lastingTime
	} else {
		l.stood, l.patience = 0, min(l.patience+lastingTime, longestPause)
	}
	l.latency, l.second = l.second.mean(l.second.latencies), counts{since: now}
}

func (l *lasting) needsProbe() bool { return l.stood >= l.patience }

func (l *lasting) probed() { l.stood, l.patience = 0, min(2*l.patience, longestPatience) }
