// Package inspect tells an operator how the cluster is: status asks the nodes, and
// fsck compares the metadata with the stores. Neither changes anything.
package inspect

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/chunks"
)

const (
	// statusTimeout keeps the status prompt when it is needed most.
	statusTimeout = 2 * time.Second
	secondLook    = 250 * time.Millisecond
)

// Inspector looks at a cluster.
type Inspector struct {
	inventory.Checker
	Chunks *chunks.Client
	Unused *UnusedSlabs
}

// observation is what could be learned in time. Whoever did not answer is nil.
type observation struct {
	roster    *roster.Roster
	reports   []*Report
	summaries []*catalog.Answer
	lostSlabs int
}

func (in Inspector) observe(ctx context.Context) observation {
	refreshing, cancel := in.Runtime.WithTimeout(ctx, statusTimeout/4)
	defer cancel()
	nodes, _ := in.Meta.RefreshRoster(refreshing) // The last one known will do.
	seen := observation{roster: nodes, summaries: make([]*catalog.Answer, nodes.Shards())}
	asking, cancel := in.Runtime.WithTimeout(ctx, statusTimeout)
	defer cancel()
	task.All(in.Runtime, func() {
		seen.reports = in.Reports(asking, nodes.Nodes)
	}, func() {
		_ = in.Meta.EachShard(func(shard uint32) (err error) {
			seen.summaries[shard-1], err = in.Meta.Ask(asking, shard, catalog.SummaryQuery())
			return err
		})
	})
	seen.lostSlabs = in.countLost(ctx, seen.reports)
	return seen
}
