package meta

import (
	"math"
	"slices"

	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Old metadata starts if each store that knows better is away. Its roster then skips ahead, so such a store takes it
// when it is back, before anyone has heard its objection. The store therefore keeps the access of the roster that it
// gives up, if either of two signs says that it may be lost:
//
//   - The new roster has skipped that roster's last edit. This holds until a recovery, whatever the store has witnessed.
//   - The store has not witnessed the new timeline of the root group. No leader brings it into one while it objects.
//     This also holds if a wrong clock has put the lost versions above the new ones.

// maxLostAccess is for several rollbacks without a recovery between them.
const maxLostAccess = 4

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

// keepLostAccess comes before next takes the place of known.
func (c *Client) keepLostAccess(known, next *roster.Roster) {
	lost := slices.DeleteFunc(slices.Clone(c.lostAccess()), func(a *roster.FormerAccess) bool { return !next.Skipped(a.EditedAt) })
	if next.Skipped(known.EditedAt) && len(known.SealedAccess) > 0 {
		lost = append(lost[:min(len(lost), maxLostAccess-1)], sealsOf(known))
	}
	c.lost.Store(&lost)
}

func (c *Client) lostAccess() []*roster.FormerAccess {
	if lost := c.lost.Load(); lost != nil {
		return *lost
	}
	return nil
}

func sealsOf(r *roster.Roster) *roster.FormerAccess {
	return &roster.FormerAccess{EditedAt: r.EditedAt, Removed: r.Removed, SealedAccess: r.SealedAccess, SealedKeyIds: r.SealedKeyIds}
}

// formerIn returns what a node's answer has of other timelines. That includes its present roster, if it has yet to give that up.
func formerIn(answer, known *roster.Roster) []*roster.FormerAccess {
	former := slices.Concat(answer.LostAccess[:min(len(answer.LostAccess), maxLostAccess)], []*roster.FormerAccess{answer.FormerAccess})
	if known.Skipped(answer.Version) {
		former = append(former, sealsOf(answer))
	}
	return former
}

// weighFormerKeys leaves a former seal to the operator. It is older than the present roster, and a liar could hand back any that it ever had.
func (e *evidence) weighFormerKeys(node string, former *roster.FormerAccess, secret string) {
	d := doubt{Doubt: &Doubt{Subject: KeysOf + node, SaidBy: node}, access: e.known.OpenAccess(secret, former.GetSealedAccess())}
	said := d.access
	if said == nil {
		d.keyIDs = openKeyIDs(secret, former.GetSealedKeyIds())
		said = d.keyIDs
	}
	if said != nil && said.MayEndMoreThan(e.known) {
		said.Version, said.Removed = math.MaxInt64, nil // Each removal is a question of its own.
		e.doubts = append(e.doubts, d)
	}
}
