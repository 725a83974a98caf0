package files_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

const published = "default/name"

// playPublisher has the second gateway replace a name over ten times a second, always with a file of another shard,
// while the script's gateway is far from the meta nodes. It fails the test if a replacement takes longer than patience.
func playPublisher(t *testing.T, distance, patience time.Duration, script func(*rig.Cluster)) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		putText(c, published, "first")
		slowDown(c, "gateway-1", distance, distance)
		over, done := false, false
		c.Runtime.Go(func() {
			for i := 0; !over; i++ {
				draft, began := fmt.Sprint("default/draft-", i), c.Runtime.Elapsed()
				if entry.ShardOfName(draft, 4) == entry.ShardOfName(published, 4) {
					continue
				}
				throughSecond(c, textRequest(catalog.Verb_VERB_PUT, draft, "next", ""))
				throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: draft, Destination: published})
				c.Check(c.Runtime.Elapsed()-began < patience, "a replacement took %v", c.Runtime.Elapsed()-began)
				c.Sleep(50 * time.Millisecond)
			}
			done = true
		})
		c.Sleep(time.Second)
		script(c)
		over = true
		c.Until("the publisher to stop", time.Minute, func() bool { return done })
	})
}

func linkPublished(c *rig.Cluster, destination, key string) error {
	return changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: published, Destination: destination, IdempotencyKey: key})
}

func TestANameThatIsOftenReplacedCanStillBeLinked(t *testing.T) {
	playPublisher(t, 20*time.Millisecond, catalog.LongestBarrier/2, func(c *rig.Cluster) {
		for i := range 4 {
			c.Must(linkPublished(c, fmt.Sprint("default/snapshot-", i), ""))
			c.Must(linkPublished(c, fmt.Sprint("default/keyed-", i), "key"))
			c.Sleep(time.Second)
			c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: published, Destination: "default/moved", IdempotencyKey: fmt.Sprint(i)}))
			c.Sleep(time.Second)
		}
		err := linkPublished(c, "default/moved", "")
		c.Check(errors.Is(err, files.ErrExists), "a link to a name that is taken got %v", err)
		c.Sleep(catalog.LongestBarrier)
	})
}

func TestANameThatIsOftenReplacedCanStillBeWritten(t *testing.T) {
	playPublisher(t, 300*time.Millisecond, 2*catalog.LongestBarrier, func(c *rig.Cluster) {
		c.Must(changeIn(context.Background(), c, textRequest(catalog.Verb_VERB_PUT, published, "put", "key")))
		c.Sleep(time.Second)
		appended, err := c.Files.AppendBatch(context.Background(), strings.NewReader("x"), 1, func(data []byte) ([]files.Append, error) {
			return []files.Append{{Name: published, IdempotencyKey: "key", Data: data}}, nil
		})
		c.Must(err)
		c.Must(appended[0].Err)
	})
}

func TestANameThatIsOftenReplacedCanBeLinkedFromVeryFar(t *testing.T) {
	playPublisher(t, 400*time.Millisecond, 2*catalog.LongestBarrier, func(c *rig.Cluster) {
		for i := range 8 {
			c.Must(linkPublished(c, fmt.Sprint("default/snapshot-", i), "key"))
		}
	})
}

func TestANameThatIsOftenReplacedCanBeReadFromFar(t *testing.T) {
	playPublisher(t, 100*time.Millisecond, 2*catalog.LongestBarrier, func(c *rig.Cluster) {
		for range 8 {
			c.Stat(published)
			c.Check(textOf(c, published) == "next", "the read got other bytes")
		}
	})
}

// Nobody waits for its locks, so a pause as long as its attempt would only let the next request ahead.
func TestARenameWhoseSourceWasReplacedStartsOverAtOnce(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const commit = 300 * time.Millisecond
		c.AddGateway("gateway-2")
		putText(c, published, "first")
		putText(c, "default/draft", "second")
		var replaced bool
		var unlockedAt, pause time.Duration
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			var batch catalog.Batch
			if proposal, ok := message.(*meta.ProposeRequest); ok && proposal.Group == 1 && from == "gateway-1" {
				c.Must(batch.Decode(proposal.Command))
			}
			for _, command := range batch.Commands {
				switch {
				case command.GetDecide() != nil && !replaced:
					replaced = true
					throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/draft", Destination: published})
					c.CommitDelay = commit
				case command.GetUnlock() != nil:
					unlockedAt = c.Runtime.Elapsed() + commit
				case command.GetChange() != nil && replaced && pause == 0:
					pause = c.Runtime.Elapsed() - unlockedAt
				}
			}
			return nil
		}
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: published, Destination: "default/moved"}))
		c.Check(textOf(c, "default/moved") == "second" && pause > 0 && pause < commit/2, "it paused for %v", pause)
	})
}
