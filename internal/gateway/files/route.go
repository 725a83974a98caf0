package files

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
)

// A request that is blocked pauses between its attempts, each time for twice as long.
const firstPause, longestPause = time.Millisecond, 200 * time.Millisecond

// barrierPause is the longest pause at a barrier. That stands for a round trip or two as a rule, and a longer pause would outlast it by as much.
const barrierPause = 64 * time.Millisecond

// router sends a request to the right shard, and follows the redirects that shards answer
// with. It has no state of its own, and the parts that talk to shards embed it.
type router struct {
	rt      task.Runtime
	meta    *meta.Client
	session *lease.Session
}

// route is a request's way from a name's shard to its file's.
type route struct {
	target   *catalog.Target
	deadline time.Duration
	backoff  task.Backoff
	// lost is set if the request is for a link to which its name does not lead (see lostfound.go and trash.go).
	lost *catalog.Pointer
}

func (ro *router) newRoute(target *catalog.Target) route {
	timeout := min(max(retryTimeout, retryCommits*ro.meta.UsualCommit()), longestRetryTimeout)
	return route{ro.stampVersions(target), ro.rt.Elapsed() + timeout, task.Backoff{First: firstPause, Longest: longestPause}, nil}
}

// stampVersions puts the versions of the gateway's roster and rules on a target, so that
// the shard can tell when either of the two is behind.
func (ro *router) stampVersions(target *catalog.Target) *catalog.Target {
	target.Roster = ro.rosterVersionFor(target.Name)
	target.Rules = ro.meta.Roster().RuleSet.GetRevision()
	return target
}

// shardOf returns the shard to ask next about a target.
func (ro *router) shardOf(target *catalog.Target) uint32 {
	if target.Pointer != nil {
		return entry.ShardOf(target.Pointer.File)
	}
	return entry.ShardOfName(target.Name, ro.meta.Shards())
}

// redirect prepares a route for the next attempt, as a shard's result asks. If the result
// is no redirect, it returns it as an error.
func (ro *router) redirect(ctx context.Context, r *route, result *catalog.Result) error {
	if ro.rt.Elapsed() > r.deadline {
		return fmt.Errorf("%w: gave up at %v", meta.ErrUnavailable, result.Outcome)
	}
	sender.From(ctx).Progress()
	next := &catalog.Target{Name: r.target.Name, CheckedRevision: r.target.CheckedRevision, Pointer: r.lost}
	switch result.Outcome {
	case catalog.Outcome_OUTCOME_ELSEWHERE:
		next.Pointer, next.Served = result.Pointer, result.Served
	case catalog.Outcome_OUTCOME_RETIRED:
		if r.target.Name == "" || r.lost != nil {
			return ErrNotFound
		}
		next.Retired, next.Writes = r.target.Pointer.Generation, result.Writes
	case catalog.Outcome_OUTCOME_BLOCKED:
		r.backoff.Sleep(ctx, ro.rt)
		if err := ro.meta.Unblock(ctx, result.Blocker); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_STALE_ROSTER:
		if err := ro.keepBucket(ctx, next.Name); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_STALE_RULES:
		adopt := &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: ro.meta.Roster().RuleSet}}
		_, err := ro.meta.Do(ctx, cmp.Or(result.UnconfirmedShard, ro.shardOf(r.target)), adopt)
		return err
	case catalog.Outcome_OUTCOME_CHECK_RULES:
		next = r.target.CloneVT()
	case catalog.Outcome_OUTCOME_RULES_UNCONFIRMED:
		return ro.meta.ConfirmRules(ctx, result.UnconfirmedShard, result.Time)
	case catalog.Outcome_OUTCOME_BUSY, catalog.Outcome_OUTCOME_TIMES_WANTED, catalog.Outcome_OUTCOME_UNAUDITED:
		return nil
	case catalog.Outcome_OUTCOME_EDIT_PENDING:
		return ro.meta.FinishEdit(ctx, result.Editing, r.deadline)
	case catalog.Outcome_OUTCOME_ABORTED:
		r.backoff.Sleep(ctx, ro.rt)
	case catalog.Outcome_OUTCOME_NO_LEASE, catalog.Outcome_OUTCOME_FENCED:
		return ro.session.Refresh(ctx, ro.shardOf(r.target))
	default:
		return refusal(result)
	}
	r.target = ro.stampVersions(next)
	return nil
}
