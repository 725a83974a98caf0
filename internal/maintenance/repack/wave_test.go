package repack_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestOnlyAWaveOfFilesIsBegunAheadOfItsTime(t *testing.T) {
	for _, story := range []struct{ files, fewest, most int64 }{{100, 0, 0}, {1000, 300, 700}} {
		rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
			began := c.Runtime.Elapsed()
			task.Each(c.Runtime, int(story.files), 256, func(i int) { c.Must(c.Append(fmt.Sprint("default/", i), []byte{1})) })
			for ; c.Runtime.Elapsed()-began < catalog.RepackDelay-time.Second; c.Sleep(time.Second / 4) {
				c.Must(c.Append("default/busy", make([]byte, 1000)))
			}
			swaps := c.Inspector.Status(context.Background()).Repack.Committed
			c.Check(story.fewest <= swaps && swaps <= story.most, "%d of %d files were repacked before they were due", swaps, story.files)
		})
	}
}
