package meta_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// A gateway shares its machine with a follower, and neither reaches the leader. The other follower does.
func TestADetourPassesOverAFollowerThatCannotForward(t *testing.T) {
	t.Parallel()
	for i := range 2 {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			const name = "default/log"
			c.Must(c.Append(name, []byte{1}))
			c.Sleep(10 * time.Second)
			leader, first, second := leaderAndFollowers(c)
			follower := []string{first, second}[i]
			c.Cut("gateway-1", leader)
			c.Cut(follower, leader)
			end := c.Runtime.Elapsed() + 40*time.Second
			for err := c.Append(name, []byte{1}); err != nil; err = c.Append(name, []byte{1}) {
				c.Check(c.Runtime.Elapsed() < end, "no append for 40 s while the gateway and %s cannot reach %s: %v", follower, leader, err)
				c.Sleep(200 * time.Millisecond)
			}
		})
	}
}

// Each shard has a leader of its own, so each meta node is a follower too. The store has the files' latest bytes.
func TestOneBrokenLinkPausesWritesBriefly(t *testing.T) {
	t.Parallel()
	const promised = 1500 * time.Millisecond
	breaks := []struct {
		name string
		do   func(c *rig.Cluster, from, to string)
	}{
		{"silent", (*rig.Cluster).Cut},
		{"refusing", (*rig.Cluster).Refuse},
		{"silent both ways", func(c *rig.Cluster, from, to string) { c.Cut(from, to); c.Cut(to, from) }},
		{"refusing both ways", func(c *rig.Cluster, from, to string) { c.Refuse(from, to); c.Refuse(to, from) }},
	}
	nodes, seed := []string{"gateway-1", "meta-1", "meta-2", "meta-3", "store", "repacker-1"}, uint64(0)
	for i, from := range nodes {
		for j, to := range nodes {
			for k, broken := range breaks {
				if seed++; i == j || k >= 2 && i > j || testing.Short() && i > 0 && j > 0 && seed%8 != 0 {
					continue
				}
				shape := rig.Shape{Variation: seed, Metas: 3, Replicas: 3, Shards: 3, Stores: 4}
				t.Run(fmt.Sprint(from, " to ", to, " ", broken.name), func(t *testing.T) {
					t.Parallel()
					rig.Play(t, shape, func(c *rig.Cluster) {
						longestAppend(c, 2*time.Second)
						named := map[string]string{from: from, to: to}
						named["store"] = c.Stores(c.NameIn(1))[0]
						c.Runtime.AfterFunc(task.Jitter(c.Runtime, time.Second), func() { broken.do(c, named[from], named[to]) })
						took := longestAppend(c, 10*time.Second)
						c.Check(took <= promised, "writes paused for %v", took)
					})
				})
			}
		}
	}
}
