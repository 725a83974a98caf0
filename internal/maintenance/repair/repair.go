package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	// Grace is how long a store may be down before its slabs are copied elsewhere.
	Grace = time.Minute
	// StripeGrace is how long it may be down before the stripes that no other store
	// can complete are rewritten in a narrower code, which costs far more.
	StripeGrace = 5 * time.Minute
)

// Health is what the last scan found in one shard.
type Health struct {
	// Epoch is the roster's StoresEpoch when the scan began.
	Epoch uint64
	// UnderReplicated slabs lack a good copy, and unreadable ones have no sound one within reach.
	UnderReplicated, Unreadable int64
	// RackBound slabs would be lost with one rack, though there are three or more, and ZoneBound ones with one zone.
	RackBound, ZoneBound int64
	// TooWide stripes have yet to be repacked into a narrower code. For Unfit ones of those the stores lack the room.
	TooWide, Unfit int64
	// ZonesUnchecked says that this leader has yet to compare all slabs with the present zones.
	ZonesUnchecked bool
	Remainders     []Remainder
	// RebalancedRound is the last round of rebalancing of which the shard has done its part.
	RebalancedRound uint64

	recounts uint64
}

// Repairer looks after the slabs of the shards that a meta node leads.
type Repairer struct {
	inventory.Checker
	logger     *slog.Logger
	local      meta.Local
	picker     *placement.Picker
	badTargets *badTargets
	repaired   atomic.Int64

	mu       sync.Mutex
	health   map[uint32]Health
	seen     *roster.Roster
	epoch    uint64
	recounts uint64
	outSince map[string]time.Duration
	silent   map[string]silence
	// awaited are the stores of the zones that are away.
	awaited map[string]bool
}

// New returns a Repairer.
func New(checker inventory.Checker, local meta.Local, logger *slog.Logger) *Repairer {
	return &Repairer{
		Checker: checker, logger: logger, local: local, badTargets: &badTargets{rt: checker.Runtime, byStore: map[string]failures{}},
		picker: placement.NewPicker(checker.Runtime, checker.Meta.Roster), health: map[uint32]Health{}, silent: map[string]silence{},
	}
}

// Health returns what is known about a shard that this node leads, or has just led.
func (r *Repairer) Health(shard uint32) Health {
	r.mu.Lock()
	defer r.mu.Unlock()
	health := r.health[shard]
	if health.recounts != r.recounts {
		health.Remainders = nil
	}
	if !r.Meta.Roster().Allows(protocol.NamedRestripes) {
		health.TooWide, health.Unfit = 0, 0
	}
	return health
}

// Repaired returns how many slabs this node has repaired since it started.
func (r *Repairer) Repaired() int64 { return r.repaired.Load() }

func (r *Repairer) setHealth(shard uint32, health Health) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.health[shard] = health
}

// Run works until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	task.All(r.Runtime, func() { r.keepCordons(ctx) }, func() { r.watchShards(ctx) },
		func() { r.watchSilentStores(ctx) }, func() { r.watchKept(ctx) })
}

// topology is what a scan was made under. A change of it calls for another.
type topology struct {
	epoch, round, recounts uint64
	lostStores             int
}

// observeStores notes since when each store has been out of service.
func (r *Repairer) observeStores() topology {
	r.mu.Lock()
	defer r.mu.Unlock()
	if current := r.Meta.Roster(); current != r.seen {
		outSince, awaited := map[string]time.Duration{}, current.AwaitedStores()
		for _, node := range current.WithRole(config.Store) {
			// A zone's machines come back one by one, so the graces of the others begin with the first.
			returning := r.awaited[node.Name] && !awaited[node.Name] && node.Stays()
			if since, known := r.outSince[node.Name]; !node.Serving() && known && !returning {
				outSince[node.Name] = since
			} else if !node.Serving() {
				outSince[node.Name] = r.Runtime.Elapsed()
			}
		}
		r.seen, r.epoch, r.outSince, r.awaited = current, current.StoresEpoch(), outSince, awaited
	}
	now := topology{epoch: r.epoch, round: r.seen.Rebalance.GetRound(), recounts: r.recounts}
	for store := range r.outSince {
		if r.outFor(store, Grace) {
			now.lostStores++
		}
	}
	return now
}

// outFor is called under the mutex.
func (r *Repairer) outFor(store string, span time.Duration) bool {
	since, out := r.outSince[store]
	return out && r.Runtime.Elapsed()-since >= span || r.silent[store].lasted(span)
}

// lost reports whether a store's copies are no longer worth waiting for.
func (r *Repairer) lost(store string) bool { return r.overdue(store) && !r.awaits(store) }

// awaits reports whether a store is away with its whole zone. Replacing all that a zone has would fill the other ones.
func (r *Repairer) awaits(store string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.awaited[store]
}

// overdue reports whether a store may well be gone for good.
func (r *Repairer) overdue(store string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	node := r.seen.Node(store)
	return r.outFor(store, Grace) || r.outFor(store, 0) && node.Draining() || node.GetGivenUp() || node.GetDisk().OutOfService() || r.seen.Gone(store)
}

// dead reports whether a store is no longer worth keeping a stripe's width for.
func (r *Repairer) dead(store string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outFor(store, StripeGrace) && !r.awaited[store] || r.seen.Node(store).GetGivenUp() || r.seen.Gone(store)
}
