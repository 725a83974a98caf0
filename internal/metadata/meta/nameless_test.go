package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The file's shard remembers the rename, and the shard of its new name goes back to before it.
func TestARecoveryOfOneShardLeavesNoFileWithoutAName(t *testing.T) {
	knownbug.Open(t, "partial-recovery-leaves-nameless-files")
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 1, Shards: 2}, func(c *rig.Cluster) {
		ctx, from, to := context.Background(), c.NameIn(1), c.NameIn(2)
		c.Must(c.Append(from, []byte("bytes")))
		c.Sleep(witnessWindow)
		known := c.Meta.Roster()
		holder := []string{known.NodeByID(known.Groups[2].Replicas[0]).Name}
		backup := backUp(c, holder)
		_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: to})
		c.Must(err)
		c.Sleep(witnessWindow)
		restart(c, holder, backup)
		recoverOnce(c)
		c.Sleep(20 * time.Minute)
		_, errFrom := c.Files.Stat(ctx, from)
		_, errTo := c.Files.Stat(ctx, to)
		counted, err := c.Inspector.Fsck(ctx)
		c.Must(err)
		c.Check(errFrom == nil || errTo == nil || counted.Files == 0, "a file is kept that no name leads to")
	})
}
