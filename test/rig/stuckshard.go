package rig

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// StuckFirstShard is the meta.Local of a node that leads every shard, and whose first shard
// answers no Peek until Context ends.
type StuckFirstShard struct {
	Context context.Context
	Runtime task.Runtime
	// Peeked sees the queries to the other shards.
	Peeked func(*catalog.Query)
}

// Leading is always true.
func (StuckFirstShard) Leading(uint32) (term uint64, ok bool) { return 1, true }

// AwaitFollowers does not wait.
func (StuckFirstShard) AwaitFollowers(context.Context, uint32) {}

// Peek gives no answer, so that the caller finds nothing to do.
func (s StuckFirstShard) Peek(shard uint32, query *catalog.Query) (answer *catalog.Answer, leading bool) {
	if shard == 1 {
		task.Sleep(s.Context, s.Runtime, time.Hour)
	} else {
		s.Peeked(query)
	}
	return nil, false
}
