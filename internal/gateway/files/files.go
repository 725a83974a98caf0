// Package files is a gateway's write and read paths. It keeps nothing that
// matters: bytes go to the stores first, and then one commit in a shard makes
// them part of a file.
package files

import (
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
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

	// retryTimeout bounds the rounds that one request makes between shards.
	retryTimeout = 20 * time.Second
)

// Service serves files.
type Service struct {
	rt      task.Runtime
	meta    *meta.Client
	session *lease.Session
	chunks  *chunks.Client
	// scratch holds layouts that are too long for memory, and the chunks of slow bodies.
	scratch disk.Dir

	pacer                     pacer
	smallWrites, mediumWrites *task.Batcher[*writeGroup]
	readThrottle              readThrottle
	watches                   watches
	buffers                   rpc.BufferPool
	limits
}

// NewService returns a Service that keeps temporary files in scratch.
func NewService(rt task.Runtime, metadata *meta.Client, session *lease.Session, data *chunks.Client, scratch disk.Dir) (*Service, error) {
	s := &Service{rt: rt, meta: metadata, session: session, chunks: data, scratch: scratch, limits: newLimits(rt, metadata.Shards())}
	paced := smallLimits
	s.pacer.writeTime = task.NewQuantile(2, moderatePace)
	s.pacer.rt, s.pacer.meta, paced.Pace = rt, metadata, s.pacer.pace
	s.smallWrites, s.mediumWrites = s.newStager(paced), s.newStager(mediumLimits)
	return s, removeScratchFiles(scratch)
}
