package raftgroup

import (
	"slices"
	"time"
)

// A clock that is heard over a slow link seems behind, and so can side with one that is behind. A request
// waits only for the quickest quorum, which makes up for the delay on those links and on no other.

// unmeasuredTrip stands in for the round trip to a peer that has not heard this node yet.
const unmeasuredTrip = 2 * clockMemory

// measureTrip keeps the shortest of the latest round trips, as the reading of a clock that is behind by so much. It needs the mutex.
func (c *clocks) measureTrip(p *peerClock, e *Envelope, monotonic time.Duration) {
	if e.EchoBoot == c.boot && p.echoed > p.boundsFrom {
		elapsed, trip := monotonic+c.stoodStill, monotonic-p.echoed-(p.sent-time.Duration(e.EchoHeardNanos))
		p.trip = p.trip.after(int64(elapsed-max(trip, 0)), elapsed)
	}
}

// allowForDelays returns how late it may have been when a request came that a quorum has confirmed since. The right
// clock may be any with which a majority could agree, if each is ahead of its reading by up to a round trip. It needs the mutex.
func (c *clocks) allowForDelays(voters []uint64, own, reached int64, elapsed time.Duration) int64 {
	times, trips := make([]int64, 0, 8), make([]int64, 0, 8)
	for _, node := range voters {
		switch p := c.peers[node]; {
		case node == c.self:
			times, trips = append(times, own), append(trips, 0)
		case p == nil || !p.known:
		case p.trip.known:
			times, trips = append(times, int64(elapsed)+p.offsetNanos), append(trips, -p.trip.offsetNanos)
		default:
			times, trips = append(times, int64(elapsed)+p.offsetNanos), append(trips, int64(unmeasuredTrip))
		}
	}
	latest := reached
	for _, t := range times {
		agreeing := 0
		for i, other := range times {
			if t >= other-int64(clockTolerance) && t <= other+trips[i]+int64(clockTolerance) {
				agreeing++
			}
		}
		if 2*agreeing > len(voters) {
			latest = max(latest, t)
		}
	}
	slices.Sort(trips)
	return max(reached, latest-trips[len(voters)/2])
}
