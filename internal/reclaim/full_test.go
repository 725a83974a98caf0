package reclaim_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/test/rig"
)

func TestDeletesMakeRoomInAFullCluster(t *testing.T) {
	for name, fileBytes := range map[string]int{"staged": 100 << 10, "uploaded": 3 << 20} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
				ctx, content := context.Background(), make([]byte, fileBytes)
				for _, store := range []string{"store-1", "store-2", "store-3"} {
					c.Disks[store].CapacityBytes = 10 << 20
				}
				var names []string
				for {
					name := fmt.Sprint("default/", len(names))
					if err := c.Append(name, content); errors.Is(err, chunks.ErrNoSpace) {
						break
					} else {
						c.Must(err)
					}
					names = append(names, name)
				}
				c.Sleep(time.Minute) // The repacker meets the full disks too.
				c.Check(len(c.Read(names[0])) == fileBytes, "a full cluster is not read")

				for _, name := range names {
					_, err := c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
					c.Must(err)
				}
				c.Until("empty stores", 2*time.Minute, func() bool {
					status := c.Inspector.Status(ctx)
					return status.Healthy && status.StoredBytes == 0
				})
				c.Must(c.Append("default/new", content))
			})
		})
	}
}
