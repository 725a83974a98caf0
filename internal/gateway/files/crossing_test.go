package files_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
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

// The lock's holder has stalled, and has the higher id. To go first gets nobody past it.
func TestARenameThatStaysBlockedTriesEverMoreRarely(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, mine, theirs, contested := context.Background(), c.NameIn(1), c.NameIn(2), "default/contested"
		c.Must(c.Write(catalog.Verb_VERB_PUT, mine, 0, nil))
		c.Must(c.Write(catalog.Verb_VERB_PUT, theirs, 0, nil))
		begin := &catalog.Change{Verb: catalog.Verb_VERB_RENAME, Target: &catalog.Target{Name: theirs}, Destination: contested, Key: make([]byte, catalog.KeyBytes)}
		begun, err := c.Meta.Do(ctx, 2, &catalog.Command{Kind: &catalog.Command_Change{Change: begin}})
		c.Must(err)
		lock := &catalog.Lock{Transaction: begun.Transaction.Id, Name: contested, Roster: c.Meta.Roster().Version}
		_, err = c.Meta.Do(ctx, entry.ShardOfName(contested, 2), &catalog.Command{Kind: &catalog.Command_Lock{Lock: lock}})
		c.Must(err)
		attempts := 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			var batch catalog.Batch
			if proposal, ok := request.(*meta.ProposeRequest); ok && proposal.Group == 1 {
				c.Must(batch.Decode(proposal.Command))
			}
			if slices.ContainsFunc(batch.Commands, func(command *catalog.Command) bool { return command.GetChange() != nil }) {
				attempts++
			}
		}
		_, err = c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: mine, Destination: contested})
		c.Must(err)
		c.Check(attempts > 1 && attempts < 25, "it made %d attempts", attempts)
	})
}
