package files_test

import (
	"context"
	"testing"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

// Each piece of the long chunk carries all its MACs, and none is in the layout's first page.
func TestAReadClaimsMemoryForItsLargestPage(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name, pieces = "default/file", catalog.MaxPage
		ctx := context.Background()
		c.Must(c.Repacker.Pause(ctx))
		c.Scatter(name, pieces)
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, pieces, make([]byte, chunks.MaxLength)))
		claimed := func() (bytes int64) {
			reader, err := c.Files.Open(ctx, name, files.Range{To: pieces + chunks.MaxLength})
			c.Must(err)
			defer reader.Close()
			c.Files.Limits(func(name string, limit *flow.Limit) {
				if name == "read_memory" {
					bytes = limit.Usage().Held
				}
			})
			return bytes
		}
		before := claimed()
		for i := range int64(256) {
			c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, pieces+2*i+1, []byte{1}))
		}
		c.Check(claimed()-before > 150<<10, "the claim has grown from %d to only %d", before, claimed())
	})
}
