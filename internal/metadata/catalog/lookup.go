package catalog

// Every query does a bounded amount of work, and has an answer of a bounded size: at most
// a page of records. Most need far less than that. Those are lookups, which a meta node
// answers at once, while long queries take turns.
const (
	// maxLayoutBytes bounds the encoded extents of one answer. One of a compressed chunk can have a kilobyte.
	maxLayoutBytes = 1 << 20

	// lookupLayoutBytes is about 400 extents of small writes.
	lookupLayoutBytes = 16 << 10
	lookupSlabs       = 128
)

// IsLookup reports whether a query is usually short. Lookup defers it if it turns out to be long.
func (q *Query) IsLookup() bool {
	switch kind := q.GetKind().(type) {
	case *Query_FileQuery:
		return !kind.FileQuery.GetFollows() // No other lookup may wait for a second shard with it.
	case *Query_Check, *Query_Summary, *Query_InventoryDigest:
		return true
	case *Query_Slabs:
		return len(kind.Slabs.GetIds()) <= lookupSlabs
	default:
		return false
	}
}

// Lookup answers a query as Ask does if that takes little work, and otherwise defers it.
func (v *View) Lookup(query *Query) *Answer {
	switch fileQuery, swap := query.GetFileQuery(), query.GetCheck(); {
	case fileQuery != nil:
		if answer, whole := v.queryFileWithin(fileQuery, lookupLayoutBytes); whole {
			return answer
		}
	case swap != nil:
		if v.untouched(swap) {
			return &Answer{}
		}
	case query.IsLookup():
		return v.Ask(query)
	}
	return &Answer{Deferred: true}
}
