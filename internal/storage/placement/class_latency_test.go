package placement_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// appendP99 plays 45 s of appends, with repacks, uploads and reads beside them. Its time is simulated, and so the same on any machine.
func appendP99(t *testing.T, shape rig.Shape) (p99 time.Duration) {
	t.Helper()
	shape.Metas, shape.Replicas = 3, 3
	rig.Play(t, shape, func(c *rig.Cluster) {
		const seconds, logs, perSecond = 45, 40, 100
		record, video, began := noise(1000), noise(2<<20), c.Runtime.Elapsed()
		beside := task.Start(c.Runtime, func() (struct{}, error) {
			for c.Runtime.Elapsed()-began < seconds*time.Second {
				c.Must(c.Write(catalog.Verb_VERB_PUT, "default/video", 0, video))
				c.Check(bytes.Equal(c.Read("default/video"), video), "the video has changed")
				c.Sleep(3 * time.Second)
			}
			return struct{}{}, nil
		})
		took := make([]time.Duration, seconds*perSecond)
		task.Each(c.Runtime, len(took), perSecond, func(i int) {
			due := began + time.Duration(i)*time.Second/perSecond
			c.Sleep(max(due-c.Runtime.Elapsed(), 0))
			c.Must(c.Append(fmt.Sprint("default/", i%logs), record))
			took[i] = c.Runtime.Elapsed() - due
		})
		_, _ = beside.Result()
		c.Check(c.Inspector.Status(context.Background()).Repack.Committed >= logs, "the logs were not repacked")
		slices.Sort(took)
		p99 = took[len(took)*99/100]
		t.Logf("%d stores, %d of them hard disks: median %v, p99 %v", shape.Stores, shape.HardDisks, took[len(took)/2], p99)
	})
	return p99
}

func TestAFewSSDsMakeAppendsAsQuickAsSSDsAlone(t *testing.T) {
	t.Parallel()
	ssds := mixed
	ssds.HardDisks = 0
	if alone, few := appendP99(t, ssds), appendP99(t, mixed); few > alone*12/10 {
		t.Errorf("the p99 is %v with a few SSDs, and %v with SSDs alone", few, alone)
	}
}
