package reclaim_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// Ingested records are staged as their repack will store them, so they need no room to grow.
func TestARestartedStoreWithCompressedIngestDoesNotCallItselfFull(t *testing.T) {
	t.Parallel()
	for name, beforeRestart := range map[string]time.Duration{"its slab is closed": time.Minute, "its slab is open": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
				ctx, stores := context.Background(), []string{"store-1", "store-2", "store-3"}
				for _, store := range stores {
					c.Disks[store].CapacityBytes = 16 << 20
				}
				c.Must(c.Repacker.Pause(ctx))
				by, err := c.Files.CurrentIngest(ctx, "default")
				c.Must(err)
				ingest := func(i int) error {
					data := slices.Concat(c.LogRecord(20_000), []byte(strings.Repeat("the same line again\n", 20_000)))
					return c.Files.AppendAll(ctx, []files.Append{{Name: fmt.Sprint("default/", i), Ingest: by, Data: data}})[0].Err
				}
				for i := range 50 {
					c.Must(ingest(i))
				}
				saved := c.Inspector.Status(ctx).CompressionSavedBytes
				c.Check(saved > c.Disks["store-1"].CapacityBytes, "compression has saved only %d bytes", saved)
				c.Sleep(beforeRestart)
				for _, store := range stores {
					c.CutPower(store)
					c.Start(store)
				}
				c.Sleep(20 * time.Second)
				c.Must(ingest(50))
				c.Until("health", time.Minute, c.Healthy)
			})
		})
	}
}
