package catalog

import (
	"cmp"

	"fernhill.example/quarry/internal/base/entry"
)

func (v *View) queryFile(q *FileQuery) *Answer {
	a, _ := v.queryFileWithin(q, maxLayoutBytes)
	return a
}

// queryFileWithin cuts the answer short once its extents take so many bytes. If it had to, whole is false.
func (v *View) queryFileWithin(q *FileQuery, bytes int) (a *Answer, whole bool) {
	a, e := v.find(q)
	a.Now = v.now
	a.Result.EarlierReads = v.names.earlierReads(q.GetTarget())
	if e == nil {
		if q.GetTarget().GetOrigin() != 0 && a.Ending == nil {
			a.Ending = v.ending(q.Target)
		}
		return a, true
	}
	layout := layoutPage{View: v, entry: e, answer: a, room: min(int(q.Limit), MaxPage), bytes: bytes, listsSlabs: q.Detail}
	layout.fill()
	if q.Detail {
		a.Entry, a.Indexed = e, v.rules.indexes(e)
		for _, slab := range layout.slabs {
			hold := v.holds.records.load(v.r, slab) // The table would grow with each page of a scan.
			if hold != nil {
				hold.Until = v.heldFor(e, hold)
			}
			a.Holds = append(a.Holds, hold)
		}
	}
	return a, !a.More || layout.room == 0
}

// find begins the answer to a file query. It returns no entry if that is the whole answer.
func (v *View) find(q *FileQuery) (*Answer, *entry.Entry) {
	if q.GetPublic() && !v.isPublic(cmp.Or(q.GetTarget().GetName(), q.ConfinedTo)) {
		return answered(Outcome_OUTCOME_OTHER_BUCKET), nil
	}
	e, link, redirect := v.locate(q.GetTarget())
	if origin := q.GetTarget().GetOrigin(); origin != 0 && e != nil && !hasOrigin(e, origin) {
		e = nil
	}
	switch {
	case redirect != nil:
		return &Answer{Result: redirect}, nil
	case e == nil, q.Describe && e.Trashed != nil: // Backups leave the trash out.
		return answered(Outcome_OUTCOME_NOT_FOUND), nil
	case e.ExpiresAt() <= v.now:
		// Saying "gone" now would let a leader with a slower clock bring it back.
		return answered(Outcome_OUTCOME_TIME_UNCOMMITTED), nil
	case e.MayExpireAt() <= v.latest:
		return answered(Outcome_OUTCOME_TIME_UNKNOWN), nil
	case q.ConfinedTo != "" && entry.BucketOf(q.ConfinedTo) != e.Bucket():
		return answered(Outcome_OUTCOME_OTHER_BUCKET), nil
	case hasLeftPrefix(e, q):
		return &Answer{Result: ended(Outcome_OUTCOME_NOT_FOUND), Ending: v.endingOf(e)}, nil
	case e.EditPending():
		return &Answer{Result: ended(Outcome_OUTCOME_EDIT_PENDING).about(e)}, nil
	case q.Limit > 0 && v.leases.get(q.Reader) == nil:
		return answered(Outcome_OUTCOME_NO_LEASE), nil
	}
	a := &Answer{Result: &Result{Info: v.describeAs(e, link)}, Origin: link.GetOrigin(), From: q.From, To: min(q.To, e.Size)}
	a.Result.Info.Attributes, a.Result.Info.BeforeAppends, a.Result.Info.OtherNames = e.Attributes, e.BeforeAppends, otherNames(e)
	if q.Describe {
		a.Description, a.Result.Info.RecoveredVersion, a.Result.Info.AsOf = v.description(e), v.recoveredVersion(e), v.summary.Now
		a.Result.Info.CopyOf = e.CopyOf
	}
	switch {
	case q.Resume && e.Progress.Cursor != 0:
		a.From = e.Progress.Cursor
	case q.Resume:
		a.From = e.Progress.DirtyFrom
	case q.From < 0:
		a.From = max(e.Size+q.From, 0)
	}
	if q.Period != nil {
		from, to := v.rangeOf(e, q.Period)
		a.From, a.To = max(a.From, from), min(a.To, to)
	}
	return a, e
}

// Query wraps a file query.
func (q *FileQuery) Query() *Query { return &Query{Kind: &Query_FileQuery{q}} }
