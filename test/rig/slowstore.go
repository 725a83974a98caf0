package rig

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/task"
)

// slowStore charges the cluster's WriteCost when a replica commits a batch to its buffer, hangs as its HungState says, and calls its BeforeListing.
type slowStore struct {
	kv.Store
	cluster *Cluster
	rt      task.Runtime
	node    string
}

func (s slowStore) NewBatch() kv.Batch { return hangingBatch{s.Store.NewBatch(), s} }

func (s slowStore) Meter(batch kv.Batch) kv.Batch { return &slowBatch{Batch: batch, store: s} }

func (s slowStore) NewSnapshot() kv.Snapshot { return slowSnapshot{s.Store.NewSnapshot(), s} }

type slowSnapshot struct {
	kv.Snapshot
	store slowStore
}

func (s slowSnapshot) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	const slotPrefixBytes, nameSpace = 9, 'n'
	if s.store.cluster.BeforeListing != nil && len(from) > slotPrefixBytes && from[slotPrefixBytes] == nameSpace {
		s.store.cluster.BeforeListing(s.store.rt)
	}
	s.Snapshot.SkipScan(from, to, visit)
}

type hangingBatch struct {
	kv.Batch
	store slowStore
}

func (b hangingBatch) Commit() {
	for b.store.cluster.HungState == b.store.node {
		task.Sleep(context.Background(), b.store.rt, time.Second)
	}
	b.Batch.Commit()
}

type slowBatch struct {
	kv.Batch
	store  slowStore
	writes int
}

func (b *slowBatch) Set(key, value []byte) {
	b.writes++
	b.Batch.Set(key, value)
}

// Commit pays for one write at a time, so that a change of the cost takes effect at once.
func (b *slowBatch) Commit() {
	for ; b.writes > 0; b.writes-- {
		if cost := b.store.cluster.WriteCost; cost > 0 {
			task.Sleep(context.Background(), b.store.rt, cost)
		}
	}
	b.Batch.Commit()
}
