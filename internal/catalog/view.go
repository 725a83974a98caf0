package catalog

import (
	"encoding/binary"
	"slices"
	"time"

	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/kv"
)

// MaxPage bounds the extents, names or records in one answer.
const MaxPage = 4096

// View answers queries about one moment of a shard. It is not safe for
// concurrent use.
type View struct {
	state
	// now is the leader's time, which may be ahead of the log's.
	now int64
	// latest is as late as it may be: now, unless the leader cannot tell the time.
	latest int64
}

// NewView reads a snapshot of a shard's stored state.
func NewView(settings Settings, snapshot kv.Reader, now, latest time.Time) *View {
	v := &View{state: newState(settings, snapshot)}
	v.now = max(now.UnixNano(), v.summary.Now)
	v.latest = min(max(latest.UnixNano(), v.now), entry.Never-1)
	return v
}

// Ask answers a query.
func (v *View) Ask(query *Query) *Answer {
	switch q := query.GetKind().(type) {
	case *Query_Look:
		return v.look(q.Look)
	case *Query_List:
		return v.list(q.List)
	case *Query_Parts:
		return v.listParts(q.Parts)
	case *Query_Check:
		return v.check(q.Check)
	case *Query_Slabs:
		return v.slabs(q.Slabs.GetIds())
	case *Query_Holds:
		return v.holdsOn(q.Holds.GetIds())
	case *Query_AllSlabs:
		return v.slabPage(slabSpace, q.AllSlabs)
	case *Query_SlabsOn:
		return v.slabsOn(q.SlabsOn)
	case *Query_Tally:
		return &Answer{Tally: v.tally(q.Tally)}
	case *Query_Unscrubbed:
		a := v.slabPage(slabSpace, &Page{After: v.summary.ScrubbedTo})
		a.Summary = v.summary
		return a
	case *Query_Suspects:
		return v.slabPage(suspectQueue, q.Suspects)
	case *Query_Wasteful:
		return v.nextWasteful(q.Wasteful)
	case *Query_Chores:
		return v.chores(q.Chores)
	case *Query_Audit:
		return v.audit(q.Audit)
	case *Query_Summary:
		return v.summarize()
	default:
		return answered(Outcome_OUTCOME_MALFORMED)
	}
}

func answered(outcome Outcome) *Answer { return &Answer{Result: ended(outcome)} }

// Outcome is how the query ended.
func (a *Answer) Outcome() Outcome { return a.GetResult().GetOutcome() }

// Version returns a file's version, or zero if it is gone.
func (v *View) Version(file uint64) uint64 { return v.liveEntry(file).GetVersion() }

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

// check is the swap's comparison made ahead of time. It walks the extents only
// if a user may have changed them.
func (v *View) check(c *Swap) *Answer {
	if e := v.liveEntry(c.GetFile()); e != nil && e.RewriteVersion == c.RewriteVersion {
		if input, _ := entry.DigestOf(e, c.To, nil).Changed(c.Digest); input == entry.InputExtents {
			return &Answer{}
		}
	}
	_, _, refusal := v.compare(c)
	return &Answer{Result: refusal}
}

// Due visits the files whose repack is due, oldest first, each with its round.
// It visits none while repacking is paused.
func (v *View) Due(visit func(file, round uint64) bool) {
	if v.summary.RepackPaused {
		return
	}
	v.r.Scan(v.repackQueueStart(), repackQueue.key(uint64(v.now)+1), func(key, value []byte) bool {
		round, _ := binary.Uvarint(value)
		return visit(number(key, 1), round)
	})
}

// Queued returns the round of a file that awaits a repack and may have it now, due or not.
func (v *View) Queued(file uint64) (round uint64, ok bool) {
	p := v.liveEntry(file).GetProgress()
	return p.GetRound(), p.GetDue() != 0 && p.Refusals == 0 && !v.summary.RepackPaused
}

func (v *View) summarize() *Answer {
	return &Answer{Summary: v.summary, Overdue: v.now - v.oldestRepack(v.now)}
}

// Query wraps a look.
func (q *Look) Query() *Query { return &Query{Kind: &Query_Look{q}} }

// SummaryQuery asks for a shard's summary, and how late its repacks are.
func SummaryQuery() *Query { return &Query{Kind: &Query_Summary{&Page{}}} }
