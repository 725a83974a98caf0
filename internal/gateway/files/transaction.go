package files

import (
	"context"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// transact coordinates the two-phase commit of a link or a rename, as catalog/transaction.go
// lays out. It never waits while it holds a lock, so two cannot deadlock: one that
// is blocked gives up, and its request starts over.
func (c *committer) transact(ctx context.Context, w *write, t *catalog.Transaction) (*catalog.Result, error) {
	held, began := &catalog.Blocker{Transaction: t.Id, Name: t.Destination}, c.rt.Elapsed()
	defer func() {
		w.patience = max(w.patience, 2*(c.rt.Elapsed()-began))
		// If this fails, whoever meets the transaction next finishes it.
		_ = c.meta.Finish(context.WithoutCancel(ctx), held)
	}()

	home := entry.ShardOfName(t.Destination, c.meta.Shards())
	times := w.term.Times(home)
	lock := &catalog.Lock{Transaction: t.Id, Name: t.Destination, Roster: c.rosterVersionFor(t.Destination)}
	lock.BeganAt, lock.AwaitedAt, lock.HeardAt, lock.Age, lock.Timing = times.BeganAt, times.AwaitedAt, times.HeardAt, times.Age, times.Timing
	locked, err := c.meta.Do(ctx, home, &catalog.Command{Kind: &catalog.Command_Lock{Lock: lock}})
	if locked.GetOutcome() == catalog.Outcome_OUTCOME_STALE_ROSTER {
		return &catalog.Result{Outcome: catalog.Outcome_OUTCOME_ABORTED}, c.keepBucket(ctx, t.Destination)
	}
	if err != nil || locked.Outcome != catalog.Outcome_OUTCOME_DONE {
		return locked, err
	}
	decide := &catalog.Decide{Transaction: t.Id, MayReplace: !t.KeepsSource, Displaced: locked.Pointer.GetGeneration(), Assembly: w.request.assembly}
	var replaced *catalog.Info
	if held.Pointer = locked.Pointer; held.Pointer != nil {
		freeze := &catalog.Freeze{Transaction: t.Id, Pointer: held.Pointer, Name: t.Destination}
		times = w.term.Times(entry.ShardOf(held.Pointer.File))
		freeze.BeganAt, freeze.AwaitedAt, freeze.HeardAt, freeze.Age, freeze.Timing = times.BeganAt, times.AwaitedAt, times.HeardAt, times.Age, times.Timing
		freeze.Adjusts = decide.Assembly.GetVerbatim() && decide.Assembly.CopyOf == held.Pointer.File
		frozen, err := c.meta.Do(ctx, entry.ShardOf(held.Pointer.File), &catalog.Command{Kind: &catalog.Command_Freeze{Freeze: freeze}})
		switch {
		case err != nil || frozen.Outcome == catalog.Outcome_OUTCOME_BLOCKED || frozen.Outcome == catalog.Outcome_OUTCOME_ABORTED,
			frozen.Outcome == catalog.Outcome_OUTCOME_TIME_UNKNOWN || meta.IsLate(frozen.Outcome):
			return frozen, err
		case frozen.Outcome == catalog.Outcome_OUTCOME_DONE:
			decide.Replaced, replaced = held.Pointer, frozen.Info
			if decide.Assembly.GetCopyOf() == replaced.File {
				decide.Assembly = decide.Assembly.CloneVT()
				decide.Assembly.Inherited = frozen.Lifespan
				// A key for one bucket changes no file of another, so it gets a copy of its own. For
				// other keys a guest link stays one even as the file's last name, or its bucket would get the content.
				if l := frozen.Lifespan; decide.Assembly.Verbatim && (l.Linked && !l.Guest || l.Guest && !w.request.sender.Scoped()) {
					decide.Assembly.Kept = replaced
				}
			}
		}
	}
	if w.request.sender.Scoped() && decide.Assembly.GetInherited() == nil { // A copy of that very file hides nothing.
		replaced = replaced.Confined()
	}
	decide.Unmet = !w.request.DestinationConditions.Met(replaced)
	times = w.term.Times(entry.ShardOf(t.Id))
	decide.HeardAt, decide.Age, decide.Timing = times.HeardAt, times.Age, times.Timing
	decide.Deadline, decide.BeganAt, decide.AwaitedAt = times.Deadline, times.BeganAt, times.AwaitedAt
	result, err := w.take(c.meta.Commit(ctx, entry.ShardOf(t.Id), &catalog.Command{Kind: &catalog.Command_Decide{Decide: decide}}))
	switch {
	case result.GetOutcome() != catalog.Outcome_OUTCOME_CONDITION_FAILED:
		return result, err
	case decide.Unmet:
		return nil, &UnmetError{replaced}
	default:
		return nil, ErrConditionFailed // The source has changed since the transaction began.
	}
}
