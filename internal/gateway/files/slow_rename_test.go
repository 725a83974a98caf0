package files_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Every commit takes 1.2 s, as on meta nodes with a slow disk or a long queue. Appends just get slower.
// A rename that is in nobody's way must get slower too, and not fail.
func TestARenameOutlastsSlowCommits(t *testing.T) {
	knownbug.Open(t, "slow-commits-abort-every-rename")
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
