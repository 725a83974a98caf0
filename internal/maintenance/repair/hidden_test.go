package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The power fails while a staging slab is open. Two disks do not come back, and the third has lost
// a stretch of another file. All bytes of "kept" are sound on it.
func TestSoundFramesBehindLongDamageAreStillRead(t *testing.T) {
	knownbug.Open(t, "long-damage-hides-sound-frames")
	for _, damaged := range []int{512 << 10, 1280 << 10} {
		t.Run(fmt.Sprint(damaged>>10, " KiB"), func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				for piece := range slices.Chunk(noise(2<<20), 64<<10) {
					c.Must(c.Append("default/other", piece))
				}
				c.Must(c.Append("default/kept", []byte("kept")))
				all := records(c)
				record := all[slices.IndexFunc(all, func(s *catalog.Slab) bool { return s.Id == slabOf(c, "default/kept") })]
				c.Check(slabOf(c, "default/other") == record.Id, "the files are in two slabs")
				for _, held := range record.Copies {
					c.CutPower(held.Store)
				}
				c.Wipe(record.Copies[1].Store)
				c.Wipe(record.Copies[2].Store)
				file, err := c.Disks[record.Copies[0].Store].Mount(c.Processes["gateway-1"]).Open(fileOf(record, 0))
				c.Must(err)
				_, err = file.WriteAt(make([]byte, damaged), 128<<10)
				c.Must(err)
				c.Must(file.Sync())
				for _, held := range record.Copies {
					c.Start(held.Store)
				}
				c.Sleep(10 * time.Minute)

				var got bytes.Buffer
				reader, err := c.Files.Open(ctx, "default/kept", files.Whole)
				if err == nil {
					_, err = reader.WriteTo(&got)
					reader.Close()
				}
				if got.String() != "kept" {
					t.Errorf("an undamaged file cannot be read: %v", err)
				}
			})
		})
	}
}
