package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/rig"
)

var (
	eightMetas = rig.Shape{Metas: 8, Shards: 32, Replicas: 3}
	threeMetas = rig.Shape{Metas: 3, Shards: 9, Replicas: 3}
	oneMeta    = []string{"meta-3"}
	allOfEight = []string{"meta-1", "meta-2", "meta-3", "meta-4", "meta-5", "meta-6", "meta-7", "meta-8"}
)

// A stutter stops a node for 10 ms on average. It runs for one of these in between.
const halfStopped, quarterStopped = 10 * time.Millisecond, 30 * time.Millisecond

// trial is a time of appends to every shard, during which some meta nodes stutter.
type trial struct {
	shape        rig.Shape
	lasts        time.Duration
	slow         []string
	betweenStops time.Duration
	// betweenAppends is the pause of each shard's one writer.
	betweenAppends time.Duration
	// meanwhile runs beside all that.
	meanwhile   func(*rig.Cluster)
	coolingDown []string
}

// A leader that stutters is slow only where the others are faster.
func TestALeaderIsJudgedAgainstTheOthers(t *testing.T) {
	t.Parallel()
	playTrials(t, map[string]trial{
		"one is slow":  {shape: eightMetas, lasts: 7 * time.Second, slow: oneMeta, betweenStops: halfStopped, coolingDown: oneMeta},
		"all are slow": {shape: eightMetas, lasts: 7 * time.Second, slow: allOfEight, betweenStops: halfStopped},
	})
}

// These are about 865, 565 and 160 appends a second.
func TestALeaderIsJudgedUnderALightLoad(t *testing.T) {
	t.Parallel()
	light := func(shape rig.Shape, betweenAppends, lasts time.Duration) trial {
		return trial{shape: shape, lasts: lasts, slow: oneMeta, betweenStops: quarterStopped, betweenAppends: betweenAppends, coolingDown: oneMeta}
	}
	playTrials(t, map[string]trial{
		"one of eight":            light(eightMetas, 30*time.Millisecond, 7*time.Second),
		"one of eight, with less": light(eightMetas, 50*time.Millisecond, 7*time.Second),
		"one of three":            light(threeMetas, 50*time.Millisecond, 30*time.Second),
	})
}

func TestLeadersStayWhereNoneIsWorse(t *testing.T) {
	t.Parallel()
	const lasts, light = 30 * time.Second, 50 * time.Millisecond
	slowDown := func(cluster *rig.Cluster) {
		for _, delay := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
			cluster.Sleep(5 * time.Second)
			cluster.CommitDelay = delay
		}
	}
	freezeOne := func(cluster *rig.Cluster) {
		for _, stop := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
			cluster.Sleep(5 * time.Second)
			cluster.Processes["meta-3"].Pause()
			cluster.Sleep(stop)
			cluster.Processes["meta-3"].Resume()
		}
	}
	playTrials(t, map[string]trial{
		"three are healthy":     {shape: threeMetas, lasts: lasts, betweenAppends: light},
		"three stutter":         {shape: threeMetas, lasts: lasts, betweenAppends: light, slow: allOfEight[:3], betweenStops: quarterStopped},
		"eight stutter":         {shape: eightMetas, lasts: lasts / 2, betweenAppends: light, slow: allOfEight, betweenStops: quarterStopped},
		"three slow down alike": {shape: threeMetas, lasts: lasts, betweenAppends: light, meanwhile: slowDown},
		"one freezes twice":     {shape: threeMetas, lasts: lasts, betweenAppends: light, meanwhile: freezeOne},
	})
}

// A rest outlasts every trial, so whoever does not rest at the end never did.
func playTrials(t *testing.T, trials map[string]trial) {
	for name, c := range trials {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, c.shape, func(cluster *rig.Cluster) {
				c.run(cluster)
				coolingDown := coolingDownIn(cluster)
				cluster.Check(slices.Equal(coolingDown, c.coolingDown), "cooling down: %v", coolingDown)
				cluster.Until("the slow nodes to lead nothing", 5*time.Second, func() bool {
					list, err := cluster.Operator().List(context.Background())
					return err == nil && !slices.ContainsFunc(list.Nodes, func(n members.Member) bool { return n.Leads > 0 && slices.Contains(coolingDown, n.Name) })
				})
			})
		})
	}
}

func (c trial) run(cluster *rig.Cluster) {
	end := cluster.Runtime.Elapsed() + c.lasts
	jobs := []func(){func() {
		task.Each(cluster.Runtime, len(c.slow), len(c.slow), func(i int) {
			for process := cluster.Processes[c.slow[i]]; cluster.Runtime.Elapsed() < end; cluster.Sleep(c.betweenStops) {
				process.Pause()
				cluster.Sleep(task.Jitter(cluster.Runtime, 20*time.Millisecond))
				process.Resume()
			}
		})
	}, func() {
		task.Each(cluster.Runtime, c.shape.Shards, c.shape.Shards, func(i int) {
			for file := cluster.NameIn(uint32(i + 1)); cluster.Runtime.Elapsed() < end; {
				if cluster.Must(cluster.Append(file, []byte{1})); c.betweenAppends > 0 {
					cluster.Sleep(c.betweenAppends)
				}
			}
		})
	}}
	if c.meanwhile != nil {
		jobs = append(jobs, func() { c.meanwhile(cluster) })
	}
	task.All(cluster.Runtime, jobs...)
}

func coolingDownIn(cluster *rig.Cluster) (names []string) {
	for _, n := range cluster.Meta.Roster().Nodes {
		if n.Slow {
			names = append(names, n.Name)
		}
	}
	return names
}
