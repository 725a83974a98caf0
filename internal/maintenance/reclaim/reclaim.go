// Package reclaim returns space to the disks. It only carries messages: every
// step is decided by a shard as it applies a command, so a reclaimer that is
// late, repeated or one of two can waste work but not lose a byte.
//
// A slab's way out: its writer lets go of it, or the writer's lease ends; every
// shard that may name it fences it; it closes, and its stores cut off and punch
// out what nobody committed; each holder releases it; it is condemned and deleted.
// If a shard is down, the slab closes without it, and only the deletion waits for it.
package reclaim

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/internal/base/task"
)

const (
	passPause   = time.Second
	passTimeout = 5 * time.Second
	// A shard without chores is passed over once for each shardsPerSkip that there are, so
	// that looking for work costs little more with many shards than with few.
	shardsPerSkip = 64
	mostSkips     = 3

	// The longest that an orphan lives in a healthy cluster: its writer keeps the
	// slab open, dies, and loses its lease; a few passes follow; a late write is swept.
	longestOrphanLife = chunks.LongestSlabAge + lease.LongestPause + lease.Length + 4*((1+mostSkips)*passPause+passTimeout) + longestStraysPause

	_ = uint64(10*time.Minute/3 - longestOrphanLife) // Asserts that the promised ten minutes have slack.
)

// Reclaimer does the chores of the shards that a meta node leads.
type Reclaimer struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
	Logger  *slog.Logger
	Local   meta.Local
}

// Run works until ctx ends.
func (r Reclaimer) Run(ctx context.Context) {
	shards := make([]shardChores, r.Meta.Shards())
	for i := range shards {
		shards[i] = shardChores{Reclaimer: r, shard: uint32(i + 1)}
	}
	task.Poll(ctx, r.Runtime, passPause, len(shards), func(i int) func() {
		s := &shards[i]
		if s.skips > 0 {
			s.skips--
			return nil
		}
		work := s.look()
		if work == nil {
			s.skips = min(len(shards)/shardsPerSkip, mostSkips)
			return nil
		}
		return func() {
			for work != nil && s.pass(ctx, work) && ctx.Err() == nil {
				work = s.look()
			}
		}
	})
}

// shardChores is what is remembered between passes. Losing it only costs time.
type shardChores struct {
	Reclaimer
	shard  uint32
	timers leaseTimers
	// after pages through the slabs, so that those which are stuck starve no others.
	after uint64
	// afterDeadHold does the same for the holds that wait to be released.
	afterDeadHold uint64
	// afterHold pages through the holds while the cluster is full.
	afterHold uint64
	// sweepsBehind counts the passes in a row whose sweeps left work undone.
	sweepsBehind int
	// skips is how many more times the shard is passed over.
	skips int
}

// agenda is what one pass has to do.
type agenda struct {
	*catalog.Chores
	slabs []*catalog.Slab
	// tidying are the chores that concern this shard alone.
	tidying []*catalog.Command
}

// look returns nil if the shard has nothing to do, or another leader. It sends no message.
// What it sees may be a little stale, which is no worse than a reclaimer that is a little late.
func (s *shardChores) look() *agenda {
	term, leading := s.Local.Leading(s.shard)
	if !leading {
		return nil
	}
	answer, leading := s.Local.Peek(s.shard, &catalog.Query{Kind: &catalog.Query_Chores{Chores: &catalog.Page{After: s.after, AfterHold: s.afterDeadHold}}})
	if !leading {
		return nil
	}
	if s.after = 0; answer.More {
		s.after = answer.LastId
	}
	s.afterDeadHold = answer.Chores.LastHold
	a := &agenda{Chores: answer.Chores, slabs: answer.Slabs, tidying: s.tidying(term, answer.Chores)}
	if !a.Sweep {
		s.sweepsBehind = 0
	}
	if !a.Sweep && len(a.slabs)+len(a.tidying)+len(a.Notices)+len(a.StalledTransactions) == 0 && !placement.Full(s.Meta.Roster()) {
		return nil
	}
	return a
}

// pass does one round of chores, and reports whether the next should follow at once.
func (s *shardChores) pass(ctx context.Context, work *agenda) (again bool) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, passTimeout)
	defer cancel()
	chores, byState := work.Chores, map[catalog.SlabState][]*catalog.Slab{}
	var unfenced []*catalog.Slab
	for _, slab := range work.slabs {
		byState[slab.State] = append(byState[slab.State], slab)
		if slab.State == catalog.SlabState_SLAB_STATE_OPEN || len(slab.UnfencedShards) > 0 {
			unfenced = append(unfenced, slab)
		}
	}
	var errs [8]error
	task.All(s.Runtime,
		func() { _, errs[0] = s.Meta.DoAll(ctx, s.shard, work.tidying) },
		func() { errs[1] = s.sweep(ctx, chores) },
		func() { errs[2] = s.deliver(ctx, chores.Notices) },
		func() { errs[3] = s.finish(ctx, chores.StalledTransactions) },
		func() { errs[4] = s.close(ctx, unfenced) },
		func() { errs[5] = s.seal(ctx, byState[catalog.SlabState_SLAB_STATE_CLOSED]) },
		func() { errs[6] = s.delete(ctx, byState[catalog.SlabState_SLAB_STATE_CONDEMNED]) },
		func() { errs[7] = s.makeRoom(ctx) },
	)
	err := errors.Join(errs[:]...)
	if err != nil {
		s.Logger.Debug("some chores must wait", "shard", s.shard, "cause", err)
	}
	return err == nil && s.sweepsBehind > 0
}

func (s *shardChores) tidying(term uint64, chores *catalog.Chores) (commands []*catalog.Command) {
	if rules := s.Meta.Roster().Rulebook; rules.GetRevision() > chores.RulesRevision {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: rules}})
	}
	if awaited := chores.AwaitedCode; awaited.Striped() && awaited <= placement.ColdCode(s.Meta.Roster()) {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_OfferCode{OfferCode: awaited}})
	}
	for _, lapsed := range s.timers.advance(term, s.Runtime.Elapsed(), chores.Leases) {
		s.Logger.Info("a lease has lapsed", "shard", s.shard, "holder", lapsed.Holder)
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_ExpireLease{ExpireLease: lapsed}})
	}
	for _, slab := range chores.ReleasableHolds {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_ReleaseHold{ReleaseHold: slab}})
	}
	return commands
}

// deliver carries this shard's notices to the others, and then forgets them.
func (s *shardChores) deliver(ctx context.Context, notices []*catalog.Notice) error {
	byShard := map[uint32][]*catalog.Notice{}
	for _, notice := range notices {
		byShard[notice.Shard] = append(byShard[notice.Shard], notice)
	}
	shards := slices.Sorted(maps.Keys(byShard))
	errs := make([]error, len(shards))
	task.Each(s.Runtime, len(shards), len(shards), func(i int) {
		var commands, delivered []*catalog.Command
		for _, notice := range byShard[shards[i]] {
			commands = append(commands, notice.Command)
			delivered = append(delivered, &catalog.Command{Kind: &catalog.Command_ForgetNotice{ForgetNotice: notice.Id}})
		}
		if _, errs[i] = s.Meta.DoAll(ctx, shards[i], commands); errs[i] == nil {
			_, errs[i] = s.Meta.DoAll(ctx, s.shard, delivered)
		}
	})
	return errors.Join(errs...)
}

func (s *shardChores) finish(ctx context.Context, transactions []uint64) error {
	errs := make([]error, len(transactions))
	task.Each(s.Runtime, len(transactions), 16, func(i int) {
		errs[i] = s.Meta.Unblock(ctx, &catalog.Blocker{Transaction: transactions[i]})
	})
	return errors.Join(errs...)
}
