package chunks_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// The link carries a file's three copies in two seconds, as one of 100 Mbit/s does with files of 8 MB.
func TestManyLargePutsShareASlowLink(t *testing.T) {
	const length, puts = 1 << 20, 30
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		content := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		c.Must(c.Repacker.Pause(context.Background()))
		c.SlowLink("gateway-1", 3*length/2)
		for _, clients := range []int{2, puts} {
			var failures []error
			began := c.Runtime.Elapsed()
			task.Each(c.Runtime, clients, clients, func(i int) {
				if err := c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", clients, "/", i), 0, content); err != nil {
					failures = append(failures, err)
				}
			})
			if len(failures) > 0 {
				t.Errorf("%d of %d puts at once failed within %v, the first with: %v", len(failures), clients, c.Runtime.Elapsed()-began, failures[0])
			}
		}
	})
}
