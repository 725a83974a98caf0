package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/entry"
)

func (v *View) look(q *Look) *Answer {
	e, link, detour := v.locate(q.GetTarget())
	if origin := q.GetTarget().GetOrigin(); origin != 0 && e != nil &&
		!slices.ContainsFunc(e.Links, func(l *entry.Link) bool { return l.Origin == origin }) {
		e = nil
	}
	switch {
	case detour != nil:
		return &Answer{Result: detour}
	case e == nil:
		return answered(Outcome_OUTCOME_NOT_FOUND)
	case e.ExpiresAt() <= v.now:
		// Saying "gone" now would let a leader with a slower clock bring it back.
		return answered(Outcome_OUTCOME_TIME_UNCOMMITTED)
	case e.ExpiresAt() <= v.latest:
		return answered(Outcome_OUTCOME_TIME_UNKNOWN)
	case q.ConfinedTo != "" && q.ConfinedTo != e.Bucket():
		return answered(Outcome_OUTCOME_OTHER_BUCKET)
	case q.Limit > 0 && v.leases.get(v.r, q.Reader) == nil:
		return answered(Outcome_OUTCOME_NO_LEASE)
	}
	a := &Answer{Result: &Result{Info: describe(e)}, Origin: link.GetOrigin(), From: q.From, To: min(q.To, e.Size)}
	a.Result.Info.Label = e.Label
	switch {
	case q.Resume && e.Progress.Cursor != 0:
		a.From = e.Progress.Cursor
	case q.Resume:
		a.From = e.Progress.DirtyFrom
	case q.From < 0:
		a.From = max(e.Size+q.From, 0)
	}
	if limit := min(int(q.Limit), MaxPage); limit > 0 {
		v.scanExtents(e, a.From, a.To, func(x *entry.Extent) bool {
			if a.More = len(a.Extents) == limit; !a.More {
				a.Extents = append(a.Extents, x)
			}
			return !a.More
		})
	}
	if q.Detail {
		a.Entry, a.Now = e, v.now
		for _, slab := range entry.Slabs(a.Extents) {
			a.Holds = append(a.Holds, v.holds.get(v.r, slab))
		}
	}
	return a
}

// Query wraps a look.
func (q *Look) Query() *Query { return &Query{Kind: &Query_Look{q}} }
