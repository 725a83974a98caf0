package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// Two of six fragments lack their ends and a third its beginning, so four are sound at each place.
func TestAShortCopyServesAsASourceAsFarAsItGoes(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
		ctx, content := context.Background(), noise(3<<20)
		_, err := c.Files.Change(ctx, &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: "default/cold", Body: bytes.NewReader(content), Length: int64(len(content)),
			Tier: entry.Tier_TIER_COLD, Verify: func() (*entry.Attributes, error) { return &entry.Attributes{}, nil },
		})
		c.Must(err)
		c.Sleep(3 * time.Minute)
		all := records(c)
		stripe := all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Code.Striped() })]
		for position, held := range stripe.Copies[:3] {
			file, err := c.Disks[held.Store].Mount(c.Processes["meta-1"]).Open(fileOf(stripe, position))
			c.Must(err)
			if position < 2 {
				err = file.Truncate(stripe.Length / 2)
			} else {
				_, err = file.WriteAt([]byte("rot"), 100)
			}
			c.Must(err)
		}

		c.Check(bytes.Equal(c.Read("default/cold"), content), "a reader got other bytes") // It waits for the repair.
		c.Until("six sound fragments", 5*time.Minute, func() bool {
			now, err := c.Meta.Slabs(ctx, []uint64{stripe.Id})
			c.Must(err)
			return !slices.ContainsFunc(now.Found[stripe.Id].Copies, func(held *catalog.Copy) bool {
				return c.Inspector.Stores.Verify(ctx, held.Store, inventory.Shape(stripe, held)) != nil
			})
		})
		c.Check(bytes.Equal(c.Read("default/cold"), content), "the file has changed")
	})
}
