package lease

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

const (
	// Tickets change when other holders' leases end, so a new lease may need a few tries.
	mostTries  = 8
	retryPause = 20 * time.Millisecond
)

// renewal is the renewing, or the replacing, of one lease.
type renewal struct {
	done chan struct{}
	// sent is set while a try awaits its answer.
	sent   bool
	tries  int
	ticket *uint64
	// lifts is the suspension for which the open slabs have been looked up.
	lifts uint64
}

// Run renews the leases until ctx ends. It renews all at the same moment, so that those
// of one leader share a call and an fsync. A shard that does not answer holds up no other.
// A lease that covers no slab and no read, and that its shard does not wait for, is renewed
// only once in LongestPause.
func (s *Session) Run(ctx context.Context) {
	next := s.rt.Elapsed()
	for allBy := next; ctx.Err() == nil; s.rt.Wait(ctx, s.hurry, max(next-s.rt.Elapsed(), 0)) {
		if now := s.rt.Elapsed(); now >= next {
			pause := s.pause()
			next = now + pause - task.Jitter(s.rt, pause/4)
			all := s.hasWritten() || next > allBy
			if all {
				allBy = now + LongestPause
			}
			for shard := 1; shard < len(s.shards); shard++ {
				l := &s.shards[shard]
				l.mu.Lock()
				l.wanted = l.wanted || all || l.awaited || len(l.reads) > 0
				l.mu.Unlock()
			}
		}
		s.sendWanted(ctx)
	}
}

// hasWritten reports whether a slab has been open since the last call.
func (s *Session) hasWritten() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	written := s.closedAny || len(s.openSerials) > 0
	s.closedAny = false
	return written
}

func (s *Session) pause() time.Duration {
	holders := s.meta.Roster().Count(config.Gateway, config.Repacker)
	return min(max(time.Duration(holders)*pausePerHolder, shortestPause), LongestPause)
}

// PinDelay is how long any holder's read takes to show in its lease's pins: two renewals, and some time for those to commit.
func (s *Session) PinDelay() time.Duration { return 2*s.pause() + shortestPause }

func (s *Session) sendWanted(ctx context.Context) {
	var all []meta.ShardCommands
	for shard := uint32(1); int(shard) < len(s.shards); shard++ {
		l := &s.shards[shard]
		if try, ok := l.beginTry(); ok {
			command := &catalog.Command{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: s.describe(l, try.ticket), Ticket: try.ticket, Lifts: try.lifts, KeepsTimes: true}}}
			all = append(all, meta.ShardCommands{Shard: shard, Commands: []*catalog.Command{command}})
		}
	}
	sent := s.rt.Elapsed()
	s.meta.SubmitAll(ctx, all, func(i int, reply meta.Reply[*catalog.Result]) {
		if result, err := reply.One(); err == nil {
			s.meta.NoteTime(all[i].Shard, result.Time, sent)
		}
		s.endTry(&s.shards[all[i].Shard], reply)
	})
}

// beginTry reports whether a command should be sent now, and with which ticket.
func (l *shardLease) beginTry() (try renewal, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.current == nil && l.wanted {
		l.current, l.renewed, l.wanted = &renewal{done: l.renewed}, make(chan struct{}), false
	}
	if l.current == nil || l.current.sent {
		return try, false
	}
	l.current.sent = true
	l.current.tries++
	return *l.current, true
}

func (s *Session) endTry(l *shardLease, reply meta.Reply[*catalog.Result]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	result, err := reply.One()
	if err == nil {
		l.live.Store(result.Outcome == catalog.Outcome_OUTCOME_DONE)
	}
	switch r := l.current; {
	case err == nil && result.Suspension != 0 && r.tries < mostTries:
		suspension := result.Suspension
		s.rt.Go(func() {
			s.closeUnrecorded(s.doubtAll())
			l.mu.Lock()
			defer l.mu.Unlock()
			r.sent, r.ticket, r.lifts = false, nil, suspension
			s.hurry.Notify()
		})
	case err == nil && l.live.Load():
		close(r.done)
		if l.index, l.awaited, l.current = result.Index, result.RenewSoon, nil; l.wanted {
			s.hurry.Notify()
		}
	case err == nil && r.tries < mostTries:
		r.sent, r.ticket = false, &result.Ticket
		s.hurry.Notify()
	default:
		close(r.done)
		s.rt.AfterFunc(retryPause, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.current, l.wanted = nil, true
			s.hurry.Notify()
		})
	}
}
