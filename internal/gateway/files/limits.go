package files

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// memoryWait is how long a request waits for memory before it is turned away.
	memoryWait = 2 * time.Second
	// turnWait is how long it waits for its turn at the shards. That outlasts an election.
	turnWait = 5 * time.Second
	// mostWaiting is how many requests of one key may wait for each limit.
	mostWaiting = 4096
)

// limits are what a gateway shares between keys. Each kind of request has its own, so
// that none can starve another. docs/guarantees.md lists them for operators.
type limits struct {
	// These count bytes of memory.
	stagingMemory, batchMemory, decodingMemory, readMemory *flow.Limit
	// No request depends on these bytes: they only make it faster.
	streamMemory, readAheadMemory *flow.Limit
	// scratchFiles counts the temporary files that requests may have open.
	scratchFiles *flow.Limit
	// draining counts the chunks from those files that are on their way to the stores.
	draining *flow.Limit

	// The queues on the way to the stores and the shards serve in order of arrival, and
	// know no keys. These limits keep one key from filling them.
	staging          *flow.Shedder
	fetches, follows *flow.Limit
	// lookups and changes have one for each shard, so that a stopped shard holds up no other.
	lookups, changes []*flow.Limit
	// Each of these requests keeps a core busy for as long as it runs, so few run at once.
	listings, scans, layouts *flow.Limit
}

func newLimits(rt task.Runtime, shards int) limits {
	limit := func(capacity int64, wait time.Duration) *flow.Limit {
		return flow.NewLimit(rt, flow.Config{Capacity: capacity, Queue: mostWaiting, Wait: wait})
	}
	l := limits{
		stagingMemory:   limit(256<<20, memoryWait),
		batchMemory:     limit(256<<20, memoryWait),
		decodingMemory:  limit(256<<20, memoryWait),
		readMemory:      limit(512<<20, memoryWait),
		streamMemory:    limit(512<<20, 0),
		readAheadMemory: limit(256<<20, 0),
		scratchFiles:    limit(MaxScratchFiles, memoryWait),
		draining:        flow.NewSemaphore(rt, 16),

		staging: flow.NewShedder(rt, flow.Config{Capacity: int64(smallLimits.QueueWeight), Queue: mostWaiting, Wait: turnWait}),
		fetches: flow.NewSemaphore(rt, 1024),
		follows: limit(12<<10, 0), // Each may have a call waiting at a meta node, which takes 16,384 from a gateway.
		lookups: make([]*flow.Limit, shards+1),
		changes: make([]*flow.Limit, shards+1),

		listings: limit(32, turnWait),
		scans:    limit(4, turnWait),
		layouts:  limit(4, turnWait),
	}
	for shard := range l.lookups {
		l.lookups[shard], l.changes[shard] = limit(256, turnWait), limit(1024, turnWait)
	}
	return l
}

// Limits visits the limits by name, for metrics. Those of the shards share a name.
func (s *Service) Limits(visit func(name string, limit *flow.Limit)) {
	for name, limit := range map[string]*flow.Limit{
		"write_memory": s.stagingMemory, "batch_memory": s.batchMemory, "read_memory": s.readMemory,
		"upload_memory": s.streamMemory, "read_ahead_memory": s.readAheadMemory, "temporary_files": s.scratchFiles,
		"decoding_memory": s.decodingMemory, "small_writes": s.staging.Limit, "fetches": s.fetches, "follows": s.follows,
		"listings": s.listings, "long_layouts": s.scans, "layout_requests": s.layouts,
	} {
		visit(name, limit)
	}
	for shard := 1; shard < len(s.lookups); shard++ {
		visit("lookups", s.lookups[shard])
		visit("changes", s.changes[shard])
	}
}

// flowKeyOf returns the key whose share of the limits a context's work counts against.
func flowKeyOf(ctx context.Context) flow.Key { return keyring.From(ctx).FlowKey() }

// changeWeight is what a command counts in its shard's limit of changes, by the work that
// it can be. A small append or put counts only against the limit of staging.
func changeWeight(verb catalog.Verb) int64 {
	switch verb {
	case catalog.Verb_VERB_SET_EXPIRY, catalog.Verb_VERB_SET_TIER, catalog.Verb_VERB_TRUNCATE:
		return 128
	case catalog.Verb_VERB_OVERWRITE, catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		return 4
	}
	return 1
}

// listingWeight is what a page of so many names or parts counts in the limit of listings.
func listingWeight(names int) int64 { return int64(min(1+names/1000, 8)) }

// ListedBytes is about the memory of a listing and of the answer that is made of it, in
// which a byte of a key may be escaped as six.
func ListedBytes(listed []Listed) (bytes int64) {
	for _, l := range listed {
		bytes += int64(256 + 6*len(l.Key) + l.Info.SizeVT())
	}
	return bytes
}

// fetchWeight is what a window counts in the limit of fetches.
func fetchWeight(pieces, bytes int) int64 { return int64(min(1+pieces/8+bytes/(128<<10), 128)) }
