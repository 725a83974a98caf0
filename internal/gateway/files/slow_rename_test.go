package files_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Every commit takes 1.2 s, as on meta nodes with a slow disk or a long queue. Appends just get slower.
// A rename that is in nobody's way must get slower too, and not fail.
func TestARenameOutlastsSlowCommits(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		const tries = 5
		for i := range tries {
			c.Must(c.Append(fmt.Sprint("default/new", i), []byte("new")))
			c.Must(c.Append(fmt.Sprint("default/old", i), []byte("old")))
		}
		c.CommitDelay = 1200 * time.Millisecond
		for i := range tries {
			c.Must(c.Append("default/control", []byte("x")))
			began := c.Runtime.Elapsed()
			rename := &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: fmt.Sprint("default/new", i), Destination: fmt.Sprint("default/old", i)}
			if _, err := c.Files.Change(context.Background(), rename); err != nil {
				t.Errorf("an append worked, but rename %d failed after %v: %v", i, (c.Runtime.Elapsed() - began).Round(time.Second), err)
			}
		}
	})
}

// A reader that meets the locked name may abort the first attempt, but not every one.
func TestASlowRenameOutlastsTheReadersOfItsName(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, from, to, going := context.Background(), c.NameIn(1), c.NameIn(2), true
		c.Must(c.Append(from, []byte("new")))
		c.Must(c.Append(to, []byte("old")))
		c.CommitDelay = 1200 * time.Millisecond
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, 2, 2, func(i int) {
				for c.Sleep(time.Duration(i) * 600 * time.Millisecond); going; c.Sleep(50 * time.Millisecond) {
					c.Stat(to)
				}
			})
		}, func() {
			_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: to})
			going = false
			c.Must(err)
		})
		c.Check(string(c.Read(to)) == "new", "the file is wrong")
	})
}
