package meta

import (
	"math"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Old metadata starts if each store that knows better is away. Its roster then skips ahead, so such a store takes it
// when it is back, before anyone has heard its objection. The store therefore keeps the access of the roster that it
// gives up, until it witnesses another timeline of the root group. No leader brings it into one while it objects.

// leastSkip is far more than the rotations that a store can miss, and far less than a new timeline skips in a second.
const leastSkip = 1 << 12

// KeepAccessOf tells a store's client what the store has witnessed. It comes before the first call.
func (c *Client) KeepAccessOf(witnessed func(group uint32) *timeline.Point) {
	c.witnessed = func() *timeline.Point { return witnessed(roster.RootGroup) }
}

// keepFormerAccess comes before next takes the place of known.
func (c *Client) keepFormerAccess(known, next *roster.Roster) {
	if c.witnessed == nil || c.formerAccess() != nil {
		return
	}
	seen := c.witnessed()
	if seen == nil || known.Version <= seen.Floor {
		return // The store has witnessed a timeline that follows this roster.
	}
	if next.Rotations > known.Version+leastSkip || next.Version <= seen.Floor { // The second follows from a wrong clock.
		c.former.Store(&roster.FormerAccess{Timeline: seen.Timeline, Removed: known.Removed, SealedAccess: known.SealedAccess, SealedKeyIds: known.SealedKeyIds})
	}
}

// formerAccess returns nil unless the store's roster has left the timeline that the store has witnessed.
func (c *Client) formerAccess() *roster.FormerAccess {
	if former := c.former.Load(); former != nil && c.witnessed != nil && former.Timeline == c.witnessed().GetTimeline() {
		return former
	}
	return nil
}

// weighFormerKeys leaves a former seal to the operator. It is older than the present roster, and a liar could hand back any that it ever had.
func (e *evidence) weighFormerKeys(r accessReport, secret string) {
	d := doubt{Doubt: &Doubt{Subject: KeysOf + r.name, SaidBy: r.name}, access: e.known.OpenAccess(secret, r.former.GetSealedAccess())}
	said := d.access
	if said == nil {
		d.keyIDs = openKeyIDs(secret, r.former.GetSealedKeyIds())
		said = d.keyIDs
	}
	if said != nil && said.MayEndMoreThan(e.known) {
		said.Version, said.Removed = math.MaxInt64, nil // Each removal is a question of its own.
		e.doubts = append(e.doubts, d)
	}
}
