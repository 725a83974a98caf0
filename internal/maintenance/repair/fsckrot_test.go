package repair_test

import (
	"context"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// One frame is damaged in all three copies. The scrub and a reader have both found that.
func TestFsckCountsWhatTheScrubHasFoundLost(t *testing.T) {
	knownbug.Open(t, "fsck-clean-with-lost-data")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, noise(2<<20)))
		c.Sleep(time.Minute)
		record := records(c)[0]
		for i, held := range record.Copies {
			flip(c, held.Store, fileOf(record, i), 100)
		}
		c.Sleep(10 * time.Minute)
		reader, err := c.Files.Open(ctx, "default/file", files.Whole)
		if err == nil {
			defer reader.Close()
			_, err = reader.WriteTo(io.Discard)
		}
		c.Check(err != nil, "the file can be read")
		c.Sleep(time.Minute)

		fsck, fsckErr := c.Inspector.Fsck(ctx)
		c.Must(fsckErr)
		if fsck.MissingChunks == 0 {
			t.Errorf("a read gets %q,\nand fsck reports %+v,\nand the status %+v", err, fsck, c.Inspector.Status(ctx).Problems)
		}
	})
}
