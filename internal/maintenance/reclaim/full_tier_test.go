package reclaim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// TestDeletingSomeFilesOfEachSlabMakesRoom, but one file in twenty-one is given another tier first.
func TestFilesThatChangeTheirTierDoNotKeepAClusterFull(t *testing.T) {
	knownbug.Open(t, "tier-change-keeps-cluster-full")
	const hot, cold = entry.Tier_TIER_HOT, entry.Tier_TIER_COLD
	for name, tier := range map[string]struct{ first, later entry.Tier }{
		"control, hot": {hot, hot}, "control, cold": {cold, cold}, "some turn cold": {hot, cold}, "some turn hot": {cold, hot},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, 20<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(content)
				for i := range 6 {
					c.Disks[fmt.Sprint("store-", i+1)].CapacityBytes = map[entry.Tier]int64{hot: 12 << 20, cold: 4 << 20}[tier.first]
				}
				change := func(request files.Request, file int) error {
					request.Name = fmt.Sprint("default/", file)
					_, err := c.Files.Change(ctx, &request)
					return err
				}
				written := 0
				for refusals := 0; refusals < 8; c.Sleep(time.Second) {
					err := change(files.Request{
						Verb: catalog.Verb_VERB_PUT, Body: bytes.NewReader(content), Length: int64(len(content)),
						Tier: tier.first, Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
					}, written)
					if errors.Is(err, chunks.ErrNoSpace) {
						refusals++
						c.Sleep(15 * time.Second)
						continue
					}
					c.Must(err)
					written, refusals = written+1, 0
				}
				report := func(when string) {
					status := c.Inspector.Status(ctx)
					t.Logf("%s: the files have %d bytes, the stores %d, and %d files await a repack", when, status.LogicalBytes, status.StoredBytes, status.Repack.BacklogFiles)
				}
				report("full")

				for i := 1; tier.later != tier.first && i < written; i += 21 {
					c.Must(change(files.Request{Verb: catalog.Verb_VERB_SET_TIER, Tier: tier.later}, i))
				}
				for i := 0; i < written; i += 3 {
					c.Must(change(files.Request{Verb: catalog.Verb_VERB_DELETE}, i))
				}
				c.Sleep(20 * time.Minute)
				report("20 minutes after a third was deleted")
				if err := c.Append("default/new", content); err != nil {
					t.Errorf("a third of every slab is dead, and the cluster is still full: %v", err)
				}
			})
		})
	}
}
