package catalog

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A shard that is stopped or cut off misses changes of rules, and cannot tell. So a rule ends a file only once somebody has
// asked the root group after the file's expiry, and has found that the shard lacks no change. Until then the file is neither
// served nor said to be gone, and a change that was stored in time still keeps it.
//
// The reclaimer asks before it sweeps, and so does a request that meets such a file first.

// longestPostponement bounds how long the space of an expired file stays taken once the root group is back.
const longestPostponement = int64(time.Minute)

// hasExpired reports whether a file is gone for good.
func (c *core) hasExpired(e *entry.Entry) bool {
	return e.ExpiresAt() <= c.summary.Now && !c.awaitsRules(e)
}

// awaitsRules reports whether a file's expiry has passed, but a change of rules that the shard lacks might keep it.
func (c *core) awaitsRules(e *entry.Entry) bool {
	expiry, now := e.ExpiresAt(), c.summary.Now
	return expiry <= now && expiry > c.rulesConfirmedAt() && e.EndsByRules() && (e.Trashed == nil || e.Trashed.Until > now)
}

func (c *core) rulesConfirmedAt() int64 {
	if !c.summary.Allows(protocol.Safeguards) {
		return c.summary.Now
	}
	return c.summary.RulesConfirmedAt
}

// confirmRulesUntil takes a time from another clock than the log's. It never goes back, so a file that was gone stays gone.
func (c *core) confirmRulesUntil(moment int64) {
	if c.summary.Allows(protocol.Safeguards) {
		c.summary.RulesConfirmedAt = max(c.summary.RulesConfirmedAt, min(moment, c.summary.Now))
	}
}

func (c *core) unconfirmed() *Result {
	return &Result{Outcome: Outcome_OUTCOME_RULES_UNCONFIRMED, UnconfirmedShard: c.Shard, Time: c.summary.Now}
}

func (t *ruleTable) confirm(c *ConfirmRules) *Result {
	if c.GetRevision() > t.current().Revision {
		return ended(Outcome_OUTCOME_STALE_RULES)
	}
	t.confirmRulesUntil(c.GetAsOf())
	return &Result{}
}

// nextExpiryCheck puts off a file that awaits the rules for longer each time, so that it holds up no others and costs little.
func (c *core) nextExpiryCheck(e *entry.Entry) int64 {
	expiry, now := e.ExpiresAt(), c.summary.Now
	if expiry > now {
		return expiry
	}
	return now + min(max(now-expiry, int64(time.Second)), longestPostponement)
}
