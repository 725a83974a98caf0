package files_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// occupy takes all of one of the gateway's limits.
func occupy(c *rig.Cluster, wanted string) (claim flow.Claim) {
	c.Files.Limits(func(name string, limit *flow.Limit) {
		if name == wanted {
			claim, _ = limit.TryAcquire(flow.NoKey, limit.Usage().Capacity)
		}
	})
	c.Check(claim.Held() > 0, "%s is in use", wanted)
	return claim
}

func TestAReadDoesNotGrowWhileItWaitsForItsLayoutAndNeverMixesVersions(t *testing.T) {
	const name, pieces, skipped = "default/log", catalog.MaxPage + 100, 10
	ctx, old := context.Background(), bytes.Repeat([]byte{1}, pieces-skipped)
	for story, s := range map[string]struct {
		meanwhile func(*rig.Cluster)
		stands    bool
	}{
		"appended to": {func(*rig.Cluster) {}, true},
		"repacked":    {func(c *rig.Cluster) { c.Must(c.Repacker.File(ctx, c.Stat(name))) }, true},
		"overwritten": {func(c *rig.Cluster) { c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, skipped, []byte{3})) }, false},
		"truncated":   {func(c *rig.Cluster) { c.Must(c.Write(catalog.Verb_VERB_TRUNCATE, name, pieces/2, nil)) }, false},
		"made anew": {func(c *rig.Cluster) {
			c.Must(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil))
			c.Must(c.Append(name, make([]byte, 2*pieces)))
		}, false},
	} {
		t.Run(story, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				c.Scatter(name, pieces)
				turns, version, want := occupy(c, "long_layouts"), c.Stat(name), old
				opening := task.Start(c.Runtime, func() (*files.Reader, error) {
					return c.Files.Open(ctx, name, files.Range{From: skipped, To: entry.MaxSize})
				})
				c.Sleep(time.Second / 2)
				c.Must(c.Append(name, []byte{2}))
				s.meanwhile(c)
				turns.Release()
				reader, err := opening.Result()
				c.Must(err)
				defer reader.Close()
				if !s.stands {
					version, want = c.Stat(name), c.Read(name)[skipped:]
				}
				var got bytes.Buffer
				_, err = reader.WriteTo(&got)
				c.Check(err == nil && bytes.Equal(got.Bytes(), want), "it read %d bytes, and %d others were wanted: %v", got.Len(), len(want), err)
				c.Check(reader.Info.Version == version.Version && reader.Info.Size == version.Size, "it describes %v, and not %v", reader.Info, version)
			})
		})
	}
}

func TestReadsOfABusyLogsEndDoNotFailForASlowShard(t *testing.T) {
	const name, pieces, reads = "default/log", 700, 300
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		c.Scatter(name, pieces)
		c.DelayFrom("gateway-1", 100*time.Millisecond)
		task.Each(c.Runtime, reads, reads, func(int) {
			c.Check(bytes.Equal(c.Read(name), bytes.Repeat([]byte{1}, pieces)), "it read other bytes")
		})
	})
}

func TestAShortReadDoesNotWaitBehindLongOnes(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/long", make([]byte, 100<<10)))
		c.Must(c.Append("default/short", []byte("a")))
		turns := occupy(c, "fetches")
		var long, short []byte
		c.Runtime.Go(func() { long = c.Read("default/long") })
		c.Sleep(time.Second)
		c.Runtime.Go(func() { short = c.Read("default/short") })
		c.Sleep(time.Second)
		c.Check(long == nil && string(short) == "a", "the long read has %d bytes, and the short one %q", len(long), short)
		turns.Release()
		c.Until("the long read", time.Second, func() bool { return len(long) == 100<<10 })
	})
}
