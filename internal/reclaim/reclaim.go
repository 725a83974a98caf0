// Package reclaim returns space to the disks. It only carries messages: every
// step is decided by a shard as it applies a command, so a reclaimer that is
// late, repeated or one of two can waste work but not lose a byte.
//
// A slab's way out: its writer lets go of it, or the writer's lease ends; every
// shard that may name it fences it; it closes, and its stores cut off and punch
// out what nobody committed; each holder releases it; it is condemned and deleted.
package reclaim

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/lease"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/placement"
	"fernhill.example/quarry/internal/store"
	"fernhill.example/quarry/internal/task"
)

const (
	passPause   = time.Second
	passTimeout = 5 * time.Second

	// The longest that an orphan lives in a healthy cluster: its writer keeps the
	// slab open, dies, and loses its lease; a few passes follow; a late write is swept.
	longestOrphanLife = chunks.LongestSlabAge + lease.LongestPause + lease.Length + 4*(passPause+passTimeout) + longestStraysPause

	_ = uint64(10*time.Minute/3 - longestOrphanLife) // Asserts that the promised ten minutes have slack.
)

// Reclaimer does the chores of the shards that a meta node leads.
type Reclaimer struct {
	Runtime task.Runtime
	Meta    *meta.Client
	Stores  store.Client
	Logger  *slog.Logger
	// Leading reports whether this node leads a shard, and in which term.
	Leading func(shard uint32) (term uint64, ok bool)
}

// Run works until ctx ends.
func (r Reclaimer) Run(ctx context.Context) {
	_ = r.Meta.EachShard(func(shard uint32) error {
		s := &shardChores{Reclaimer: r, shard: shard}
		for pause := passPause; task.Sleep(ctx, r.Runtime, pause); {
			pause = s.pass(ctx)
		}
		return nil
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
}

// pass does one round of chores, and returns how long to rest.
func (s *shardChores) pass(ctx context.Context) time.Duration {
	term, leading := s.Leading(s.shard)
	if !leading {
		return passPause
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, passTimeout)
	defer cancel()
	answer, err := s.Meta.Ask(ctx, s.shard, &catalog.Query{Kind: &catalog.Query_Chores{Chores: &catalog.Page{After: s.after, AfterHold: s.afterDeadHold}}})
	if err != nil {
		s.timers = leaseTimers{} // Holders cannot renew while the shard is down.
		return passPause
	}
	if s.after = 0; answer.More {
		s.after = answer.LastId
	}
	s.afterDeadHold = answer.Chores.LastHold
	chores, byState := answer.Chores, map[catalog.SlabState][]*catalog.Slab{}
	for _, slab := range answer.Slabs {
		byState[slab.State] = append(byState[slab.State], slab)
	}
	var errs [8]error
	task.All(s.Runtime,
		func() { errs[0] = s.tidy(ctx, term, chores) },
		func() { errs[1] = s.sweep(ctx, chores) },
		func() { errs[2] = s.deliver(ctx, chores.Notices) },
		func() { errs[3] = s.finish(ctx, chores.StalledTransactions) },
		func() { errs[4] = s.close(ctx, byState[catalog.SlabState_SLAB_STATE_OPEN]) },
		func() { errs[5] = s.seal(ctx, byState[catalog.SlabState_SLAB_STATE_CLOSED]) },
		func() { errs[6] = s.delete(ctx, byState[catalog.SlabState_SLAB_STATE_CONDEMNED]) },
		func() { errs[7] = s.makeRoom(ctx) },
	)
	if err := errors.Join(errs[:]...); err != nil {
		s.Logger.Debug("some chores must wait", "shard", s.shard, "cause", err)
	} else if s.sweepsBehind > 0 {
		return 0
	}
	return passPause
}

// tidy does the chores that concern this shard alone.
func (s *shardChores) tidy(ctx context.Context, term uint64, chores *catalog.Chores) error {
	var commands []*catalog.Command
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
	_, err := s.Meta.DoAll(ctx, s.shard, commands)
	return err
}

// deliver carries this shard's notices to the others, and then forgets them.
func (s *shardChores) deliver(ctx context.Context, notices []*catalog.Notice) error {
	if len(notices) == 0 {
		return nil
	}
	return s.Meta.EachShard(func(to uint32) error {
		var commands, delivered []*catalog.Command
		for _, notice := range notices {
			if notice.Shard == to {
				commands = append(commands, notice.Command)
				delivered = append(delivered, &catalog.Command{Kind: &catalog.Command_ForgetNotice{ForgetNotice: notice.Id}})
			}
		}
		if _, err := s.Meta.DoAll(ctx, to, commands); err != nil {
			return err
		}
		_, err := s.Meta.DoAll(ctx, s.shard, delivered)
		return err
	})
}

func (s *shardChores) finish(ctx context.Context, transactions []uint64) error {
	errs := make([]error, len(transactions))
	task.Each(s.Runtime, len(transactions), 16, func(i int) {
		errs[i] = s.Meta.Unblock(ctx, &catalog.Blocker{Transaction: transactions[i]})
	})
	return errors.Join(errs...)
}
