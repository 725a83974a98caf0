package repair_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestBytesWhoseTimeIndexIsLostCanBeOverwrittenAndAreFoundByWiderTimes(t *testing.T) {
	const name = "default/log"
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		var times []int64
		for range 3 {
			c.Must(c.Append(name, []byte("old\n")))
			times = append(times, c.Stat(name).ModifiedAt)
			c.Sleep(2 * time.Second)
		}
		c.Sleep(3 * time.Minute)
		destroyCopies(c, recordOfLastSlab(c, name), 0, 3)
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, 0, []byte("new\nnew\nnew\nlater\n")))
		for _, moment := range times {
			_, found, err := c.Files.Locate(context.Background(), name, files.Period{Since: moment, Until: moment})
			c.Check(err == nil && found == files.Range{To: 12}, "found %v: %v", found, err)
		}
	})
}
