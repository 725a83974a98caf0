package files_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Each locks what the other needs next. After a pause that is shorter than an attempt, they would meet again.
func TestRenamesThatCrossGetPastEachOther(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		names := []string{c.NameIn(1), c.NameIn(2)}
		meanTime := func(rounds int, commit time.Duration) time.Duration {
			began := c.Runtime.Elapsed()
			for range rounds {
				c.CommitDelay = 0
				for _, name := range names {
					c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
				}
				c.CommitDelay = commit
				task.Each(c.Runtime, 2, 2, func(i int) {
					_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: names[i], Destination: names[1-i]})
					c.Must(err)
				})
			}
			return (c.Runtime.Elapsed() - began) / time.Duration(rounds)
		}
		took := meanTime(40, 30*time.Millisecond)
		c.Check(took < 2200*time.Millisecond, "two renames took %v", took)
		meanTime(4, 230*time.Millisecond) // An attempt then takes longer than any pause that other requests make.
	})
}

func TestRenamesThatCrossSucceedThoughEveryCommitIsSlow(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		names := []string{c.NameIn(1), c.NameIn(2)}
		for commit := 300 * time.Millisecond; commit <= time.Second; commit += 50 * time.Millisecond {
			c.CommitDelay = 0
			for _, name := range names {
				c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
			}
			c.CommitDelay = commit
			task.Each(c.Runtime, 2, 2, func(i int) {
				_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: names[i], Destination: names[1-i]})
				c.Check(err == nil, "with commits of %v: %v", commit, err)
			})
		}
	})
}
