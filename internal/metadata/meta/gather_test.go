package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// soleLeader returns the node that leads all shards, or "".
func soleLeader(c *rig.Cluster) string {
	reports, nodes := c.Inspector.Reports(context.Background(), c.Meta.Roster().WithRole("meta")), c.Meta.Roster().WithRole("meta")
	for i, report := range reports {
		leads := 0
		for _, group := range report.GetGroups() {
			if group.Leads && group.Group != 0 {
				leads++
			}
		}
		if leads == c.Meta.Shards() {
			return nodes[i].Name
		}
	}
	return ""
}

// gather keeps a cell busy until its shards have one leader, and returns that.
func gather(c *rig.Cluster) (leader string) {
	defer keepAppending(c, time.Millisecond)()
	c.Until("one leader", 5*time.Second, func() bool { leader = soleLeader(c); return leader != "" })
	return leader
}

// longestAppend writes to every shard for a while.
func longestAppend(c *rig.Cluster, lasts time.Duration) time.Duration {
	longest, end := make([]time.Duration, c.Meta.Shards()), c.Runtime.Elapsed()+lasts
	task.Each(c.Runtime, len(longest), len(longest), func(i int) {
		for file := c.NameIn(uint32(i + 1)); c.Runtime.Elapsed() < end; c.Sleep(20 * time.Millisecond) {
			began := c.Runtime.Elapsed()
			c.Must(c.Append(file, []byte{1}))
			longest[i] = max(longest[i], c.Runtime.Elapsed()-began)
		}
	})
	return slices.Max(longest)
}

func TestShardsGatherWhileTheirCellIsBusy(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second)
		c.Check(len(shardLeaders(c)) == 3, "the leaders of an idle cell are %v", shardLeaders(c))
		leader := gather(c)
		c.Sleep(9 * time.Minute)
		c.Check(soleLeader(c) == leader, "after a pause in the load, %q leads and not %s", soleLeader(c), leader)
		c.Until("spread leaders", 2*time.Minute, func() bool { c.Sleep(time.Second); return len(shardLeaders(c)) == 3 })
	})
}

// A node that has restarted knows nothing of the load that the others remember.
func TestAFirstReplicaThatWasAwayForTheLoadDoesNotTakeItsShardBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		leader := gather(c)
		for _, name := range allMetas {
			if name != leader {
				c.CutPower(name)
				c.Start(name)
				c.Sleep(5 * time.Second)
			}
		}
		leader = soleLeader(c)
		for range 50 {
			c.Check(leader != "" && soleLeader(c) == leader, "the leaders are %v", shardLeaders(c))
			c.Sleep(100 * time.Millisecond)
		}
	})
}

func TestASoleLeaderThatFailsHasOneSuccessorAndIsNotHandedItsShardsBack(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]struct {
		fail, mend func(c *rig.Cluster, name string)
		pause      time.Duration
	}{
		"killed": {func(c *rig.Cluster, name string) { c.Processes[name].Kill() }, (*rig.Cluster).Start, 300 * time.Millisecond},
		"frozen": {func(c *rig.Cluster, name string) { c.Processes[name].Pause() }, func(c *rig.Cluster, name string) { c.Processes[name].Resume() }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, oneCell, func(c *rig.Cluster) {
				leader := gather(c)
				longestAppend(c, 12*time.Second) // The failure detector forgets the idle gaps.
				c.Runtime.AfterFunc(100*time.Millisecond, func() { f.fail(c, leader) })
				took := longestAppend(c, 200*time.Millisecond)
				successor := soleLeader(c)
				c.Check(took <= f.pause && successor != "", "writes paused for %v, and the leaders are %v", took, shardLeaders(c))
				f.mend(c, leader)
				longestAppend(c, 5*time.Second)
				c.Check(soleLeader(c) == successor, "%q leads, and not %s", soleLeader(c), successor)
			})
		})
	}
}

func TestASoleLeaderThatStuttersIsReplaced(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneCell, func(c *rig.Cluster) {
		for range 2 {
			leader := gather(c)
			defer keepStopping(c, 100*time.Millisecond, 500*time.Millisecond, leader)()
			longestAppend(c, 3*time.Second)
			took := longestAppend(c, 3*time.Second)
			c.Check(took < 50*time.Millisecond && leadsNothing(c, leader), "an append took %v, and the leaders are %v", took, shardLeaders(c))
		}
	})
}

func TestShardsSpreadWhileOneLeaderCannotKeepUp(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneCell, func(c *rig.Cluster) {
		gather(c)
		setCost := func(cost time.Duration) {
			for _, name := range allOfEight[:5] {
				c.Processes[name].SetStepCost(cost)
			}
		}
		setCost(600 * time.Microsecond)
		defer keepAppending(c, 20*time.Millisecond)()
		c.Until("spread leaders", 10*time.Second, func() bool { return len(shardLeaders(c)) >= 4 }) // The first may be taken for sick.
		setCost(0)
		c.Sleep(20 * time.Second)
		c.Check(len(shardLeaders(c)) >= 4, "the leaders are %v", shardLeaders(c))
		c.Until("one leader again", 20*time.Second, func() bool { return soleLeader(c) != "" })
	})
}

// Spread leaders would give that disk more rounds to sync.
func TestShardsStayGatheredWhileASlowFollowerIsNeeded(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		leader := gather(c)
		followers := slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == leader })
		c.Processes[followers[0]].Kill()
		slowDown(c, followers[1], 25*time.Millisecond)
		defer keepAppending(c, time.Millisecond)()
		for range 8 {
			c.Sleep(time.Second)
			c.Check(soleLeader(c) == leader, "the leaders are %v", shardLeaders(c))
		}
	})
}

// A leader that lacks CPU seems to have a slower disk than its followers, whichever node it is.
func TestTheLeadDoesNotGoToAndFroBetweenNodesThatLackCPU(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 9}, func(c *rig.Cluster) {
		gather(c)
		for _, name := range allMetas {
			c.Processes[name].SetStepCost(400 * time.Microsecond)
		}
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		c.Runtime.Go(func() {
			for i := uint32(0); task.Sleep(ctx, c.Runtime, task.Jitter(c.Runtime, 5*time.Millisecond)); i++ {
				c.Runtime.Go(func() { c.Must(c.Append(c.NameIn(i%9+1), []byte{1})) })
			}
		})
		c.Sleep(8 * time.Second)
		for range 10 {
			c.Check(len(shardLeaders(c)) > 1, "the leaders are %v", shardLeaders(c))
			c.Sleep(time.Second)
		}
	})
}

func TestShardsLeaveASoleLeaderBehindASlowLink(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneCell, func(c *rig.Cluster) {
		leader := gather(c)
		defer keepAppending(c, time.Millisecond)()
		c.DelayFrom(leader, 30*time.Millisecond)
		c.Sleep(3 * time.Second)
		c.Check(leadsNothing(c, leader), "the leaders are %v", shardLeaders(c))
		took := longestAppend(c, time.Second)
		c.Check(took < 30*time.Millisecond, "an append took %v", took)
	})
}
