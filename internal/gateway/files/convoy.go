package files

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// member is an append in a batch, and in the end its result.
type member struct {
	write
	Appended
}

func (m *member) conclude(result *catalog.Result, err error) {
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	m.Info, m.Err = result.GetInfo(), m.explain(err)
}

// convoy is a batch's undecided appends to one name. Each attempt has them all in
// one slab and one log entry, so what sends one on a detour stops those behind it
// too, and none overtakes another.
type convoy struct {
	members []*member
	route   route
	// barred is why the name cannot be written at all.
	barred error
	// turn is the detour that the first member was told to take.
	turn *catalog.Result
}

// takeReplies lets the members go that an attempt has decided. A refusal behind a
// detour decides nothing: its condition may count on the appends before it.
func (c *convoy) takeReplies() {
	c.turn = nil
	c.members = slices.DeleteFunc(c.members, func(m *member) bool {
		result, err := m.take(m.reply)
		if err == nil && c.turn == nil && isDetour(result.Outcome) {
			c.turn = result
		}
		if c.turn != nil && result.GetOutcome() != catalog.Outcome_OUTCOME_DONE {
			return false
		}
		m.conclude(result, err)
		return true
	})
}

// escort takes a convoy through its detours, until every member is decided.
func (s *Service) escort(ctx context.Context, c *convoy) {
	for len(c.members) > 0 {
		var err error
		if c.turn.Outcome == catalog.Outcome_OUTCOME_CHECK_FORMERS {
			err = s.dropReplayed(ctx, c)
		} else {
			err = s.detour(ctx, &c.route, c.turn)
		}
		if err != nil {
			for _, m := range c.members {
				m.conclude(nil, err)
			}
			return
		}
		if len(c.members) > 0 {
			s.attemptTogether(ctx, c)
			c.takeReplies()
		}
	}
}

// dropReplayed lets the members go that a former shard of the name has decided.
func (s *Service) dropReplayed(ctx context.Context, c *convoy) error {
	writes := make([]*write, len(c.members))
	for i, m := range c.members {
		writes[i] = &m.write
	}
	replayed, err := s.checkFormers(ctx, &c.route, c.turn.Binding, writes...)
	var undecided []*member
	for i, m := range c.members {
		if replayed[i] != nil {
			m.conclude(replayed[i], nil)
		} else {
			undecided = append(undecided, m)
		}
	}
	c.members = undecided
	return err
}

func (s *Service) attemptTogether(ctx context.Context, c *convoy) {
	writes := make([]*write, len(c.members))
	for i, m := range c.members {
		m.route, writes[i] = c.route, &m.write
		m.attempt++
	}
	if c.turn.Outcome == catalog.Outcome_OUTCOME_FENCED {
		for _, w := range writes {
			w.body.releaseChunks()
		}
		s.stageAndCommit(writes...)
		return
	}
	commands := make([]*catalog.Command, len(writes))
	for i, w := range writes {
		commands[i] = w.command(s.session.Holder())
	}
	reply := s.meta.Commit(ctx, s.shardOf(c.route.target), commands...)
	for i, w := range writes {
		w.reply = shareOf(reply, i)
	}
}
