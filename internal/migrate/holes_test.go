package migrate_test

import (
	"io"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
)

func TestASparseFileCostsOnlyItsBytes(t *testing.T) {
	const size = 64 << 20
	m, ctx := begin(t), t.Context()
	m.from.put("default/disk", "first")
	must(m.from.file("default/disk").Overwrite(ctx, size/2+1, []byte("middle")))
	must(m.from.file("default/disk").Truncate(ctx, size))
	m.to.must(m.to.PauseRepacking(ctx))
	for _, options := range []migrate.Options{{}, {Overwrite: true}} {
		m.sync(options, results{})
		m.to.must(m.to.Export(ctx, []client.Wanted{{Name: "default/disk"}}, func(file *client.Exported, content io.Reader) error {
			if stored := string(must(io.ReadAll(content))); file.Size != size || stored != "firstmiddle" {
				t.Errorf("the copy has %d bytes, and stores %d of them", file.Size, len(stored))
			}
			return nil
		}))
	}
}
