package meta_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// The shard's state is under a megabyte, and takes the link half a minute.
func TestASnapshotGetsThroughASlowLink(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		task.Each(c.Runtime, 500, 64, func(i int) { c.Must(c.Append(fmt.Sprintf("default/%0900d", i), []byte{1})) })
		_, follower, _ := leaderAndFollowers(c)
		c.CutPower(follower)
		c.Wipe(follower)
		c.Sleep(10 * time.Second)
		c.LimitLinks(30<<10, follower)
		c.Start(follower)
		c.Sleep(10 * time.Second)
		c.Until("the follower to catch up", 3*time.Minute, c.Healthy)
	})
}
