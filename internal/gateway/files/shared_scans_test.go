package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

const longLog = "default/long"

// withLongLog makes a layout of two pages. Its long head makes it light in a gateway's own limit.
func withLongLog(c *rig.Cluster) {
	c.Must(c.Repacker.Pause(context.Background()))
	c.Must(c.Append(longLog, make([]byte, 64<<10)))
	c.Scatter(longLog, catalog.MaxPage)
}

// firstScan returns the first request for a long layout that a read makes.
func firstScan(c *rig.Cluster) (first *meta.ScanRequest) {
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
		if scan, ok := message.(*meta.ScanRequest); ok && first == nil {
			first = scan.CloneVT()
		}
		return nil
	}
	c.Must(openLongLog(context.Background(), c))
	c.Carry, first.FileQuery.Limit = nil, 1
	return first
}

func openLongLog(ctx context.Context, c *rig.Cluster) error {
	reader, err := c.Files.Open(ctx, longLog, files.Range{To: 1 << 20})
	if err == nil {
		reader.Close()
	}
	return err
}

// The busy key's scans stand for those of many gateways.
func TestOneKeyDoesNotTakeAllViewsOfAMetaNode(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		withLongLog(c)
		const scans = 400
		request, quiet, gaveUp := firstScan(c), asNewKey(c), errors.New("enough")
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, scans, scans, func(int) {
				err := c.Meta.Scan(context.Background(), "busy", request.Shard, request.FileQuery, func(*catalog.Answer) error {
					c.Sleep(time.Second)
					return gaveUp
				})
				c.Check(errors.Is(err, gaveUp), "the views of those who gave up were not handed on: %v", err)
			})
		}, func() {
			c.Sleep(time.Second / 2)
			began := c.Runtime.Elapsed()
			err := openLongLog(quiet, c)
			c.Check(err == nil && c.Runtime.Elapsed()-began < 100*time.Millisecond, "the quiet key's read took %v: %v", c.Runtime.Elapsed()-began, err)
		})
	})
}

func TestNoLongLayoutIsFetchedForReadersThatLeftWhileTheyWaited(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		withLongLog(c)
		const readers = 100
		key, fetched := keyring.From(asNewKey(c)), 0
		c.Must(openLongLog(keyring.With(c.Departed(), key), c)) // It may still be waiting for its answer.
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if scan, ok := message.(*meta.ScanRequest); ok && scan.Scan == 0 {
				fetched++
				c.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		task.Each(c.Runtime, readers, readers, func(int) { _ = openLongLog(keyring.With(c.Departed(), key), c) })
		c.Check(fetched > 0 && fetched < readers/2, "%d layouts were fetched", fetched)
	})
}
