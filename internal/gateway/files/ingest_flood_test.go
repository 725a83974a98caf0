package files_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The shipper has few requests under way, and the steady key many. Once the flood's first queue has gone, those are most of all.
func TestAFloodOfRecordsIsShedBeforeItIsDecodedAndASteadyKeyIsNot(t *testing.T) {
	t.Parallel()
	floodWithRecords(t, func(c *rig.Cluster, _, start, during *stretch, shedUnread int) {
		c.Check(start.refused == 0, "as the flood began: %+v", start)
		c.Check(during.refused == 0 && shedUnread > 0, "%d floods were shed unread, and of the steady appends %+v", shedUnread, during)
	})
}

func TestASteadyKeyWaitsAtMostTwiceAsLongBesideAFloodOfRecords(t *testing.T) {
	knownbug.Open(t, "ingest-flood-slows-other-keys")
	floodWithRecords(t, func(c *rig.Cluster, before, _, during *stretch, _ int) {
		c.Check(during.slowest <= 2*before.slowest, "before the flood: %+v; beside it: %+v", before, during)
	})
}

func floodWithRecords(t *testing.T, check func(c *rig.Cluster, before, start, during *stretch, shedUnread int)) {
	const shippers = 100
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		records, shipper := make([]byte, 128<<10), asNewKey(c)
		_, _ = rand.NewChaCha8([32]byte{}).Read(records) // It cannot fail.
		c.SlowLink("gateway-1", 30<<20)
		before, flooding, shedUnread := offer(c, usualRate, 2*time.Second), true, 0
		ship := func(ctx context.Context) {
			body := bytes.NewReader(records)
			err := c.Files.WithRecords(ctx, body, body.Size(), func(data []byte, _ *flow.Claim) error {
				return c.Files.AppendAll(ctx, []files.Append{{Name: "default/shipped", Data: data, Ingest: &files.Ingest{}}})[0].Err
			})
			if errors.Is(err, files.ErrOverloaded) && body.Len() == len(records) {
				shedUnread++
			}
			c.Sleep(100 * time.Millisecond)
		}
		var start, during *stretch
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, shippers, shippers, func(int) {
				for flooding {
					ship(shipper)
				}
			})
		}, func() {
			start, during = offer(c, usualRate, 2*time.Second), offer(c, usualRate, 2*time.Second)
			flooding = false
		})
		settle(c, before, start, during)
		check(c, before, start, during, shedUnread)
	})
}
