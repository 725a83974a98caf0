package catalog

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// The files that an earlier version has left are mended (entry/mend.go) in the way of a change of rules: all
// in one commit, by whoever loads one, and for good by the walk. The rules of that commit are kept until it ends.

func mendingRulesKey() []byte { return ruleSetSpace.key(1) }

func (t *ruleTable) beginMending() {
	if t.summary.Files > 0 {
		t.addChange(1)
		t.summary.MendedAt = t.summary.Now
		t.summary.RuleWalk.Mending = &Mending{Number: t.summary.RuleChanges, At: t.summary.Now}
		save(t.w, mendingRulesKey(), t.current())
	}
}

// mend takes an entry through the changes up to the mending, and reports whether any concerned it.
func (t *ruleTable) mend(e *entry.Entry) bool {
	mending := t.summary.RuleWalk.Mending
	if e.FollowedChange >= mending.GetNumber() {
		return false
	}
	// An unsettled file must see all changes at once, and its life needs no mending.
	concerned := false
	if e.ExpirySource != entry.ExpirySource_EXPIRY_SOURCE_UNSETTLED {
		if concerned = t.followThrough(e, mending.Number); e.ExpiresAt() <= mending.At {
			return concerned
		}
	}
	if t.mendingRules == nil {
		t.mendingRules = cmp.Or(load[entry.RuleSet](t.r, mendingRulesKey()), &entry.RuleSet{})
	}
	return e.Mend(t.mendingRules) || concerned
}

// mayBeMended reports whether a file's record may have been ambiguous. A permanent one shows no trace
// of that, but must then be older than the mending, or a copy from another cluster.
func (c *core) mayBeMended(e *entry.Entry) bool {
	return c.summary.Allows(protocol.CountedDoubts) &&
		(e.RulingPresumed || e.HasLostRule() || e.Expiry == nil && (e.CreatedAt <= c.summary.MendedAt || e.CopyOf != ""))
}

// lostPrefixes returns those of the recorded changes that may concern a rule which the file has lost.
func (c *core) lostPrefixes(e *entry.Entry) (prefixes []string) {
	if !e.HasLostRule() {
		return nil
	}
	first := c.summary.RuleWalk.Pass
	c.r.Scan(lifetimeChangeSpace.key(first), lifetimeChangeSpace.key(first+2), func(key, value []byte) bool {
		c.charge(1)
		if change := decode[entry.LifetimeChange](key, value); change.Number > e.FollowedChange && e.MayHaveLost(change) {
			prefixes = append(prefixes, change.Prefix)
		}
		return true
	})
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}
