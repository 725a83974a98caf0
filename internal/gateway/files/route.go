package files

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// route is a request's way from a name's shard to its file's.
type route struct {
	target   *catalog.Target
	deadline time.Duration
	backoff  task.Backoff
}

func (s *Service) newRoute(target *catalog.Target) route {
	return route{s.stampVersions(target), s.rt.Elapsed() + retryTimeout, task.Backoff{First: time.Millisecond, Longest: 200 * time.Millisecond}}
}

// stampVersions notes on a target what the gateway knows of its bucket.
func (s *Service) stampVersions(target *catalog.Target) *catalog.Target {
	target.Roster = s.rosterVersionFor(target.Name)
	target.Rules = s.meta.Roster().RuleSet.GetRevision()
	return target
}

// shardOf returns the shard to ask next about a target.
func (s *Service) shardOf(target *catalog.Target) uint32 {
	if target.Pointer != nil {
		return entry.ShardOf(target.Pointer.File)
	}
	return entry.ShardOfName(target.Name, s.meta.Shards())
}

// redirect takes the turn that a result asks for, or returns the result as an error.
func (s *Service) redirect(ctx context.Context, r *route, result *catalog.Result) error {
	if s.rt.Elapsed() > r.deadline {
		return fmt.Errorf("%w: gave up at %v", meta.ErrUnavailable, result.Outcome)
	}
	next := &catalog.Target{Name: r.target.Name, CheckedRevision: r.target.CheckedRevision}
	switch result.Outcome {
	case catalog.Outcome_OUTCOME_ELSEWHERE:
		next.Pointer = result.Pointer
	case catalog.Outcome_OUTCOME_RETIRED:
		if r.target.Name == "" {
			return ErrNotFound
		}
		next.Retired = r.target.Pointer.Generation
	case catalog.Outcome_OUTCOME_BLOCKED:
		r.backoff.Sleep(ctx, s.rt)
		if err := s.meta.Unblock(ctx, result.Blocker); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_STALE_ROSTER:
		if err := s.keepBucket(ctx, next.Name); err != nil {
			return err
		}
	case catalog.Outcome_OUTCOME_STALE_RULES:
		adopt := &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: s.meta.Roster().RuleSet}}
		_, err := s.meta.Do(ctx, s.shardOf(r.target), adopt)
		return err
	case catalog.Outcome_OUTCOME_BUSY:
		return nil
	case catalog.Outcome_OUTCOME_EDIT_PENDING:
		return s.meta.FinishEdit(ctx, result.Editing, r.deadline)
	case catalog.Outcome_OUTCOME_ABORTED:
		r.backoff.Sleep(ctx, s.rt)
	case catalog.Outcome_OUTCOME_NO_LEASE, catalog.Outcome_OUTCOME_FENCED:
		return s.session.Refresh(ctx, s.shardOf(r.target))
	default:
		return refusal(result)
	}
	r.target = s.stampVersions(next)
	return nil
}

func isRedirect(outcome catalog.Outcome) bool {
	switch outcome {
	case catalog.Outcome_OUTCOME_ELSEWHERE, catalog.Outcome_OUTCOME_RETIRED, catalog.Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS,
		catalog.Outcome_OUTCOME_BLOCKED, catalog.Outcome_OUTCOME_ABORTED, catalog.Outcome_OUTCOME_FENCED, catalog.Outcome_OUTCOME_NO_LEASE,
		catalog.Outcome_OUTCOME_STALE_ROSTER, catalog.Outcome_OUTCOME_STALE_RULES, catalog.Outcome_OUTCOME_BUSY,
		catalog.Outcome_OUTCOME_EDIT_PENDING:
		return true
	default:
		return false
	}
}
