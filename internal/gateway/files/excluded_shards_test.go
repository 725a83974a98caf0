package files_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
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
				c.Must(batch.Decode(proposal.Command))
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

// The append is staged for its name's shard, in a slab that leaves out the file's. Nothing there would hold its bytes.
func TestAShardThatComesBackTakesNoChunkOfASlabThatLeftItOut(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		ctx, name, file := context.Background(), c.NameIn(1), c.NameIn(2)
		c.Must(c.Append(file, []byte("first")))
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: file, Destination: name})
		c.Must(err)
		c.Sleep(time.Minute) // No slab is open any more.
		c.CutPower("meta-3")
		c.Until("a shard to be down", time.Minute, func() bool { return c.Meta.IsDown(2) })
		warned := false
		c.Overhear = func(_ string, request, _ rpc.Message) {
			var batch catalog.Batch
			if proposal, ok := request.(*meta.ProposeRequest); ok && proposal.Group == 2 {
				c.Must(batch.Decode(proposal.Command))
			}
			for _, command := range batch.Commands {
				for _, chunk := range command.GetChange().GetChunks() {
					warned = warned || slices.Contains(chunk.ExcludedShards, 2)
				}
			}
		}
		appended := task.Start(c.Runtime, func() (struct{}, error) { return struct{}{}, c.Append(name, []byte(", second")) })
		c.Sleep(time.Second)
		c.Start("meta-3")
		_, err = appended.Result()
		c.Must(err)
		c.Check(warned, "the shard was not told that the slab leaves it out")
		c.Check(string(c.Read(file)) == "first, second", "the file has changed")
	})
}
