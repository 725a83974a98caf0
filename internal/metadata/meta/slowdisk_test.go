package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

var threeShards = rig.Shape{Metas: 3, Replicas: 3, Shards: 3}

func slowDown(c *rig.Cluster, name string, fsync time.Duration) {
	c.Disks[name].ShortestSync, c.Disks[name].LongestSync = fsync, fsync
}

// appendToEveryShard returns how long it took until each had taken an append.
func appendToEveryShard(c *rig.Cluster, within time.Duration) time.Duration {
	began := c.Runtime.Elapsed()
	task.Each(c.Runtime, c.Meta.Shards(), c.Meta.Shards(), func(i int) {
		c.Until(fmt.Sprint("an append to shard ", i+1), within, func() bool { return c.Append(c.NameIn(uint32(i+1)), []byte("x")) == nil })
	})
	return c.Runtime.Elapsed() - began
}

// wantPromptAppends writes for longer than a disk is remembered as slow.
func wantPromptAppends(c *rig.Cluster) {
	for end := c.Runtime.Elapsed() + 150*time.Second; c.Runtime.Elapsed() < end; c.Sleep(700 * time.Millisecond) {
		took := appendToEveryShard(c, time.Minute)
		c.Check(took < 500*time.Millisecond, "an append took %v", took)
	}
}

func TestAnElectionWaitsForASlowVoteThatItNeeds(t *testing.T) {
	t.Parallel()
	for _, fsync := range []time.Duration{1300 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint("a power cut/", fsync), func(t *testing.T) {
			rig.Play(t, threeShards, func(c *rig.Cluster) {
				slowDown(c, "meta-2", fsync)
				for _, name := range allMetas {
					c.CutPower(name)
					c.Start(name)
				}
				t.Log(appendToEveryShard(c, 30*fsync))
			})
		})
	}
	t.Run("a dead leader", func(t *testing.T) {
		rig.Play(t, threeShards, func(c *rig.Cluster) {
			c.Sleep(5 * time.Second)
			slowDown(c, "meta-2", 2*time.Second)
			c.CutPower("meta-1")
			t.Log(appendToEveryShard(c, time.Minute))
		})
	})
}

func TestANodeWithASlowLogIsNotHandedTheLead(t *testing.T) {
	t.Parallel()
	for _, fsync := range []time.Duration{1500 * time.Millisecond, 4 * time.Second, 30 * time.Second} {
		t.Run(fmt.Sprint(fsync), func(t *testing.T) {
			rig.Play(t, threeShards, func(c *rig.Cluster) {
				c.Sleep(5 * time.Second)
				slowDown(c, "meta-1", fsync)
				t.Log(appendToEveryShard(c, 20*time.Second))
				c.Sleep(10 * time.Second)
				wantPromptAppends(c)
			})
		})
	}
}

func TestASlowerDiskIsNamedAndLeadsOnlyOnceItIsQuickAgain(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"while it runs": false, "from its start": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, threeShards, func(c *rig.Cluster) {
				c.Sleep(5 * time.Second)
				if slowDown(c, "meta-1", 200*time.Millisecond); restarts {
					c.CutPower("meta-1")
					c.Start("meta-1")
				}
				c.Until("the status to say so", 15*time.Second, func() bool {
					appendToEveryShard(c, 5*time.Second)
					return says(c, "meta-1's disk is slow")() && !leadsAShard(c, "meta-1")
				})
				for range 100 { // Longer than its clients' complaints would keep it from leading.
					took := appendToEveryShard(c, time.Minute)
					c.Check(took < 100*time.Millisecond && !leadsAShard(c, "meta-1"), "it leads again, or an append took %v", took)
					c.Sleep(1500 * time.Millisecond)
				}
				slowDown(c, "meta-1", time.Millisecond)
				c.Until("meta-1 to lead again, though nobody writes", 15*time.Second, func() bool { return leadsAShard(c, "meta-1") && c.Healthy() })
			})
		})
	}
}

func TestDisksThatAreAlikeKeepTheirGroups(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		for _, name := range allMetas {
			c.Disks[name].ShortestSync, c.Disks[name].LongestSync = 80*time.Millisecond, 240*time.Millisecond
		}
		c.Sleep(time.Minute)
		for range 30 {
			appendToEveryShard(c, time.Minute)
			c.Check(c.Healthy() && leadsAShard(c, "meta-1") && leadsAShard(c, "meta-2") && leadsAShard(c, "meta-3"), "%+v", status(c))
		}
	})
}

func TestAStoreWithASlowDiskIsNamed(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		slowDown(c, "store-2", 200*time.Millisecond)
		c.Until("the status to say so", 30*time.Second, says(c, "store-2's disk is slow"))
		for _, node := range status(c).Nodes {
			c.Check((node.Disk == "slow") == (node.Name == "store-2"), "%s's disk is %q", node.Name, node.Disk)
		}
		slowDown(c, "store-2", time.Millisecond)
		c.Until("health", 30*time.Second, c.Healthy)
	})
}

func TestADrainedNodesDiskIsNotCalledSlowForEver(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Shards: 3}, func(c *rig.Cluster) {
		slowDown(c, "meta-2", 200*time.Millisecond)
		c.Until("the status to say so", 30*time.Second, says(c, "meta-2's disk is slow"))
		c.Must(c.Operator().Drain(context.Background(), "meta-2"))
		c.Until("the drain", time.Minute, func() bool {
			return !slices.ContainsFunc(c.Meta.Roster().Groups, func(g *roster.Group) bool { return g.Involves(2) })
		})
		c.Until("health", 30*time.Second, c.Healthy)
	})
}

func TestAFullStoresDiskIsNotCalledSlowForEver(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		slowDown(c, "store-2", 200*time.Millisecond)
		c.Until("the status to say so", 30*time.Second, says(c, "store-2's disk is slow"))
		c.Disks["store-2"].CapacityBytes = c.Disks["store-2"].UsedBytes()
		slowDown(c, "store-2", time.Millisecond)
		c.Sleep(30 * time.Second)
		c.Check(says(c, "store-2 is full")() && !says(c, "disk is slow")(), "%+v", status(c).Problems)
	})
}

func TestANodeWhoseStateHangsGivesUpTheLeadAndIsNamed(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		c.HungState = "meta-1"
		t.Log(appendToEveryShard(c, 20*time.Second))
		c.Until("the status to say so", 40*time.Second, says(c, "meta-1 has been waiting for its disk"))
		wantPromptAppends(c)

		c.HungState = ""
		c.Until("health", 10*time.Second, c.Healthy)
		c.Sleep(2 * time.Minute)
		c.Until("meta-1 to lead again", 10*time.Second, func() bool { return leadsAShard(c, "meta-1") })
	})
}

func leadsAShard(c *rig.Cluster, name string) bool {
	for _, node := range status(c).Nodes {
		if node.Name == name {
			return node.Leads > 0
		}
	}
	return false
}
