package meta_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// No repacker runs when the shard goes back, and the one that starts later finds all shards up.
func TestAForgottenSlabIsReadAtOnceAndRescuedByALaterRepacker(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShardEach, func(c *rig.Cluster) {
		c.CutPower("repacker-1")
		name := writeIntoAForgottenSlab(c, 11*time.Second)
		slabs := c.Copies("store-1")
		c.Sleep(2 * time.Minute)
		c.AddGateway("gateway-2") // It has never seen the record.
		var content bytes.Buffer
		other := c.OtherGateway("gateway-2")
		other.Runtime.Go(func() {
			reader, err := other.Files.Open(context.Background(), name, files.Whole)
			c.Must(err)
			defer reader.Close()
			_, err = reader.WriteTo(&content)
			c.Must(err)
		})
		c.Until("the read", time.Second, func() bool { return content.String() == "before during after" })

		c.Start("repacker-1")
		c.Sleep(30 * time.Second)
		wantAllChunks(c, name)
		c.Sleep(5 * time.Minute)
		// The newest folder may yet be put back, and need that slab.
		c.Check(len(slabs) > 0 && slices.Contains(c.Copies("store-1"), slabs[0]), "the store had %v, and has %v", slabs, c.Copies("store-1"))
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if asked, ok := request.(*meta.AskRequest); ok {
				c.Check(asked.Queries[0].GetDependentHolds() == nil, "the watch goes on")
			}
		}
		for _, store := range allStores { // Repair looks after the bytes again.
			c.CutPower(store)
			c.Wipe(store)
			c.Start(store)
			c.Sleep(3 * time.Minute)
		}
		wantAllChunks(c, name)
	})
}

// The repacker cannot move anything until long after the shard is back.
func TestTheRescueFromAForgottenSlabOutwaitsItsObstacles(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShardEach, func(c *rig.Cluster) {
		name := writeIntoAForgottenSlab(c, 11*time.Second)
		for _, store := range allStores {
			c.Cut("repacker-1", store)
		}
		c.Sleep(2 * time.Minute)
		found, err := c.Inspector.Fsck(context.Background())
		c.Check(err == nil && found.MissingChunks > 0, "the bytes have moved too early: %v", err)
		c.Heal()
		c.Sleep(time.Minute)
		wantAllChunks(c, name)
		c.Until("health", time.Minute, c.Healthy)
	})
}

// No repacker sees the new timeline. It is the same for a slow upload that is committed after the watch has ended.
func TestAForgottenSlabThatNoWatchHasSeenIsRescuedWithinAnHour(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	shape := oneShardEach
	shape.Lasts = 2 * time.Hour
	rig.Play(t, shape, func(c *rig.Cluster) {
		c.CutPower("repacker-1")
		name := writeIntoAForgottenSlab(c, 11*time.Second)
		c.Sleep(time.Hour + time.Minute)
		wantAllChunks(c, name)
	})
}
