package repack

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
)

// Pause stops background repacking in all shards. Once it has returned, no background swap commits.
func (r *Repacker) Pause(ctx context.Context) error {
	return r.switchEverywhere(ctx, &catalog.SwitchRepack{Paused: true})
}

// Resume starts background repacking again.
func (r *Repacker) Resume(ctx context.Context) error {
	return r.switchEverywhere(ctx, &catalog.SwitchRepack{})
}

func (r *Repacker) switchEverywhere(ctx context.Context, wanted *catalog.SwitchRepack) error {
	wanted.Key = keyring.NewReceipt(ctx, r.rt, fmt.Sprint("pause repacking: ", wanted.Paused), "", nil).Key[:catalog.KeyBytes]
	whole := r.meta.NewTerm(ctx, string(wanted.Key))
	return r.meta.EachShard(func(shard uint32) error {
		for term := whole; ; {
			times, c := term.Times(shard), wanted.CloneVT()
			c.Deadline, c.BeganAt, c.AwaitedAt = times.Deadline, times.BeganAt, times.AwaitedAt
			c.HeardAt, c.Age, c.Timing = times.HeardAt, times.Age, times.Timing
			result, err := r.meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_SwitchRepack{SwitchRepack: c}})
			switch {
			case err != nil:
			case result.Outcome == catalog.Outcome_OUTCOME_ABORTED: // Another has set a barrier.
				task.Sleep(ctx, r.rt, meta.BarrierPause)
			case meta.IsLate(result.Outcome):
				err = term.Reconsider(ctx, result)
			default:
				return nil
			}
			if err != nil {
				term.GiveUp(ctx)
				sender.NoteRefused(ctx)
				return err
			}
		}
	})
}
