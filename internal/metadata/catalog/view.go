package catalog

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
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
	// paged is set if the answers go to a client that will unpack them (pagedanswer.go).
	paged bool
}

// NewView reads a snapshot of a shard's stored state.
func NewView(settings Settings, snapshot kv.Reader, now, latest time.Time) *View {
	v := &View{}
	v.open(settings, snapshot)
	v.now = max(now.UnixNano(), v.summary.Now)
	v.latest = min(max(latest.UnixNano(), v.now), entry.Never-1)
	return v
}

// ReadThrough lets the view use its shard's cache. The index is that of the last log entry in its snapshot.
func (v *View) ReadThrough(cache *RecordCache, index uint64) {
	if cache != nil {
		v.readThrough(&cacheUser{cache: cache, index: index})
	}
}

// Ask answers a query.
func (v *View) Ask(query *Query) *Answer {
	v.rules.budget = followBudget{}
	switch q := query.GetKind().(type) {
	case *Query_FileQuery:
		return v.queryFile(q.FileQuery)
	case *Query_List:
		return v.list(q.List)
	case *Query_Parts:
		return v.listParts(q.Parts)
	case *Query_Check:
		return v.check(q.Check)
	case *Query_Slabs:
		return v.slabs.byIDs(q.Slabs.GetIds())
	case *Query_Holds:
		return v.holds.byIDs(q.Holds.GetIds())
	case *Query_AllSlabs:
		return v.slabs.page(slabSpace, q.AllSlabs)
	case *Query_SlabsOn:
		return v.slabs.onStore(q.SlabsOn)
	case *Query_InventoryDigest:
		return &Answer{InventoryDigest: v.inventories.digest(q.InventoryDigest)}
	case *Query_Suspects:
		return v.slabs.page(suspectQueue, q.Suspects)
	case *Query_Keeping:
		return v.slabs.page(keepingQueue, q.Keeping)
	case *Query_Wasteful:
		return v.wasteful(q.Wasteful)
	case *Query_SmallHolds:
		return v.smallHolds(q.SmallHolds)
	case *Query_PartlyDeadHolds:
		return v.partlyDeadHolds(q.PartlyDeadHolds)
	case *Query_Errands:
		return v.errands()
	case *Query_Residents:
		return v.residents(q.Residents)
	case *Query_DependentHolds:
		return v.dependentHolds(q.DependentHolds)
	case *Query_Occupants:
		return v.occupants(q.Occupants)
	case *Query_RemoteLinks:
		return v.remoteLinks(q.RemoteLinks)
	case *Query_Census:
		return v.census(q.Census)
	case *Query_Changes:
		return v.changes(q.Changes)
	case *Query_PrefixFeed:
		return v.prefixFeed(q.PrefixFeed)
	case *Query_PendingGc:
		return v.pendingGC(q.PendingGc)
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
func (v *View) Version(file uint64) uint64 { return v.entries.live(file).GetVersion() }

func (v *View) summarize() *Answer {
	return &Answer{Summary: v.summary, Now: v.now, Overdue: v.now - v.repacks.oldest(v.now), StagedOverdue: v.stagedOverdue()}
}

// SummaryQuery asks for a shard's summary, and how late its repacks are.
func SummaryQuery() *Query { return &Query{Kind: &Query_Summary{&Page{}}} }
