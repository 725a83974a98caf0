package commit

import (
	"context"
	"log/slog"
	"sync/atomic"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/witness"
)

// Config is what Panels are made from.
type Config struct {
	// Node is the meta node's id.
	Node    uint64
	Runtime task.Runtime
	Logger  *slog.Logger
	Stores  Stores
	// Find returns a store's address.
	Find func(store string) (string, error)
	// IsHardDisk tells the stores that are asked last. It must not block.
	IsHardDisk func(store string) bool
	// SendsOnce reports whether the cluster has reached protocol.EntriesOnce, and so CarriedReads. It must not block.
	SendsOnce func() bool
	// Key is known to the meta nodes alone.
	Key []byte
	// Identity may be nil, and may hold ExcludedStoresFile.
	Identity disk.Dir
	// ChangedAt holds, for each group, the log index of the last change that the stores should hear of.
	ChangedAt []atomic.Uint64
	// Lack is told of a group whose change or read has found no quorum.
	Lack func(kind *Polls, group uint32, quorum witness.Quorum)
}

// Panels are those of one meta node's groups.
type Panels struct {
	// Changes and Reads hold answers back until the stores have had their say.
	Changes, Reads *Polls

	config Config
	rt     task.Runtime
	host   *raftgroup.Host
	stores Stores
	// lifetime ends all polls.
	lifetime context.Context
	// reported holds, for each group, the furthest index that a store has named to a reader.
	reported [entry.MaxShards + 1]atomic.Uint64
	refills  refillRounds
	// noRefillUntil holds, for each group, the elapsed time until which no empty witness is refilled.
	noRefillUntil [entry.MaxShards + 1]atomic.Int64
}

// Open opens a Raft host whose groups have panels.
func Open(lifetime context.Context, config Config, host raftgroup.Config) (*Panels, *raftgroup.Host, error) {
	s := &Panels{config: config, rt: config.Runtime, stores: newSealingWitnesses(config), lifetime: lifetime}
	s.Changes, s.Reads = s.NewPolls(s.tellChanges), s.NewPolls(s.Compare)
	s.Changes.lack, s.Reads.lack, s.Changes.callsAtOnce = config.Lack, config.Lack, changeCallsAtOnce
	host.AskPanel, host.Seal, host.Panels = s.AskPanel, s.sealStore, s.newLink()
	host.Logged, host.Witnessed = s.Changes.addEarly, s.Changes.latestPassed
	host.Flushed = func() {
		s.flushReads()
		s.Changes.flush()
	}
	var err error
	s.host, err = raftgroup.Open(host)
	return s, s.host, err
}
