package files

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// batchedAppend is an append in a batch, and in the end its result.
type batchedAppend struct {
	write
	Appended
}

func (a *batchedAppend) conclude(result *catalog.Result, err error) {
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	a.Info, a.Err = result.GetInfo(), a.explain(err)
}

// orderedAppends is a batch's undecided appends to one name. Each attempt has them all in
// one slab and one log entry, so what sends one on a detour stops those behind it
// too, and none overtakes another.
type orderedAppends struct {
	appends []*batchedAppend
	route   route
	// refusal is why the name cannot be written at all.
	refusal error
	// redirect is the detour that the first member was told to take.
	redirect *catalog.Result
}

// takeReplies lets the members go that an attempt has decided. A refusal behind a
// detour decides nothing: its condition may count on the appends before it.
func (a *orderedAppends) takeReplies() {
	a.redirect = nil
	a.appends = slices.DeleteFunc(a.appends, func(m *batchedAppend) bool {
		result, err := m.take(m.reply)
		if err == nil && a.redirect == nil && isRedirect(result.Outcome) {
			a.redirect = result
		}
		if a.redirect != nil && result.GetOutcome() != catalog.Outcome_OUTCOME_DONE {
			return false
		}
		m.conclude(result, err)
		return true
	})
}

// commitInOrder takes a convoy through its detours, until every member is decided.
func (s *Service) commitInOrder(ctx context.Context, c *orderedAppends) {
	for len(c.appends) > 0 {
		var err error
		if c.redirect.Outcome == catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS {
			err = s.dropReplayed(ctx, c)
		} else {
			err = s.redirect(ctx, &c.route, c.redirect)
		}
		if err != nil {
			for _, m := range c.appends {
				m.conclude(nil, err)
			}
			return
		}
		if len(c.appends) > 0 {
			s.attemptTogether(ctx, c)
			c.takeReplies()
		}
	}
}

// dropReplayed lets the members go that a former shard of the name has decided.
func (s *Service) dropReplayed(ctx context.Context, c *orderedAppends) error {
	writes := make([]*write, len(c.appends))
	for i, m := range c.appends {
		writes[i] = &m.write
	}
	replayed, err := s.checkPreviousShards(ctx, &c.route, c.redirect.Binding, writes...)
	var undecided []*batchedAppend
	for i, m := range c.appends {
		if replayed[i] != nil {
			m.conclude(replayed[i], nil)
		} else {
			undecided = append(undecided, m)
		}
	}
	c.appends = undecided
	return err
}

func (s *Service) attemptTogether(ctx context.Context, c *orderedAppends) {
	writes := make([]*write, len(c.appends))
	for i, m := range c.appends {
		m.route, writes[i] = c.route, &m.write
		m.attempt++
	}
	if c.redirect.Outcome == catalog.Outcome_OUTCOME_FENCED {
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
