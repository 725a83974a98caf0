package flow

import "time"

const (
	assuredOfServed, assuredOfUsual = 0.93, 0.95
	// The assured rate is beyond the cluster if under servedOfAssured of it has been served at shortBeats beats in a row.
	servedOfAssured, shortBeats = 0.96, 2
	// assuredBurst is for how long the assured rate can be saved up.
	assuredBurst = 2 * sampleTime
)

// assured is a rate at which writes are served whatever the limit. A refusal takes CPU too. If refusals fill the cores, requests stay
// slow however few are let in, and the limit alone would let almost none in. The writes of a shard that is down could fill it too.
type assured struct {
	rate float64
	// At that rate, the writes that have begun would last until begunUntil, and those that have ended until endedUntil.
	begunUntil, endedUntil time.Duration
	short                  int
}

func newAssured(now time.Duration, rate float64) assured {
	return assured{rate: rate, begunUntil: now, endedUntil: now}
}

// due reports whether a write is owed. None is while a queue drains at a higher rate, as it would only keep that up.
func (a *assured) due(now time.Duration) bool { return now >= a.begunUntil }

func (a *assured) begin(now time.Duration, writes int) {
	a.begunUntil = min(max(a.begunUntil, now-assuredBurst), now) + a.cost(writes)
}

// end may get ahead by as long as its writes have queued. Otherwise their ending in waves would let the queue grow.
func (a *assured) end(now, queued time.Duration, writes int) {
	a.endedUntil = min(max(a.endedUntil, now-assuredBurst), now+min(max(queued, sampleTime), beat)) + a.cost(writes)
	a.begunUntil = max(a.begunUntil, a.endedUntil)
}

func (a *assured) cost(writes int) time.Duration { return Cost(int64(writes), max(a.rate, 1)) }

// binds reports whether hardly more is served.
func (a *assured) binds(served float64) bool { return servedOfAssured*served < a.rate }

func (a *assured) raise(served float64) { a.rate, a.short = max(a.rate, assuredOfServed*served), 0 }

// follow keeps it a little below what the cluster serves. It is called at each beat.
func (a *assured) follow(served float64) {
	if a.short++; served >= servedOfAssured*a.rate {
		a.raise(served)
	} else if a.short == shortBeats {
		a.rate, a.short = assuredOfServed*served, 0
	}
}
