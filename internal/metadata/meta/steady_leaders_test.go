package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// elections adds up the terms of all groups.
func elections(c *rig.Cluster) (count uint64) {
	terms := map[uint32]uint64{}
	for _, report := range c.Inspector.Reports(context.Background(), c.Meta.Roster().WithRole("meta")) {
		for _, group := range report.GetGroups() {
			terms[group.Group] = max(terms[group.Group], group.Term)
		}
	}
	for _, term := range terms {
		count += term
	}
	return count
}

func wantNoMoves(c *rig.Cluster, lasts time.Duration) {
	before := elections(c)
	c.Sleep(lasts)
	after := elections(c)
	c.Check(after == before, "groups changed their leaders %d times in %v", after-before, lasts)
}

// keepOffering has appends come at random times, however long the earlier ones take.
func keepOffering(c *rig.Cluster, meanPause time.Duration) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	c.Runtime.Go(func() {
		for i := 0; task.Sleep(ctx, c.Runtime, task.Jitter(c.Runtime, 2*meanPause)); i++ {
			c.Runtime.Go(func() { c.Must(c.Append(c.NameIn(uint32(i%c.Meta.Shards()+1)), []byte{1})) })
		}
	})
	return stop
}

// keepWithholding has each node's host take between 20 and 60 % of its time. The share is drawn anew every few seconds.
func keepWithholding(c *rig.Cluster, names ...string) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for _, name := range names {
		c.Runtime.Go(func() {
			for ctx.Err() == nil {
				percent, end := time.Duration(20+c.Runtime.Random()%41), c.Runtime.Elapsed()+task.Jitter(c.Runtime, 8*time.Second)
				for c.Runtime.Elapsed() < end && task.Sleep(ctx, c.Runtime, task.Jitter(c.Runtime, 60*time.Millisecond*(100-percent)/percent)) {
					c.Processes[name].Pause()
					c.Sleep(task.Jitter(c.Runtime, 60*time.Millisecond))
					c.Processes[name].Resume()
				}
			}
		})
	}
	return stop
}

func TestLeadersStayOnMachinesThatAreEquallyJittery(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]rig.Shape{"three": threeShards, "five": oneCell} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, shape, func(c *rig.Cluster) {
				gather(c)
				metas := allOfEight[:shape.Metas]
				c.SetRoundTrips(3*time.Millisecond, 20*time.Millisecond)
				forEachNode(metas, func(name string) { c.Processes[name].SetStepCost(100 * time.Microsecond) })
				defer keepAppending(c, 10*time.Millisecond)()
				defer keepWithholding(c, metas...)()
				wantNoMoves(c, 90*time.Second)
			})
		})
	}
}

func TestDistanceBetweenZonesMovesNoLeader(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneCell, func(c *rig.Cluster) {
		gather(c)
		for i, one := range allOfEight[:5] {
			for j, other := range allOfEight[:i] {
				if i%3 != j%3 {
					c.DelayBetween(one, other, 15*time.Millisecond)
				}
			}
		}
		c.SetRoundTrips(6*time.Millisecond, 7*time.Millisecond)
		defer keepAppending(c, time.Millisecond)()
		wantNoMoves(c, 20*time.Second)
	})
}

func TestLeadersStayWhenAllDisksOrAllLinksSlowDownAtOnce(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		gather(c)
		defer keepAppending(c, 10*time.Millisecond)()
		c.Sleep(2*time.Second + task.Jitter(c.Runtime, time.Second))
		forEachNode(allMetas, func(name string) { slowDown(c, name, 40*time.Millisecond) })
		wantNoMoves(c, 5*time.Second)
		forEachNode(allMetas, func(name string) { slowDown(c, name, time.Millisecond) })
		wantNoMoves(c, 5*time.Second)
		c.SetRoundTrips(30*time.Millisecond, 40*time.Millisecond)
		wantNoMoves(c, 5*time.Second)
	})
}

func TestACellRemembersThatOneLeaderWasTooFewUntilItsLoadFalls(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 9}, func(c *rig.Cluster) {
		first := gather(c)
		costs := func(name string) { c.Processes[name].SetStepCost(400 * time.Microsecond) }
		forEachNode(allMetas, costs)
		stop := keepOffering(c, 2500*time.Microsecond)
		c.Until("spread leaders", 10*time.Second, func() bool { c.Sleep(time.Second); return len(shardLeaders(c)) == 3 })
		c.Sleep(3 * time.Second)
		c.Processes[first].Kill()
		c.Start(first)
		costs(first)
		c.Sleep(10 * time.Second)
		wantNoMoves(c, 35*time.Second)
		c.Check(len(shardLeaders(c)) == 3, "the leaders are %v", shardLeaders(c))
		stop()
		c.Until("one leader again", 40*time.Second, func() bool { c.Sleep(time.Second); return soleLeader(c) != "" })
	})
}

func TestALeaderWhoseDiskFreezesGoesThoughItsFollowersHaveFrozenBefore(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		gather(c)
		for range allMetas {
			leader := shardLeaders(c)[0]
			c.Disks[leader].Hung = true
			took := longestAppend(c, 5*time.Second)
			c.Check(took < 2500*time.Millisecond && leadsNothing(c, leader), "writes paused for %v as the disk of %s froze", took, leader)
			c.Disks[leader].Hung = false
			longestAppend(c, 5*time.Second)
		}
	})
}

func TestEachLeaderInTurnGoesWithinThreeSecondsOfItsSickness(t *testing.T) {
	t.Parallel()
	for name, infect := range map[string]func(c *rig.Cluster, name string) (cure func()){
		"a stutter": func(c *rig.Cluster, name string) func() {
			return keepStopping(c, 100*time.Millisecond, 500*time.Millisecond, name)
		},
		"a slow disk": func(c *rig.Cluster, name string) func() {
			slowDown(c, name, 31*time.Millisecond)
			return func() { slowDown(c, name, time.Millisecond) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, threeShards, func(c *rig.Cluster) {
				gather(c)
				defer keepAppending(c, 20*time.Millisecond)()
				for turn := range 4 {
					c.Sleep(5 * time.Second)
					leader := shardLeaders(c)[0]
					cure := infect(c, leader)
					c.Sleep(3 * time.Second)
					cure()
					c.Check(leadsNothing(c, leader), "%s, number %d to fall sick, still leads", leader, turn+1)
				}
			})
		})
	}
}

func TestALeaderThatOnlyItsClientsFindSlowHandsOver(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		defer keepAppending(c, 30*time.Millisecond)()
		c.Sleep(5 * time.Second)
		c.DelayBetween("gateway-1", "meta-2", 10*time.Millisecond)
		c.Until("meta-2 to lead nothing", 20*time.Second, func() bool { c.Sleep(time.Second); return leadsNothing(c, "meta-2") })
	})
}

func TestALeaderStaysWhileNobodyReachesTheStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		gather(c)
		defer keepAppending(c, 20*time.Millisecond)()
		cutBetween(c, allMetas, allStores...)
		wantNoMoves(c, 3*time.Second)
		c.Heal()
	})
}
