package repack_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

func appendAWindow(c *rig.Cluster) {
	for range catalog.MaxPage / 1024 {
		for _, result := range c.Files.AppendAll(context.Background(), slices.Repeat([]files.Append{{Name: "default/log", Data: []byte("123456789\n")}}, 1024)) {
			c.Must(result.Err)
		}
	}
}

func TestTheStatusShowsHowLateTheRestOfALongRepackIs(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		for range 4 {
			appendAWindow(c)
		}
		c.Sleep(3 * time.Minute)
		c.CommitDelay = time.Second
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the second window", time.Minute, func() bool { return swapsSoFar(c) >= 2 })
		status := c.Inspector.Status(ctx).Repack
		c.Check(status.OverdueSeconds > 150 && status.OverdueSeconds < 200, "bytes of three minutes ago are staged, and the status is %+v", status)
		c.Until("the end", time.Minute, func() bool { return c.Inspector.Status(ctx).Repack.OverdueSeconds == 0 })
	})
}

// Commits are slow, so that few appends do. The writers share theirs, and the repacker makes its own one after another.
func TestARepackKeepsUpWithOneHotFile(t *testing.T) {
	knownbug.Open(t, "one-hot-file-outruns-its-repack")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const windows = 24
		c.CommitDelay = 500 * time.Millisecond
		for range windows {
			c.Runtime.Go(func() { appendAWindow(c) })
			c.Sleep(250 * time.Millisecond)
		}
		c.Sleep(5 * time.Second)
		extents := len(c.Extents("default/log"))
		c.Check(extents < windows*catalog.MaxPage/4, "%d of %d appends are still extents of their own", extents, windows*catalog.MaxPage)
	})
}
