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

func TestShortRecordsAreStagedCompressedAmongPlainOnesUnderTheHeaviestLoad(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const writers, lines = 8, 100
		ctx, long := context.Background(), bytes.Repeat([]byte("a line of a log\n"), 4096)
		c.Must(c.Repacker.Pause(ctx))
		c.Sleep(time.Second - c.Runtime.Elapsed()%time.Second) // The load is counted by whole seconds.
		task.Each(c.Runtime, 1500, 200, func(int) { c.Must(c.Append("default/long", long)) })
		var want [writers][]byte
		task.Each(c.Runtime, writers, writers, func(writer int) {
			for i := range 6 {
				record := bytes.Repeat(fmt.Appendf(nil, "line %d of log %d\n", i, writer), 1+(i+writer)%3*lines)
				c.Must(c.Append(fmt.Sprint("default/", writer), record))
				want[writer] = append(want[writer], record...)
			}
		})
		c.Must(c.Write(catalog.Verb_VERB_DELETE, "default/long", 0, nil))
		c.Sleep(5 * time.Second)
		saved, written := c.Inspector.Status(ctx).CompressionSavedBytes, int64(writers*len(want[0]))
		c.Check(written*3/4 < saved && saved < written, "compression saved %d bytes of %d", saved, written)
		for writer := range want {
			c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", writer)), want[writer]), "staged file %d is wrong", writer)
		}
		c.Must(c.Repacker.Resume(ctx))
		c.Until("the repack", time.Minute, func() bool { return c.Stat("default/0").Extents == 1 })
		c.Check(bytes.Equal(c.Read("default/0"), want[0]), "the repacked file is wrong")
	})
}
