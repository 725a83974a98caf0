package files

import (
	"context"
	"runtime"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// memoryWait is how long a request waits for memory before it is turned away.
	memoryWait = 2 * time.Second
	// turnWait is how long it waits for its turn at the shards. That outlasts an election.
	turnWait = 5 * time.Second
	// mostWaiting is how many requests of one access key may wait for each limit.
	mostWaiting = 4096
	// scanCapacity lets one key fetch five layouts of any length at once, or 44 of the shortest that count as long.
	scanCapacity = 128
)

// setLimits is the gateway's admission control. Access keys share each limit fairly, which the
// queues behind them cannot do: those serve in order of arrival. Each kind of request has limits
// of its own, so that none can starve another. docs/limits.md lists them for operators.
func (s *Service) setLimits(memory budget.Memory) {
	limit := func(capacity int64, wait time.Duration) *flow.Limit {
		return flow.NewLimit(s.rt, flow.Config{Capacity: capacity, Queue: mostWaiting, Wait: wait})
	}
	// These count bytes of memory.
	s.receiver.smallMemory = limit(memory.Of(budget.Writes), memoryWait)
	s.batchMemory = limit(memory.Of(budget.Batches), memoryWait)
	s.ingestMemory = limit(memory.Of(budget.Ingest), memoryWait)
	s.decodingMemory = limit(memory.Of(budget.Decoding), memoryWait)
	s.finder.memory = limit(memory.Of(budget.Reads), memoryWait)
	// No request waits for these bytes: they only make it faster.
	s.receiver.streamMemory = limit(memory.Of(budget.Uploads), 0)
	s.fetcher.readAheadMemory = limit(memory.Of(budget.ReadAhead), 0)
	s.watcher.memory = limit(memory.Of(budget.Follows), 0)

	s.scratch.openFiles = limit(MaxScratchFiles, memoryWait)
	s.receiver.draining = flow.NewSemaphore(s.rt, 16)

	// These keep one access key from filling the queues on the way to the stores and the shards.
	s.smallWrites = flow.NewShedder(s.rt, flow.Config{Capacity: appends.QueueBytes, Queue: mostWaiting, Wait: turnWait})
	s.committer.stranded = limit(appends.QueueBytes/4, 0)
	s.fetcher.fetches, s.fetcher.shortFetches = flow.NewSemaphore(s.rt, 1024), flow.NewSemaphore(s.rt, 1024)
	s.follows = limit(12<<10, 0) // Each may have a call waiting at a meta node, which takes 16,384 from a gateway.
	for range s.meta.Shards() + 1 {
		s.finder.lookups = append(s.finder.lookups, limit(256, turnWait))
		s.committer.changes = append(s.committer.changes, limit(1024, turnWait))
	}

	// Each of these requests keeps a core busy for as long as it runs, so few run at once.
	s.lister.listings = limit(32, turnWait)
	s.finder.scans = limit(scanCapacity, turnWait)
	s.layouts = limit(4, turnWait)
	s.computing = limit(computingCores, turnWait)
	s.decodingCores = limit(int64(min(task.Cores(), runtime.GOMAXPROCS(0))), turnWait)
}

// Limits visits the limits by name, for metrics. Those of the shards share a name.
func (s *Service) Limits(visit func(name string, limit *flow.Limit)) {
	for name, limit := range map[string]*flow.Limit{
		"write_memory": s.receiver.smallMemory, "batch_memory": s.batchMemory, "read_memory": s.finder.memory,
		"upload_memory": s.receiver.streamMemory, "read_ahead_memory": s.fetcher.readAheadMemory, "temporary_files": s.scratch.openFiles,
		"decoding_memory": s.decodingMemory, "small_writes": s.smallWrites.Limit, "fetches": s.fetcher.fetches, "follows": s.follows,
		"listings": s.lister.listings, "long_layouts": s.finder.scans, "layout_requests": s.layouts, "stranded_writes": s.committer.stranded,
		"ingest_memory": s.ingestMemory, "follow_memory": s.watcher.memory, "short_fetches": s.fetcher.shortFetches, "checksum_cores": s.computing,
		"decoding_cores": s.decodingCores,
	} {
		visit(name, limit)
	}
	for shard := 1; shard < len(s.finder.lookups); shard++ {
		visit("lookups", s.finder.lookups[shard])
		visit("changes", s.committer.changes[shard])
	}
}

// flowKeyOf returns the access key whose share of the limits a context's work counts against.
func flowKeyOf(ctx context.Context) flow.Key { return keyring.From(ctx).FlowKey() }

// changeWeight is what a command counts in its shard's limit of changes, by the work that
// it can be. A small append or put counts only against the stager's limit.
func changeWeight(verb catalog.Verb) int64 {
	switch verb {
	case catalog.Verb_VERB_SET_EXPIRY, catalog.Verb_VERB_SET_TIER, catalog.Verb_VERB_TRUNCATE:
		return 128
	case catalog.Verb_VERB_OVERWRITE, catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		return 4
	}
	return 1
}

// lengthWeight is what a long command counts there besides. The shard's queue is bounded in
// bytes and serves all keys, so the commands that the limit lets in must not fill it.
func lengthWeight(commandBytes int) int64 { return int64(min(commandBytes/(1<<10), 512)) }

// scanWeight is what a long layout counts in the limit of those: how often its beginning would go into its range.
// The end of a busy log is little more than that beginning, and its turn goes into waiting for the shard. If only a few
// of those had a turn at once, they would fail whenever writes make the shard slow (journal/reads-in-an-overload.md).
func scanWeight(beginning *catalog.Answer) int64 {
	bytes := int64(1)
	for _, x := range beginning.Extents {
		bytes += x.Length
	}
	return min(1+(beginning.To-beginning.From)/bytes, scanCapacity/8)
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
func fetchWeight(extents, bytes int) int64 { return int64(min(1+extents/32+bytes/(128<<10), 128)) }
