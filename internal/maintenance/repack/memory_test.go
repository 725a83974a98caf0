package repack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The repacker cannot know how long the windows are before it has them, so those of a few hundred extents stand in for full ones.
func TestARepackerThatReturnsToABacklogAsksForNoMoreWindowsThanFit(t *testing.T) {
	const shards, count, extentBytes = 16, 16 * 20, 400
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: shards, Memory: budget.LeastBytes}, func(c *rig.Cluster) {
		name := func(i int) string { return fmt.Sprint("default/", i) }
		c.Processes["repacker-1"].Kill()
		task.Each(c.Runtime, count, 16, func(i int) { appendLines(c, name(i), 300) })
		c.Sleep(2 * catalog.RepackDelay)
		asked, most := 0, 0
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if ask, ok := message.(*meta.AskRequest); ok && from == "repacker-1" && ask.Queries[0].GetFileQuery() != nil {
				extents := len(ask.Queries) * int(ask.Queries[0].GetFileQuery().Limit)
				asked += extents
				most = max(most, asked)
				task.Sleep(ctx, c.Processes[from], 300*time.Millisecond)
				asked -= extents
			}
			return nil
		}
		c.Start("repacker-1")
		for i := range count {
			c.Until("the repack of "+name(i), time.Minute, func() bool { return !c.Extents(name(i))[0].Chunk.Staged })
		}
		share := budget.Memory(budget.LeastBytes).Of(budget.Windows)
		c.Check(most > 16*catalog.MaxPage && int64(most)*extentBytes <= share, "it asked for %d extents at once", most)
	})
}
