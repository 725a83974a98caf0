package raftgroup

import "fernhill.example/quarry/internal/base/task"

// electionTimer says when a replica campaigns, in the replica's ticks. The library's own
// timer is kept still, because it draws from a random source that no simulation can seed.
type electionTimer struct {
	rt       task.Runtime
	deadline int
	// postponedTick is when the replica last heard a leader, voted or campaigned.
	postponedTick int
	// Until hurriedUntil it campaigns often, because it suspects the node that led.
	hurriedUntil int
	// settled is set once the replica has seen a leader or cast a vote. Until
	// then it campaigns eagerly, as a pre-vote disturbs nobody.
	settled bool
	// voteDeadline is when the election in which it has voted times out, or zero once it has stopped waiting for that.
	voteDeadline int
	// failures counts the elections that have timed out since the group last committed.
	failures int
}

// mostDoublings lets an election take about a minute and a half.
const mostDoublings = 6

func newElectionTimer(rt task.Runtime) electionTimer {
	t := electionTimer{rt: rt}
	t.deadline = 1 + t.randomTicks(eagerTicks)
	return t
}

func (t *electionTimer) randomTicks(below int) int { return int(t.rt.Random() % uint64(below)) }

// postpone starts a whole election timeout.
func (t *electionTimer) postpone(now int) {
	t.settled, t.postponedTick, t.hurriedUntil, t.voteDeadline = true, now, 0, 0
	t.deadline = now + electionTicks + 1 + t.randomTicks(electionTicks/2)
}

// voted starts the timeout of an election, in which the replica may be the candidate. It doubles
// with each one that times out (exponential backoff), because a vote leaves only after an fsync, and the
// election may need that of a slow disk. A leader's silence is always given the plain timeout.
func (t *electionTimer) voted(now int) {
	t.postpone(now)
	t.deadline = now + (t.deadline-now)<<min(t.failures, mostDoublings)
	t.voteDeadline = t.deadline
}

// committed ends the backoff. An election alone does not, as its winner may be too slow to lead.
func (t *electionTimer) committed() { t.failures = 0 }

// refused is for an election that has had all its answers. More time would not help it, and the replicas must stay in contact to say why they wait.
func (t *electionTimer) refused(now int) {
	t.deadline, t.voteDeadline = min(t.deadline, now+electionTicks+1), 0
}

// retrySoon is for a campaign that has probably failed, so that there is
// nothing to wait a whole timeout for.
func (t *electionTimer) retrySoon(now int) {
	t.deadline = min(t.deadline, now+2+t.randomTicks(eagerTicks))
}

// hurry has the replica campaign after turn ticks, and again at each of its turns for one timeout.
func (t *electionTimer) hurry(now, turn int) {
	t.deadline, t.hurriedUntil = min(t.deadline, now+turn), now+electionTicks
}

func (t *electionTimer) hurried(now int) bool { return now < t.hurriedUntil }

// timedOut reports whether the shortest election timeout has passed since postpone.
func (t *electionTimer) timedOut(now int) bool { return now-t.postponedTick >= electionTicks }

// fire reports whether it is time to campaign, and if so sets the next deadline.
func (t *electionTimer) fire(now, voters int) bool {
	if t.voteDeadline != 0 && now >= t.voteDeadline {
		t.failures, t.voteDeadline = t.failures+1, 0
	}
	switch {
	case now < t.deadline:
		return false
	case t.hurried(now):
		t.deadline = now + max(voters-1, 2) // Its next turn.
	case t.settled || now > eagerForTicks:
		t.postpone(now)
	default:
		t.deadline = now + 1 + t.randomTicks(eagerTicks)
	}
	return true
}
