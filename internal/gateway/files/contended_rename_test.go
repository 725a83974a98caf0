package files_test

import (
	"bytes"
	"context"
	"fmt"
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

func playPublishers(t *testing.T, publishers, renames int, commit time.Duration) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		c.CommitDelay = commit
		task.Each(c.Runtime, renames, publishers, func(i int) {
			draft := fmt.Sprint("default/draft-", i)
			putText(c, draft, "next")
			c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: draft, Destination: published, IdempotencyKey: "key"}))
		})
		c.CommitDelay = 0
	})
}

func TestNoRenameStarvesWhileCommitsAreSlow(t *testing.T) {
	playPublishers(t, 3, 90, 600*time.Millisecond)
}

func TestNoneOfAHundredPublishersStarves(t *testing.T) {
	playPublishers(t, 100, 600, 5*time.Millisecond)
}

// The name changes hands whenever an answer is on its way to the reader's gateway.
func TestALongLayoutIsReadUnderANameThatNeverRests(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		c.Must(c.Repacker.Pause(context.Background()))
		original := c.NameIn(3 - entry.ShardOfName(published, 2))
		task.Each(c.Runtime, catalog.MaxPage+1, 64, func(i int) { c.Must(c.Append(original, []byte{byte(i)})) })
		want := c.Read(original)
		publish := func() {
			throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: original, Destination: "default/draft"})
			throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/draft", Destination: published})
		}
		publish()
		laterPages := 0
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if response, ok := message.(*meta.Response); ok && from == "gateway-1" && len(response.Answers) == 1 && response.Answers[0].Result != nil {
				publish()
			}
			if scan, ok := message.(*meta.ScanRequest); ok && scan.Scan != 0 {
				laterPages++
			}
			return nil
		}
		c.Check(bytes.Equal(c.Read(published), want), "the read got other bytes")
		c.Check(laterPages > 0, "the layout had only one page")
		c.Carry = nil
	})
}

func TestANameThatIsNearlyAlwaysLockedCanBeReadFromFar(t *testing.T) {
	const distance, publishers = 95 * time.Millisecond, 3
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		putText(c, published, "next")
		slowDown(c, "gateway-1", distance, distance)
		c.CommitDelay = 10 * time.Millisecond
		over, slowest := false, time.Duration(0)
		task.Each(c.Runtime, publishers+1, publishers+1, func(i int) {
			for draft := fmt.Sprint("default/draft-", i); i < publishers && !over; {
				throughSecond(c, textRequest(catalog.Verb_VERB_PUT, draft, "next", ""))
				throughSecond(c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: draft, Destination: published})
			}
			for reads := 0; reads < 40 && !over; reads++ {
				began := c.Runtime.Elapsed()
				c.Check(textOf(c, published) == "next", "the read got other bytes")
				slowest = max(slowest, c.Runtime.Elapsed()-began)
			}
			over = true
		})
		c.CommitDelay = 0
		c.Check(slowest < 4*time.Second, "a read took %v", slowest)
	})
}
