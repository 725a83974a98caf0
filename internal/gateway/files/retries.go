package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// retries has each outcome that calls for another attempt, with what must be done first. Any other is final (errors.go).
var retries = map[catalog.Outcome]func(*committer, context.Context, *group) error{
	catalog.Outcome_OUTCOME_ELSEWHERE:             (*committer).follow,
	catalog.Outcome_OUTCOME_RETIRED:               (*committer).follow,
	catalog.Outcome_OUTCOME_BLOCKED:               (*committer).follow,
	catalog.Outcome_OUTCOME_ABORTED:               (*committer).follow,
	catalog.Outcome_OUTCOME_BUSY:                  (*committer).follow,
	catalog.Outcome_OUTCOME_NO_LEASE:              (*committer).follow,
	catalog.Outcome_OUTCOME_STALE_ROSTER:          (*committer).follow,
	catalog.Outcome_OUTCOME_STALE_RULES:           (*committer).follow,
	catalog.Outcome_OUTCOME_RULES_UNCONFIRMED:     (*committer).follow,
	catalog.Outcome_OUTCOME_EDIT_PENDING:          (*committer).follow,
	catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS: (*committer).checkPreviousShards,
	catalog.Outcome_OUTCOME_FENCED:                (*committer).stageAgain,
	catalog.Outcome_OUTCOME_UNAUDITED:             (*committer).announce,
	catalog.Outcome_OUTCOME_SUPERSEDED:            (*committer).reconsider,
	catalog.Outcome_OUTCOME_TOO_LATE:              (*committer).reconsider,
	// Only a write by itself comes to the rest.
	catalog.Outcome_OUTCOME_LEAVES_TRASH: (*committer).leaveTrash,
	catalog.Outcome_OUTCOME_CHECK_COPIES: func(c *committer, ctx context.Context, g *group) error {
		return c.checkAgain(ctx, g.writes[0], g.redirect.DemandedCheck)
	},
	catalog.Outcome_OUTCOME_CHECK_RULES: func(c *committer, ctx context.Context, g *group) error {
		g.writes[0].checkRules(ctx)
		return c.follow(ctx, g)
	},
	catalog.Outcome_OUTCOME_TIMES_WANTED: func(c *committer, ctx context.Context, g *group) error {
		if err := c.follow(ctx, g); err != nil {
			return err
		}
		return c.bringTimes(ctx, g.writes[0], g.redirect)
	},
}

func (c *committer) prepareRetry(ctx context.Context, g *group, race *race) error {
	if r := g.writes[0].request; lostAtName(g.route.target, g.redirect) {
		race.lose(ctx, r.Name, r.Destination)
	}
	return retries[g.redirect.Outcome](c, ctx, g)
}

func (c *committer) follow(ctx context.Context, g *group) error {
	return c.redirect(ctx, g.route, g.redirect)
}

func (c *committer) stageAgain(ctx context.Context, g *group) error {
	if err := c.follow(ctx, g); err != nil {
		return err
	}
	for _, w := range g.writes {
		if w.body.small == nil {
			return errors.New("the gateway lost its lease, or the file's shard was down, while the body was arriving")
		}
		w.body.releaseChunks()
	}
	return nil
}

// reconsider concludes the writes that are late indeed.
func (*committer) reconsider(ctx context.Context, g *group) error {
	g.writes = slices.DeleteFunc(g.writes, func(w *write) bool {
		if w.failure != nil || !meta.IsLate(w.result.Outcome) {
			return false
		}
		// A put that yields is placed before a change that has been answered. Its receipt would tell a
		// repeat that it came after that, and its conditions would be checked against a later state.
		w.result.MayYield = w.result.MayYield && w.request.IdempotencyKey == "" && !w.request.Conditions.Any()
		err := w.reconsider(ctx, w.result)
		if err != nil {
			w.conclude(nil, err)
		}
		return err != nil
	})
	return nil
}

func (c *committer) leaveTrash(ctx context.Context, g *group) error {
	w := g.writes[0]
	if w.leavesTrash || !w.request.sender.MayPurge() {
		return c.refuse(ctx, w.request, refusal(g.redirect))
	}
	w.leavesTrash = true
	return nil
}

// checkPreviousShards asks the shards that a name has lately led to whether one of them has decided these writes already.
// They can no longer make them, so a no is final. It concludes the writes that are decided, and points the route at the name again.
func (c *committer) checkPreviousShards(ctx context.Context, g *group) error {
	if c.rt.Elapsed() > g.route.deadline {
		return fmt.Errorf("%w: the name keeps being given to other files", meta.ErrUnavailable)
	}
	asked, unanswered := c.replaysOf(g)
	sender.From(ctx).Progress()
	decided := map[*write]bool{}
	for at, reply := range c.meta.CommitAll(ctx, asked) { // All at once, or the name could change again before the last has answered.
		if reply.Err != nil {
			unanswered = reply.Err
			continue
		}
		for i, result := range reply.Each {
			switch w := g.writes[i]; {
			case decided[w] && w.Err == nil:
			case result.Outcome != catalog.Outcome_OUTCOME_NOT_FOUND:
				w.conclude(result, nil)
				decided[w] = true
			case result.RepeatRefused && !decided[w]:
				if _, err := c.recallIn(ctx, asked[at].Shard, &catalog.Recall{Key: w.key[:], Attempt: &catalog.Attempt{}}, &w.term); err != nil {
					w.conclude(nil, err)
					decided[w] = true
				}
			}
		}
	}
	g.writes = slices.DeleteFunc(g.writes, func(w *write) bool { return decided[w] })
	g.route.target = c.stampVersions(&catalog.Target{Name: g.route.target.Name, CheckedRevision: g.redirect.Binding.Revision})
	return unanswered
}

// replaysOf returns the commands for the previous shards that are up, and an error if one is down.
func (c *committer) replaysOf(g *group) (asked []meta.ShardCommands, unanswered error) {
	if !slices.ContainsFunc(g.writes, (*write).mayBeRepeat) {
		return nil, nil
	}
	commands := make([]*catalog.Command, len(g.writes))
	for i, w := range g.writes {
		commands[i] = &catalog.Command{Kind: &catalog.Command_Replay{Replay: &catalog.Replay{Key: w.key[:], Fingerprint: w.fingerprint, RefusalKey: w.refusalKey()}}}
	}
	for _, previous := range g.redirect.Binding.PreviousShards {
		if down := c.meta.CheckUp(previous.Shard); down != nil {
			unanswered = down
		} else {
			asked = append(asked, meta.ShardCommands{Shard: previous.Shard, Commands: commands})
		}
	}
	return asked, unanswered
}
