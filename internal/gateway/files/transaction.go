package files

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// transact coordinates the two-phase commit of a link or a rename, as catalog/transaction.go
// lays out. It never waits while it holds a lock, so two cannot deadlock: one that
// is blocked gives up, and its request starts over.
func (c *committer) transact(ctx context.Context, w *write, begun *catalog.Result, race *race) (result *catalog.Result, err error) {
	t := begun.Transaction
	held, began := &catalog.Blocker{Transaction: t.Id, Name: t.Destination}, c.rt.Elapsed()
	defer func() {
		w.patience = max(w.patience, 2*(c.rt.Elapsed()-began))
		// If this fails, whoever meets the transaction next finishes it.
		w.tidied = c.meta.Finish(context.WithoutCancel(ctx), held) == nil && err == nil && result.Outcome == catalog.Outcome_OUTCOME_DONE
	}()

	if !w.goesOn(ctx, begun) {
		return begun, nil
	}
	if !t.KeepsSource && w.request.assembly == nil { // The decision would ask for it.
		w.checkRules(ctx)
	}
	w.term.Refresh(ctx)
	home := entry.ShardOfName(t.Destination, c.meta.Shards())
	times := w.term.Times(home)
	lock := &catalog.Lock{Transaction: t.Id, Name: t.Destination, Roster: c.rosterVersionFor(t.Destination)}
	lock.BeganAt, lock.AwaitedAt, lock.HeardAt, lock.Age, lock.Timing = times.BeganAt, times.AwaitedAt, times.HeardAt, times.Age, times.Timing
	locked, err := c.meta.Do(ctx, home, &catalog.Command{Kind: &catalog.Command_Lock{Lock: lock}})
	if locked.GetOutcome() == catalog.Outcome_OUTCOME_STALE_ROSTER {
		return &catalog.Result{Outcome: catalog.Outcome_OUTCOME_ABORTED}, c.keepBucket(ctx, t.Destination)
	}
	if err != nil || !w.goesOn(ctx, locked) {
		return locked, err
	}
	decide := &catalog.Decide{Transaction: t.Id, MayReplace: t.MayReplace(), Displaced: locked.Pointer.GetGeneration(), Assembly: w.request.assembly}
	decide.FollowsRules, decide.DatesFile, decide.StandsIn = true, true, w.route.lost != nil
	decide.Restores, decide.Ruling = w.request.Past != nil, len(w.request.Past.GetRulingNames()) > 0
	decide.NamedAt, decide.AuditedSince = w.request.Past.GetLastNamedAt(), w.auditedSince
	decide.Rules, decide.RulesCheck = w.knownRules()
	var replaced *catalog.Info
	if held.Pointer = locked.Pointer; held.Pointer != nil {
		freeze := &catalog.Freeze{Transaction: t.Id, Pointer: held.Pointer, Name: t.Destination, FollowsRules: true, Rules: decide.Rules, RulesCheck: decide.RulesCheck}
		times = w.term.Times(entry.ShardOf(held.Pointer.File))
		freeze.BeganAt, freeze.AwaitedAt, freeze.HeardAt, freeze.Age, freeze.Timing = times.BeganAt, times.AwaitedAt, times.HeardAt, times.Age, times.Timing
		if !t.MayReplace() {
			freeze.Conditions = &catalog.Conditions{NoneMatch: []string{"*"}}
		} else if decide.Assembly.GetCopyOf() != held.Pointer.File {
			freeze.Conditions, freeze.Confined = w.request.DestinationConditions, w.request.sender.Scoped()
		} else if labels := w.request.DestinationConditions.GetLabels(); labels != 0 {
			freeze.Conditions = &catalog.Conditions{Labels: labels} // Only the file's shard can check this one.
		}
		if a := decide.Assembly; a.GetVerbatim() && a.CopyOf == held.Pointer.File && c.meta.Roster().Allows(protocol.ListedRetention) {
			freeze.Relabel, freeze.Confined = &entry.Attributes{Fields: a.Attributes.GetFields()}, w.request.sender.Scoped()
		}
		frozen, err := c.meta.Do(ctx, entry.ShardOf(held.Pointer.File), &catalog.Command{Kind: &catalog.Command_Freeze{Freeze: freeze}})
		switch {
		case frozen.GetOutcome() == catalog.Outcome_OUTCOME_CONDITION_FAILED:
			decide.Replaced, decide.MayReplace, replaced = held.Pointer, false, frozen.Info
			decide.Unmet = freeze.Conditions.GetLabels() != 0
		case frozen.GetOutcome() == catalog.Outcome_OUTCOME_RETAINED:
			return nil, c.refuse(ctx, w.request, refusal(frozen))
		case err != nil || frozen.Outcome != catalog.Outcome_OUTCOME_RETIRED && !w.goesOn(ctx, frozen):
			return frozen, err
		case frozen.Info != nil:
			decide.Replaced, replaced = held.Pointer, frozen.Info
			decide.FrozenUnder = frozen.Lifespan.GetFollowedRevision()
			if decide.Assembly.GetCopyOf() == replaced.File {
				decide.Assembly = decide.Assembly.CloneVT()
				decide.Assembly.Inherited = frozen.Lifespan
				// A key for one bucket changes no file of another, so it gets a copy of its own.
				if decide.Assembly.Verbatim && (!frozen.Lifespan.Guest || !w.request.sender.Scoped()) {
					decide.Assembly.Kept = replaced
				}
			}
		}
	}
	if w.request.sender.Scoped() && decide.Assembly.GetInherited() == nil { // A copy of that very file hides nothing.
		replaced = replaced.Confined()
	}
	decide.Unmet = decide.Unmet || !w.request.DestinationConditions.Met(replaced)
	if decide.Unmet && w.terms != 0 {
		decide.Found = replaced
	}
	result, err = c.decide(ctx, w, decide)
	if err == nil && result.Outcome == catalog.Outcome_OUTCOME_DONE {
		race.end() // Nobody need wait while it tidies up.
	}
	switch {
	case result.GetOutcome() != catalog.Outcome_OUTCOME_CONDITION_FAILED:
		return result, err
	case decide.Unmet:
		return nil, &UnmetError{replaced}
	case result.Info != nil: // Another attempt has found the destination so.
		return nil, &UnmetError{result.Info}
	default:
		return nil, ErrConditionFailed // The source has changed since the transaction began.
	}
}

// goesOn reports whether a step of a transaction has been taken, for a sender that has wanted it since any write that it met.
func (w *write) goesOn(ctx context.Context, step *catalog.Result) bool {
	return step.Outcome == catalog.Outcome_OUTCOME_DONE || step.Outcome == catalog.Outcome_OUTCOME_SUPERSEDED && w.term.Outlasts(ctx, step)
}

// decide repeats a superseded decision at once, so that its barrier stands for one round trip only.
func (c *committer) decide(ctx context.Context, w *write, wanted *catalog.Decide) (*catalog.Result, error) {
	for shard := entry.ShardOf(wanted.Transaction); ; {
		if err := w.request.sender.Check(ctx); err != nil {
			return nil, err
		}
		w.boundByKey()
		decide, times := wanted.CloneVT(), w.term.Times(shard)
		decide.HeardAt, decide.Age, decide.Timing = times.HeardAt, times.Age, times.Timing
		decide.Deadline, decide.BeganAt, decide.AwaitedAt = times.Deadline, times.BeganAt, times.AwaitedAt
		result, err := w.take(appends.ShareOf(c.meta.Commit(ctx, shard, &catalog.Command{Kind: &catalog.Command_Decide{Decide: decide}}), 0))
		if result.GetOutcome() != catalog.Outcome_OUTCOME_SUPERSEDED {
			return result, err
		}
		if err := w.term.Reconsider(ctx, result); err != nil {
			return nil, err
		}
	}
}

// giveWay sets the pause after a transaction that took so long. Of two that have blocked each other, the one
// with the lower id tries again at once. The other pauses for an attempt's length, or they would meet again.
// The pauses of either still grow, as the blocker may have stalled, or be one of many.
// Only a frozen file can make two block each other. After any other loss, a long pause would just let newer requests ahead.
func (w *write) giveWay(id uint64, blocker *catalog.Blocker, took time.Duration) {
	if blocker == nil || id < blocker.Transaction {
		return
	}
	if blocker.Pointer != nil {
		w.route.backoff.First, w.route.backoff.Longest = took, max(took, longestPause)
	}
	if !w.gaveWay { // Its lost attempt and the other's turn must not use up its time.
		w.gaveWay, w.route.deadline = true, w.route.deadline+min(2*took, retryTimeout)
	}
}

// awaitTidying is for a link or a rename that has been made, perhaps by an attempt that then died. It finishes
// the transaction if that still locks the new name, since no feed names a file that it has replaced until then.
func (c *committer) awaitTidying(ctx context.Context, name string) error {
	shard, query := entry.ShardOfName(name, c.meta.Shards()), (&catalog.FileQuery{Target: &catalog.Target{Name: name}}).Query()
	answer, err := c.meta.Ask(ctx, shard, query)
	if err == nil && answer.Outcome() == catalog.Outcome_OUTCOME_BLOCKED {
		err = c.meta.Unblock(ctx, answer.Result.Blocker)
	}
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUncertain, err.Error())
	}
	return nil
}
