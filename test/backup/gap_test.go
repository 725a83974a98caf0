package backup_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/restore"
)

func TestEachWayOfRestoringLeavesTheGapAtAFilesEnd(t *testing.T) {
	c, bucket := begin(t)
	for i, shape := range []struct{ hole, written, gap int64 }{{0, 5, 5000}, {0, 5, 20 * mib}, {1 << 30, 5, 5000}, {0, 0, 5000}, {0, 0, 20 * mib}} {
		key, content := fmt.Sprint(i), strings.Repeat("a", int(shape.written))+strings.Repeat("\x00", int(shape.gap))
		file := oldFile(nil, bucket+"/"+key)
		file.Size, file.Open = shape.hole+int64(len(content)), func(context.Context) io.Reader { return strings.NewReader(content) }
		if shape.hole > 0 {
			file.Holes = []client.ByteRange{{Length: shape.hole}}
		}
		then := file.Modified.Unix() // These times call the written bytes a gap too, which must not cost them.
		file.Times = timeindex.Of(timeindex.Run{Length: file.Size, First: then, Last: then, Hole: true})
		wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{file.Names[0]: restore.Restored}, file)
		wrote(t)(c.File(bucket, key).Overwrite(t.Context(), shape.hole+shape.written, []byte("later")))
		must(t, c.Export(t.Context(), []client.Wanted{{Name: file.Names[0], SkipBytes: true, AllTimes: true}}, func(found *client.Exported, _ io.Reader) error {
			var later int64
			for run := range timeindex.Index(found.Times).Runs() {
				if !run.Hole && run.First > then {
					later += run.Length
				}
			}
			if later != 5 {
				t.Errorf("%+v: %d bytes count as written later", shape, later)
			}
			return nil
		}))
	}
}
