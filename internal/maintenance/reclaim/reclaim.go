// Package reclaim is garbage collection: it returns space to the disks. It relays only facts that
// the shards have committed and that cannot change, so a reclaimer that is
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

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

const (
	passPause   = time.Second
	passTimeout = 5 * time.Second
	// A shard without pending work is passed over once for each shardsPerSkip that there are, so
	// that looking for work costs little more with many shards than with few.
	shardsPerSkip = 64
	mostSkips     = 3

	// The longest that an orphan lives in a healthy cluster: its writer keeps the
	// slab open, dies, and loses its lease; a few passes follow; a late write is swept.
	longestOrphanLife = chunks.LongestSlabAge + lease.LongestPause + lease.Length + 4*((1+mostSkips)*passPause+passTimeout) + longestOrphanPause

	_ = uint64(10*time.Minute/3 - longestOrphanLife) // Asserts that the promised ten minutes have slack.
)

// Reclaimer collects the garbage of the shards that a meta node leads.
type Reclaimer struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
	Logger  *slog.Logger
	Local   meta.Local
}

// Run works until ctx ends.
func (r Reclaimer) Run(ctx context.Context) {
	shards := make([]shardGC, r.Meta.Shards())
	for i := range shards {
		shards[i] = shardGC{Reclaimer: r, shard: uint32(i + 1)}
	}
	task.Poll(ctx, r.Runtime, passPause, len(shards), func(i int) func() {
		s := &shards[i]
		if s.skips > 0 {
			s.skips--
			return nil
		}
		s.skips = min(len(shards)/shardsPerSkip, mostSkips)
		if _, leading := r.Local.Leading(s.shard); !leading {
			return nil
		}
		return func() {
			for work := s.look(); work != nil; work = s.look() {
				if s.skips = 0; !s.pass(ctx, work) || ctx.Err() != nil {
					return
				}
			}
		}
	})
}

// shardGC is what is remembered between passes. Losing it only costs time.
type shardGC struct {
	Reclaimer
	shard  uint32
	timers leaseTimers
	// after pages through the slabs, so that those which are stuck starve no others.
	after uint64
	// These do the same for the holds that wait to be released, and for the transactions.
	afterDeadHold, afterTransaction uint64
	// sweepsBehind counts the passes in a row whose sweeps left work undone.
	sweepsBehind int
	// skips is how many more times the shard is passed over.
	skips int
}

// workList is what one pass has to do.
type workList struct {
	*catalog.PendingGC
	slabs []*catalog.Slab
	// localWork is the work that concerns this shard alone.
	localWork []*catalog.Command
}

// look returns nil if the shard has nothing to do, or another leader. It sends no message, but may wait.
// What it sees may be a little stale, which is no worse than a reclaimer that is a little late.
func (s *shardGC) look() *workList {
	term, leading := s.Local.Leading(s.shard)
	if !leading {
		return nil
	}
	page := &catalog.Page{After: s.after, AfterHold: s.afterDeadHold, AfterTransaction: s.afterTransaction}
	answer, leading := s.Local.Peek(s.shard, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: page}})
	if !leading {
		return nil
	}
	if s.after = 0; answer.More {
		s.after = answer.LastId
	}
	s.afterDeadHold, s.afterTransaction = answer.PendingGc.LastHold, answer.PendingGc.LastTransaction
	a := &workList{PendingGC: answer.PendingGc, slabs: answer.Slabs, localWork: s.localWork(term, answer.PendingGc)}
	if !a.Sweep {
		s.sweepsBehind = 0
	}
	if !a.Sweep && len(a.slabs)+len(a.localWork)+len(a.OutboxMessages)+len(a.StalledTransactions) == 0 && !s.hasOtherRules(a.PendingGC) {
		return nil
	}
	return a
}

// pass does one round of the work, and reports whether the next should follow at once.
func (s *shardGC) pass(ctx context.Context, work *workList) (again bool) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, passTimeout)
	defer cancel()
	pendingGC, byState := work.PendingGC, map[catalog.SlabState][]*catalog.Slab{}
	var unfenced []*catalog.Slab
	for _, slab := range work.slabs {
		byState[slab.State] = append(byState[slab.State], slab)
		if slab.State == catalog.SlabState_SLAB_STATE_OPEN || len(slab.UnfencedShards) > 0 {
			unfenced = append(unfenced, slab)
		}
	}
	closed, condemned := byState[catalog.SlabState_SLAB_STATE_CLOSED], byState[catalog.SlabState_SLAB_STATE_CONDEMNED]
	jobs := []func() error{func() error { return s.sweep(ctx, pendingGC) }}
	add := func(items int, job func() error) { // Each job costs a goroutine, and most have nothing to do.
		if items > 0 {
			jobs = append(jobs, job)
		}
	}
	add(len(work.localWork), func() error {
		_, err := s.Meta.DoAll(ctx, s.shard, work.localWork)
		return err
	})
	add(len(pendingGC.OutboxMessages), func() error { return s.deliver(ctx, pendingGC.OutboxMessages) })
	add(len(pendingGC.StalledTransactions), func() error { return s.finish(ctx, pendingGC.StalledTransactions) })
	add(len(unfenced), func() error { return s.close(ctx, unfenced) })
	add(len(closed), func() error { return s.seal(ctx, closed) })
	add(len(condemned), func() error { return s.delete(ctx, condemned) })
	if s.hasOtherRules(pendingGC) {
		jobs = append(jobs, func() error { return s.followRules(ctx, pendingGC) })
	}
	errs := make([]error, len(jobs))
	task.Each(s.Runtime, len(jobs), len(jobs), func(i int) { errs[i] = jobs[i]() })
	err := errors.Join(errs...)
	if err != nil {
		s.Logger.Debug("some garbage collection must wait", "shard", s.shard, "cause", err)
	}
	return err == nil && s.sweepsBehind > 0
}

func (s *shardGC) localWork(term uint64, pendingGC *catalog.PendingGC) (commands []*catalog.Command) {
	if awaited := pendingGC.AwaitedCode; awaited.Striped() && awaited <= placement.RepackCode(s.Meta.Roster()) {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_OfferCode{OfferCode: awaited}})
	}
	for _, lapsed := range s.timers.advance(term, s.Runtime.Elapsed(), pendingGC.Leases) {
		s.Logger.Info("a lease has lapsed", "shard", s.shard, "holder", lapsed.Holder)
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_ExpireLease{ExpireLease: lapsed}})
	}
	if s.Meta.Roster().Allows(protocol.NotedSilences) {
		for _, note := range s.timers.worthNoting(pendingGC.Leases) {
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_NoteSilence{NoteSilence: note}})
		}
	}
	for _, slab := range pendingGC.ReleasableHolds {
		commands = append(commands, &catalog.Command{Kind: &catalog.Command_ReleaseHold{ReleaseHold: slab}})
	}
	return commands
}

// deliver carries this shard's outbox messages to the others, and then forgets them.
func (s *shardGC) deliver(ctx context.Context, messages []*catalog.OutboxMessage) error {
	byShard := map[uint32][]*catalog.OutboxMessage{}
	for _, message := range messages {
		byShard[message.Shard] = append(byShard[message.Shard], message)
	}
	shards := slices.Sorted(maps.Keys(byShard))
	errs := make([]error, len(shards))
	task.Each(s.Runtime, len(shards), len(shards), func(i int) {
		var commands, delivered []*catalog.Command
		for _, message := range byShard[shards[i]] {
			commands = append(commands, message.Command)
			delivered = append(delivered, &catalog.Command{Kind: &catalog.Command_ForgetOutboxMessage{ForgetOutboxMessage: message.Id}})
		}
		if _, errs[i] = s.Meta.DoAll(ctx, shards[i], commands); errs[i] == nil {
			_, errs[i] = s.Meta.DoAll(ctx, s.shard, delivered)
		}
	})
	return errors.Join(errs...)
}

func (s *shardGC) finish(ctx context.Context, transactions []uint64) error {
	errs := make([]error, len(transactions))
	// All at once, or those that wait for a stopped shard would use up the time of the others.
	task.Each(s.Runtime, len(transactions), len(transactions), func(i int) {
		errs[i] = s.Meta.Unblock(ctx, &catalog.Blocker{Transaction: transactions[i]})
	})
	return errors.Join(errs...)
}
