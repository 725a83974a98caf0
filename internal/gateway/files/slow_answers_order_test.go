package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// Every clock is right, and nothing restarts. The later put is acknowledged before the abandoned one is read.
func TestAnAbandonedPutUndoesNothingOverASlowLink(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "old")
		c.Carry = func(ctx context.Context, from string, _ rpc.Message) error {
			if from == "gateway-1" && !task.Sleep(ctx, c.Runtime, 150*time.Millisecond) {
				return ctx.Err()
			}
			return nil
		}
		c.Sleep(3 * time.Minute) // What the last fast answer showed of the shard's clock has worn off.
		abandoned := c.Departed()
		c.Sleep(200 * time.Millisecond)
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		got := textOf(c, name)
		c.Check(errors.Is(err, meta.ErrSuperseded) && got == "newer", "a late put got %v, and the file has %q", err, got)
	})
}
