package files_test

import (
	"context"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Nothing fails in this cluster. The file was renamed, so its name is in another shard than its entry.
func TestAFollowerThatLeavesDoesNotMakeItsShardCountAsDown(t *testing.T) {
	knownbug.Open(t, "hang-up-marks-shard-down")
	for name, followed := range map[string]bool{"control without a follower": false, "a follower leaves": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				born, log := c.NameIn(1), c.NameIn(2)
				c.Must(c.Append(born, []byte("x")))
				_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: born, Destination: log})
				c.Must(err)
				for round := range 10 {
					c.Sleep(20*time.Second + time.Duration(round)*700*time.Millisecond)
					if followed {
						ctx, hangUp := c.Runtime.WithTimeout(context.Background(), time.Second)
						_, _ = c.Files.Follow(ctx, log, 1<<40, func(*catalog.Info) error { return nil }, io.Discard)
						hangUp()
					}
					c.Sleep(4200 * time.Millisecond)
					if err := c.Append(log, make([]byte, 2<<20)); err != nil {
						t.Errorf("round %d: %v", round, err)
					}
				}
			})
		})
	}
}
