package files_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// wantRoomBeside holds a shard up for a moment, in which one key's commands queue up, and then another key's.
func wantRoomBeside(t *testing.T, hostile func(c *rig.Cluster, ctx context.Context, name string)) {
	t.Helper()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		hog, modest, name := asNewKey(c), asNewKey(c), c.NameIn(1)
		c.Must(c.Append(name, []byte("a")))
		remove := func() {
			_, err := c.Files.Change(modest, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name, MayBeMissing: true})
			c.Must(err)
		}
		c.Processes["meta-1"].Pause()
		task.All(c.Runtime, remove, remove, remove, func() {
			c.Sleep(10 * time.Millisecond)
			hostile(c, hog, name)
		}, func() {
			c.Sleep(400 * time.Millisecond)
			remove()
		}, func() {
			c.Sleep(500 * time.Millisecond)
			c.Processes["meta-1"].Resume()
		})
	})
}

func TestOneKeysLongCommandsLeaveRoomInAShardsQueue(t *testing.T) {
	conditions := &catalog.Conditions{Match: []string{strings.Repeat("t", 8000)}}
	wantRoomBeside(t, func(c *rig.Cluster, ctx context.Context, name string) {
		task.Each(c.Runtime, 700, 700, func(int) {
			_, _ = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name, Conditions: conditions})
		})
	})
}

func TestOneLongBatchLeavesRoomInAShardsQueue(t *testing.T) {
	wantRoomBeside(t, func(c *rig.Cluster, ctx context.Context, name string) {
		commands := make([]*catalog.Command, files.MaxBatchAppends)
		for i := range commands {
			change := &catalog.Change{Verb: catalog.Verb_VERB_DELETE, Target: &catalog.Target{Name: name}, Key: fmt.Appendf(nil, "%0*d", catalog.KeyBytes, i)}
			change.Conditions = &catalog.Conditions{Match: []string{strings.Repeat("t", 4096)}}
			commands[i] = &catalog.Command{Kind: &catalog.Command_Change{Change: change}}
		}
		c.Must(c.Meta.Commit(ctx, 1, commands...).Err)
	})
}
