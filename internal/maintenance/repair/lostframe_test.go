package repair_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Two of a slab's disks are lost together, and the third has one wrong bit in the bytes of a file that was deleted.
// Every live byte is there, and three more stores stand by.
func TestALostFrameDoesNotKeepTheRestOfItsSlabFromRepair(t *testing.T) {
	knownbug.Open(t, "one-lost-frame-blocks-slab-repair")
	for name, rot := range map[string]bool{"one wrong bit in dead bytes": true, "control: none": false} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 6}, func(c *rig.Cluster) {
				ctx, content := context.Background(), noise(300<<10)
				c.Must(c.Repacker.Pause(ctx))
				for _, file := range []struct {
					name  string
					bytes int
				}{{"default/deleted", 1000}, {"default/kept", len(content)}} {
					c.Must(c.Append(file.name, content[:file.bytes/2]))
					c.Must(c.Append(file.name, content[file.bytes/2:file.bytes]))
				}
				c.Must(c.Repacker.Resume(ctx))
				c.Sleep(3 * time.Minute)
				all := records(c)
				c.Check(len(all) == 1 && all[0].Kind == catalog.SlabKind_SLAB_KIND_PACK, "the files are not in one pack slab: %v", all)
				record, dead := all[0], offsetOf(c, "default/deleted")
				_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: "default/deleted"})
				c.Must(err)
				c.Sleep(time.Minute)

				lost, last := record.Stores()[:2], record.Copies[2].Store
				for _, name := range lost {
					c.CutPower(name)
				}
				if rot {
					flip(c, last, fileOf(record, 2), dead+100)
				}
				c.Sleep(45 * time.Minute)
				c.Check(bytes.Equal(c.Read("default/kept"), content), "the file is wrong")
				if now := c.Stores("default/kept"); slices.Contains(now, lost[0]) || slices.Contains(now, lost[1]) {
					t.Errorf("45 minutes after %v were lost, an intact file is still on %v, so it has one copy", lost, now)
				}
			})
		})
	}
}
