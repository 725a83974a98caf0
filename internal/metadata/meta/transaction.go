package meta

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Unblock finishes a link or a rename that is in someone's way, or aborts it if
// it has stalled. It does nothing to one that is young and undecided.
func (c *Client) Unblock(ctx context.Context, blocker *catalog.Blocker) error {
	return c.finish(ctx, blocker, &catalog.Resolve{Transaction: blocker.Transaction})
}

// Finish ends the caller's own transaction, which has locked and frozen what
// held says. If it has not committed by now, it never will.
func (c *Client) Finish(ctx context.Context, held *catalog.Blocker) error {
	return c.finish(ctx, held, &catalog.Resolve{Transaction: held.Transaction, Abandon: true})
}

func (c *Client) finish(ctx context.Context, held *catalog.Blocker, resolve *catalog.Resolve) error {
	id := held.Transaction
	result, err := c.doAsStep(ctx, entry.ShardOf(id), &catalog.Command{Kind: &catalog.Command_Resolve{Resolve: resolve}})
	if err != nil || result.Outcome == catalog.Outcome_OUTCOME_BLOCKED {
		return err
	}
	thaw := &catalog.Thaw{Transaction: id, Pointer: held.Pointer}
	unlock := &catalog.Unlock{Transaction: id, Name: held.Name}
	committed := result.Transaction
	if committed != nil {
		thaw.Pointer, thaw.Committed = committed.Replaced, true
		unlock.Name, unlock.File, unlock.Displaced = committed.Destination, committed.Source.File, committed.Displaced
		if thaw.Relabel = committed.Relabel; thaw.Relabel != nil {
			unlock.File = 0 // The name keeps its file.
		}
	}
	// The replaced link is retired before its name is bound again.
	if thaw.Pointer != nil {
		_, err = c.doAsStep(ctx, entry.ShardOf(thaw.Pointer.File), &catalog.Command{Kind: &catalog.Command_Thaw{Thaw: thaw}})
	}
	if err == nil && unlock.Name != "" {
		_, err = c.doAsStep(ctx, entry.ShardOfName(unlock.Name, c.Shards()), &catalog.Command{Kind: &catalog.Command_Unlock{Unlock: unlock}})
	}
	if err == nil && committed != nil {
		_, err = c.doAsStep(ctx, entry.ShardOf(id), &catalog.Command{Kind: &catalog.Command_ForgetTransaction{ForgetTransaction: id}})
	}
	return err
}

// doAsStep is Do for one of a request's many round trips, which together must not look like a stall.
func (c *Client) doAsStep(ctx context.Context, shard uint32, command *catalog.Command) (*catalog.Result, error) {
	sender.From(ctx).Progress()
	defer sender.From(ctx).Progress()
	return c.Do(ctx, shard, command)
}

// SteadyName keeps requests that begin after a moment of Elapsed from taking a name from its file, until over
// is closed or the barrier runs out (catalog/barriers.go). It does not wait, and may fail unnoticed.
func (c *Client) SteadyName(ctx context.Context, name string, from, length time.Duration, over <-chan struct{}) {
	ctx, shard := sender.Detach(ctx), entry.ShardOfName(name, c.Shards())
	// A random number stands for the process, so that no command of the request itself ends the barrier.
	timing := &catalog.Timing{Process: c.rt.Random(), Barrier: int64(catalog.LongestBarrier)}
	steady := &catalog.SteadyName{Name: name, Timing: timing, Extension: int64(length - catalog.LongestBarrier), Backdating: int64(c.rt.Elapsed() - from)}
	c.rt.Go(func() {
		_, _ = c.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_SteadyName{SteadyName: steady}})
		if c.rt.Wait(ctx, over, length) {
			_, _ = c.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_EndBarrier{EndBarrier: timing}})
		}
	})
}
