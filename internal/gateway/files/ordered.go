package files

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// batchedAppend is an append in a batch, and in the end its result.
type batchedAppend struct {
	write
	Appended
	// These are the memory for what the write points to. info belongs to the batch's caller.
	ownRequest Request
	info       *catalog.Info
	// These serve only the first append to a name.
	group  orderedAppends
	target catalog.Target
	alone  [1]*batchedAppend
}

func (a *batchedAppend) conclude(result *catalog.Result, err error) {
	if meta.IsLate(result.GetOutcome()) {
		_ = a.term.Reconsider(context.Background(), result) // It learns the time. A second try would come after the appends behind this one.
	}
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	a.Info, a.Err = result.GetInfo(), a.explain(err)
}

// orderedAppends is a batch's undecided appends to one name. Each attempt has them all in
// one slab and one log entry. So when one is redirected, those behind it are stopped
// too, and none overtakes another.
type orderedAppends struct {
	appends []*batchedAppend
	route   route
	// refusal is why the name cannot be written at all.
	refusal error
	// redirect is the first redirect that the last attempt met.
	redirect *catalog.Result
}

// add takes in the append that has an index in its batch. Each numbers its attempts apart, as two may have one key.
func (group *orderedAppends) add(a *batchedAppend, firstAttempt uint64, index int) appends.Write {
	a.route, a.attempt, group.appends = group.route, firstAttempt+uint64(index)<<32, append(group.appends, a)
	return &a.write
}

// takeReplies drops the appends that an attempt has decided. A refusal behind a
// redirect decides nothing, because its condition may count on the appends before it.
// A used key is used whatever they do, and the next shard would not know that.
func (group *orderedAppends) takeReplies() {
	group.redirect = nil
	group.appends = slices.DeleteFunc(group.appends, func(a *batchedAppend) bool {
		if a.reply.Result.ReadRow(a.info) {
			a.Info = a.info
			return true
		}
		result, err := a.take(a.reply)
		if err == nil && group.redirect == nil && isRedirect(result.Outcome) {
			group.redirect = result
		}
		if group.redirect != nil && result.GetOutcome() != catalog.Outcome_OUTCOME_DONE && result.GetOutcome() != catalog.Outcome_OUTCOME_KEY_REUSED {
			return false
		}
		a.conclude(result, err)
		return true
	})
}

// commitInOrder follows the redirects of a group of appends, until all are decided.
func (c *committer) commitInOrder(ctx context.Context, group *orderedAppends) {
	race := c.newRace()
	defer race.end()
	for len(group.appends) > 0 {
		if lostAtName(group.route.target, group.redirect) {
			race.lose(ctx, group.route.target.Name)
		}
		var err error
		if group.redirect.Outcome == catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS {
			err = c.dropReplayed(ctx, group)
		} else {
			err = c.redirect(ctx, &group.route, group.redirect)
		}
		if group.redirect.Outcome == catalog.Outcome_OUTCOME_UNAUDITED && err == nil {
			err = group.announce(ctx)
		}
		if err == nil {
			err = c.meta.CheckUp(c.shardOf(group.route.target))
		}
		if err != nil {
			for _, a := range group.appends {
				a.conclude(nil, err)
			}
			return
		}
		if len(group.appends) > 0 {
			c.attemptTogether(ctx, group)
			group.takeReplies()
		}
	}
}

// dropReplayed drops the appends that a previous shard of the name has decided.
func (c *committer) dropReplayed(ctx context.Context, group *orderedAppends) error {
	writes := make([]*write, len(group.appends))
	for i, a := range group.appends {
		writes[i] = &a.write
	}
	replayed, err := c.checkPreviousShards(ctx, &group.route, group.redirect.Binding, writes...)
	var undecided []*batchedAppend
	for i, a := range group.appends {
		if replayed[i] != nil {
			a.conclude(replayed[i], nil)
		} else {
			undecided = append(undecided, a)
		}
	}
	group.appends = undecided
	return err
}

func (c *committer) attemptTogether(ctx context.Context, group *orderedAppends) {
	writes := make([]appends.Write, len(group.appends))
	for i, a := range group.appends {
		a.route, writes[i] = group.route, &a.write
		a.attempt++
	}
	if group.redirect.Outcome == catalog.Outcome_OUTCOME_FENCED {
		for _, a := range group.appends {
			a.body.releaseChunks()
		}
		c.stage(group.appends[0].request, writes...)
		return
	}
	commands := make([]*catalog.Command, len(writes))
	for i, w := range writes {
		commands[i] = w.Command(c.shardOf(group.route.target), &appends.Room{Now: c.rt.Elapsed()})
	}
	reply := c.meta.Commit(ctx, c.shardOf(group.route.target), commands...)
	for i, w := range writes {
		w.Answered(appends.ShareOf(reply, i))
	}
}
