package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

var oneCell = rig.Shape{Metas: 5, Replicas: 5, Shards: 5}

// keepAppending has one writer for each shard, with a pause between its appends, until stop is called.
func keepAppending(c *rig.Cluster, pause time.Duration) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for shard := range uint32(c.Meta.Shards()) {
		c.Runtime.Go(func() {
			for file := c.NameIn(shard + 1); task.Sleep(ctx, c.Runtime, pause); {
				c.Must(c.Append(file, []byte{1}))
			}
		})
	}
	return stop
}

// keepStopping stops some nodes for so long in each period, one after the other, until stop is called.
func keepStopping(c *rig.Cluster, lasts, period time.Duration, names ...string) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for i, name := range names {
		c.Runtime.Go(func() {
			for pause := period * time.Duration(i) / time.Duration(len(names)); task.Sleep(ctx, c.Runtime, pause); pause = period - lasts {
				c.Processes[name].Pause()
				c.Sleep(lasts)
				c.Processes[name].Resume()
			}
		})
	}
	return stop
}

// shardLeaders returns the names of the nodes that lead a group, those with the most first.
func shardLeaders(c *rig.Cluster) (names []string) {
	nodes := status(c).Nodes
	for leads := c.Meta.Shards() + 1; leads > 0; leads-- {
		for _, node := range nodes {
			if node.Leads == leads {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

func leadsNothing(c *rig.Cluster, names ...string) bool {
	return !slices.ContainsFunc(shardLeaders(c), func(name string) bool { return slices.Contains(names, name) })
}

func TestAMinorityThatStuttersIsDemotedAtOnceAndStaysSo(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		count                 int
		lasts, period, within time.Duration
	}{
		"one, often":   {1, 20 * time.Millisecond, 100 * time.Millisecond, 2000 * time.Millisecond},
		"two":          {2, 100 * time.Millisecond, 500 * time.Millisecond, 2000 * time.Millisecond},
		"one, at long": {1, 100 * time.Millisecond, 3 * time.Second, 4000 * time.Millisecond}, // Its second stop ends after 3.1 s.
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, oneCell, func(c *rig.Cluster) {
				defer keepAppending(c, 50*time.Millisecond)()
				c.Sleep(3 * time.Second)
				victims := shardLeaders(c)[:s.count]
				defer keepStopping(c, s.lasts, s.period, victims...)()
				c.Sleep(s.within)
				for range 35 { // That outlasts the first cooldown.
					c.Check(leadsNothing(c, victims...), "of %v, some are among the leaders %v", victims, shardLeaders(c))
					c.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestALeaderWithASlowerDiskIsDemotedAtOnceAndForLongerEachTime(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		for _, cooldown := range []time.Duration{time.Minute, 2 * time.Minute} {
			stop := keepAppending(c, 50*time.Millisecond)
			c.Sleep(3 * time.Second)
			slowDown(c, "meta-2", 31*time.Millisecond)
			c.Sleep(3 * time.Second)
			c.Check(leadsNothing(c, "meta-2"), "it still leads")
			slowDown(c, "meta-2", time.Millisecond)
			stop()
			c.Sleep(cooldown - 5*time.Second)
			c.Check(leadsNothing(c, "meta-2"), "it leads again before %v", cooldown)
			c.Until("meta-2 to lead again", 10*time.Second, func() bool { return !leadsNothing(c, "meta-2") })
		}
	})
}

func TestNobodyIsDemotedWhereAMajorityStutters(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string][]string{"all": allOfEight[:5], "three": allOfEight[:3]} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, oneCell, func(c *rig.Cluster) {
				defer keepAppending(c, 50*time.Millisecond)()
				c.Sleep(3 * time.Second)
				defer keepStopping(c, 30*time.Millisecond, 300*time.Millisecond, victims...)()
				c.Sleep(10 * time.Second)
				c.Check(coolingDownIn(c) == nil, "cooling down: %v", coolingDownIn(c))
			})
		})
	}
}
