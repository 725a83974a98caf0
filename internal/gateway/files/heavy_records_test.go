package files_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestLongRecordsAreStagedCompressedOnlyUnderAHeavyLoad(t *testing.T) {
	rig.SkipUnderRaceDetector(t)
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, record := context.Background(), bytes.Repeat([]byte("a line of a log\n"), 4096)
		saved := func() int64 { return c.Inspector.Status(ctx).CompressionSavedBytes }
		appendOnce := func() {
			_, err := c.Files.Change(ctx, &files.Request{
				Verb: catalog.Verb_VERB_APPEND, Name: "default/once", IdempotencyKey: "key", Body: bytes.NewReader(record), Length: int64(len(record)),
			})
			c.Must(err)
		}
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append("default/once", record))
		c.Check(saved() == 0, "a lone record was compressed")

		task.Each(c.Runtime, 800, 200, func(i int) { c.Must(c.Append(fmt.Sprint("default/", i%100), record)) })
		appendOnce()
		c.Sleep(5 * time.Second)
		c.Check(saved() > 0, "no record was compressed")
		appendOnce()
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/once", 70_000, []byte("other")))
		want := bytes.Repeat(record, 2)
		copy(want[70_000:], "other")
		c.Check(bytes.Equal(c.Read("default/once"), want), "the staged file is wrong")
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the repack", time.Minute, func() bool { return c.Stat("default/once").Extents == 1 })
		c.Check(bytes.Equal(c.Read("default/once"), want), "the repacked file is wrong")
	})
}
