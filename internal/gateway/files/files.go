// Package files is a gateway's write and read paths. It keeps nothing that
// matters: bytes go to the stores first, and then one commit in a shard makes
// them part of a file.
//
// A Service checks each request, and hands it to these parts:
//
//	receiver   body.go     reads a short body into memory, and streams a long one to the stores
//	committer  commit.go   commits a write in its shard, a short one by way of package appends, and retries it as retries.go says
//	finder     find.go     looks a file up, and fetches the layout of one version
//	fetcher    read.go     reads that version's bytes from the stores, with read-ahead
//	watcher    feeds.go    waits for a file to change, with one long poll and one read for all its followers
//	lister     list.go     merges the shards' names into the pages of a listing
package files

import (
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// MaxKeyBytes bounds a name, less its bucket.
	MaxKeyBytes = 1024
	// MaxAppendBytes bounds one append.
	MaxAppendBytes = 64 << 20
	// MaxScratchFiles bounds the temporary files that are open at once. One for an
	// upload has up to 8 MiB.
	MaxScratchFiles = 2048

	// retryTimeout bounds how long one request follows redirects between shards.
	retryTimeout = 20 * time.Second
	// Where commits are slow it has the time of retryCommits, since each rename ahead of it takes ten.
	retryCommits, longestRetryTimeout = 100, 90 * time.Second
)

// Service serves files.
type Service struct {
	*router
	receiver  *receiver
	committer *committer
	finder    *finder
	fetcher   *fetcher
	watcher   *watcher
	lister    *lister

	scratch *scratchSpace
	buffers rpc.BufferPool
	// These limit AppendBatch, WithRecords, Decode, Follow and Layout.
	batchMemory, ingestMemory, decodingMemory, follows, layouts *flow.Limit
	// computing is the cores of Computing.
	computing *flow.Limit
	// emergencySlab takes the audit trail while the cluster is full.
	emergencySlab *chunks.SlabWriter
	// decodingCores is for the records of ingest, and for compressed bodies.
	decodingCores *flow.Limit
	// smallWrites is the stager's admission.
	smallWrites *flow.Shedder
}

// NewService returns a Service that keeps temporary files in scratch.
func NewService(rt task.Runtime, metadata *meta.Client, session *lease.Session, data *chunks.Client, scratch disk.Dir, memory budget.Memory) (*Service, error) {
	ro, throttle := &router{rt, metadata, session}, &readThrottle{}
	s := &Service{router: ro, scratch: &scratchSpace{rt: rt, dir: scratch}}
	s.receiver = &receiver{router: ro, chunks: data, buffers: &s.buffers, scratch: s.scratch}
	s.finder = &finder{router: ro, scratch: s.scratch}
	s.fetcher = &fetcher{rt: rt, finder: s.finder, chunks: data, buffers: &s.buffers, throttle: throttle}
	s.committer = &committer{router: ro, fetcher: s.fetcher}
	s.watcher = &watcher{router: ro, fetcher: s.fetcher, feeds: map[feedID]*feed{}}
	s.lister = &lister{router: ro, finder: s.finder}
	s.emergencySlab = data.NewSlabWriter(catalog.SlabKind_SLAB_KIND_STAGING, 0)
	s.setLimits(memory)
	s.committer.stager = appends.NewStager(rt, metadata, data, s.smallWrites, throttle.noteWrites)
	return s, removeScratchFiles(scratch)
}
