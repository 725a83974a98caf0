package files_test

import (
	"context"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/test/rig"
)

func TestAFilesAppendsLieSideBySideInTheSlab(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const names, each = 20, 5
		ctx, want := context.Background(), map[string]string{}
		var all []files.Append
		for i := range names * each {
			a := files.Append{Name: fmt.Sprint("default/", i%names), Data: fmt.Appendln(nil, "line", i)}
			all, want[a.Name] = append(all, a), want[a.Name]+string(a.Data)
		}
		c.Must(c.Repacker.Pause(ctx))
		for _, result := range c.Files.AppendAll(ctx, all) {
			c.Must(result.Err)
		}
		for _, a := range all[:names] {
			c.Check(string(c.Read(a.Name)) == want[a.Name], "%s is wrong", a.Name)
			extents := c.Extents(a.Name)
			c.Check(len(extents) == each, "%s has %d extents", a.Name, len(extents))
			for i, x := range extents[1:] {
				before := extents[i].Chunk
				c.Check(x.Chunk.Offset == before.Offset+slab.StoredLength(before.Length), "%v does not follow %v", x.Chunk, before)
			}
		}
	})
}
