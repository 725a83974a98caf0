package files_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

const retainedLog = "default/retained"

// backedUp returns the retained log as a backup has it.
func backedUp(c *rig.Cluster) (all files.Refill) {
	for file, err := range c.Files.ExportAll(context.Background(), []files.Wanted{{Name: retainedLog}}) {
		c.Must(err)
		all = files.Refill{Name: retainedLog, Times: file.Times}
		var data bytes.Buffer
		_, err = file.WriteTo(&data)
		all.Data = data.Bytes()
		c.Must(err)
	}
	return all
}

func loseAllSlabs(c *rig.Cluster) {
	stores := []string{"store-1", "store-2", "store-3"}
	for _, store := range stores {
		c.CutPower(store)
	}
	for _, store := range stores {
		dir := c.Disks[store].Mount(c.Processes["gateway-1"])
		for _, name := range c.Copies(store) {
			if strings.HasSuffix(name, ".slab") {
				c.Must(dir.Remove(name))
			}
		}
		c.Must(dir.Sync())
		c.Start(store)
	}
	c.Sleep(time.Minute)
}

// refillAll first offers each extent with one wrong bit.
func refillAll(c *rig.Cluster, all files.Refill) {
	before, times := c.Stat(retainedLog), all.Times.Cursor()
	for _, x := range c.Extents(retainedLog) {
		part := files.Refill{Name: retainedLog, Offset: x.Offset, Data: slices.Clone(all.Data[x.Offset:x.End()]), Times: times.Slice(x.Offset, x.End())}
		wrong := &part.Data[c.Runtime.Random()%uint64(x.Length)]
		*wrong ^= 1
		err := c.Files.Refill(context.Background(), part)
		c.Check(errors.Is(err, files.ErrInvalid), "forged bytes for %v end with %v", x, err)
		*wrong ^= 1
		c.Must(c.Files.Refill(context.Background(), part))
	}
	after, now := c.Stat(retainedLog), backedUp(c)
	c.Check(bytes.Equal(now.Data, all.Data) && slices.Equal(now.Times, all.Times), "the file has other bytes or times: %v, not %v", now.Times, all.Times)
	c.Check(after.ETag() == before.ETag() && after.RetainedUntil == before.RetainedUntil, "%v has become %v", before, after)
}

func TestLostBytesOfARetainedFileComeBackOnlyIfTheyAreItsOwn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		isText, repacked, indexed, cold := seed&1 == 0, seed&2 == 0, seed&4 == 0, seed&8 == 0
		rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
			rules := []*entry.Rule{{Retention: int64(time.Hour), Index: &indexed}}
			c.Must(errors.Join(c.Buckets.SetRules(t.Context(), buckets.Call{Bucket: "default"}, rules), c.Repacker.Pause(t.Context())))
			source := rand.NewChaCha8([32]byte{byte(seed)})
			for range 3 {
				record := c.LogRecord(1 + rand.New(source).IntN(200_000))
				if !isText {
					_, _ = source.Read(record) // It cannot fail.
				}
				c.Must(c.Append(retainedLog, record))
				c.Sleep(2 * time.Second)
			}
			all := backedUp(c)
			if cold {
				_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: retainedLog, Tier: entry.Tier_TIER_COLD})
				c.Must(err)
			}
			if repacked {
				c.Must(c.Repacker.Resume(t.Context()))
				c.Until("the repack", 10*time.Minute, func() bool { return len(c.Extents(retainedLog)) == 1 })
				c.Must(c.Repacker.Pause(t.Context()))
			}
			refillAll(c, all) // Nothing is lost yet.
			loseAllSlabs(c)
			refillAll(c, all)
		})
	}
}

func TestLostPrimedRecordsOfARetainedFileComeBack(t *testing.T) {
	knownbug.Open(t, "retained-file-keeps-an-unprovable-loss")
	rig.Play(t, rig.Shape{Stores: 3}, func(c *rig.Cluster) {
		rules := []*entry.Rule{{Prefix: "retained", Retention: int64(time.Hour)}}
		c.Must(errors.Join(c.Buckets.SetRules(t.Context(), buckets.Call{Bucket: "default"}, rules), c.Repacker.Pause(t.Context())))
		c.Prime()
		c.Must(c.Append(retainedLog, c.LogRecord(1000)))
		all := backedUp(c)
		loseAllSlabs(c)
		refillAll(c, all)
	})
}
