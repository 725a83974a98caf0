package files_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// A body of 2 TiB has 262,144 chunks, and its commit has no room for such a list with each.
func TestACommitDoesNotListTheOtherShardsThatAreDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.CutPower("meta-3")
		c.Until("a shard to be down", time.Minute, func() bool { return c.Meta.IsDown(2) })
		excluded, chunks := false, 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			var batch catalog.Batch
			if proposal, ok := request.(*meta.ProposeRequest); ok && proposal.Group == 1 {
				c.Must(batch.UnmarshalVT(proposal.Command))
			}
			for _, command := range batch.Commands {
				excluded = excluded || len(command.GetCreateSlab().GetExcludedShards()) > 0
				for _, chunk := range command.GetChange().GetChunks() {
					chunks++
					c.Check(len(chunk.ExcludedShards) == 0, "a chunk lists the shards %v", chunk.ExcludedShards)
				}
			}
		}
		c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(1), 0, make([]byte, 9<<20)))
		c.Check(excluded && chunks > 1, "no slab left the shard out, or no commit was overheard")
	})
}
