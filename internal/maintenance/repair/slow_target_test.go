package repair_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// A store comes back empty. It makes two copies at a time: 8 s is what full slabs, of 128 MiB, take on a disk or
// a link of 32 MB/s. The slabs here are small, and their reads are held back for that time.
func TestRepairOntoASlowStoreMakesProgress(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		shards, slabs, slabBytes int
		eachCopy, watched        time.Duration
	}{
		"the orders of 64 shards queue up":   {64, 96, 1<<20 + 1, 8 * time.Second, 3 * time.Minute},
		"one copy takes longer than a grant": {1, 3, 16 << 20, 3 * time.Minute, 8 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: story.shards, Stores: 3}, func(c *rig.Cluster) {
				c.Must(c.Repacker.Pause(context.Background()))
				for i := range story.slabs {
					c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, make([]byte, story.slabBytes)))
				}
				c.Sleep(20 * time.Second)
				c.Processes["store-1"].Kill()
				c.Wipe("store-1")
				c.Overhear = func(from string, _, response rpc.Message) {
					if read, ok := response.(*store.PooledBuffer); ok && from == "store-1" {
						task.Sleep(context.Background(), c.Processes[from], story.eachCopy*time.Duration(len(read.Frames))/time.Duration(story.slabBytes))
					}
				}
				c.Start("store-1")
				c.Sleep(story.watched)
				made := len(slices.DeleteFunc(c.Copies("store-1"), func(name string) bool { return !strings.HasSuffix(name, ".slab") }))
				possible := min(int(2*story.watched/story.eachCopy), story.slabs)
				c.Check(made >= possible*3/4, "%d copies were made, though the store could have made %d", made, possible)
			})
		})
	}
}
