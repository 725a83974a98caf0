package reclaim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// The other slabs stand for the rest of an archive: they take the scrub as long as 4 GB on each store would. Without them it is the control.
func TestAnAbortedRepackThatAnOldDiskBringsBackIsReclaimedInTime(t *testing.T) {
	t.Parallel()
	for _, others := range []int{1, 20_000} {
		if testing.Short() && others > 1 {
			continue // It takes minutes under the race detector.
		}
		t.Run(fmt.Sprint(others), func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
				ctx, piece := context.Background(), make([]byte, 256<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
				c.Must(c.Repacker.Pause(ctx))
				for range 7 {
					c.Must(c.Append("default/refused", piece))
				}
				for i := range 12 {
					c.Must(c.Append(fmt.Sprint("default/kept-", i), piece))
				}

				// The first file is deleted while its repack writes. Others are repacked behind it, into the same slab.
				c.Overhear = func(_ string, request, _ rpc.Message) {
					if _, writing := request.(*store.AppendRequest); writing {
						c.Overhear = nil
						c.Must(c.Write(catalog.Verb_VERB_DELETE, "default/refused", 0, nil))
					}
				}
				err := c.Repacker.File(ctx, c.Stat("default/refused"))
				c.Check(errors.Is(err, repack.ErrInputsChanged), "the first repack: %v", err)
				for i := range 12 {
					c.Must(c.Repacker.File(ctx, c.Stat(fmt.Sprint("default/kept-", i))))
				}
				stores, backups := []string{"store-1", "store-2", "store-3", "store-4", "store-5", "store-6"}, map[string]rig.Folder{}
				for _, name := range stores {
					backups[name] = c.Copy(name)
				}
				c.Sleep(3 * time.Minute)
				var holders []string
				c.Must(c.Inspector.EachPage(ctx, 1, func(slabs []*catalog.Slab) error {
					for _, slab := range slabs {
						if len(slab.Gaps) > 0 {
							holders = slab.Stores()
						}
					}
					return nil
				}))
				c.Check(holders != nil, "no slab has a gap")
				old, backup, needed := holders[0], backups[holders[0]], c.Disks[holders[0]].UsedBytes()
				rest := slices.DeleteFunc(stores, func(s string) bool { return slices.Contains(holders, s) })
				c.PlantSlabs(others, rest...)
				c.Sleep(time.Minute)

				c.CutPower(old)
				c.Restore(old, backup)
				c.Start(old)
				excess := func() int64 { return c.Disks[old].UsedBytes() - needed }
				c.Check(excess() > 1<<20, "the old disk brought back only %d bytes", excess())
				c.Until("health", time.Minute, c.Healthy)
				c.Sleep(10 * time.Minute)
				found, err := c.Inspector.Fsck(ctx)
				c.Check(excess() < 1<<20, "ten minutes after healing, the old disk has %d KiB more than before; fsck says %+v, %v", excess()>>10, found, err)
			})
		})
	}
}
