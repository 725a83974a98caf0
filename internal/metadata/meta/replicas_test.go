package meta_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// A shard moves away from one member while another is cut off. The one that left loses
// power the moment its replica is gone, and the third loses its disk. If both then
// vote, all the old members agree on the one that missed the latest write.
func TestANodeThatDiesAsItDropsAReplicaDoesNotReviveTheOldGroup(t *testing.T) {
	t.Parallel()
	const shard, name = 1, "default/log"
	// The one that leaves has no replica of the root group, which would remind it.
	const heir, wiped, sleeper, former = "meta-1", "meta-2", "meta-3", "meta-4"
	rig.Play(t, rig.Shape{Metas: 4, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append(name, []byte("a")))
		c.Isolate(sleeper)
		c.Must(c.Append(name, []byte("b")))
		slow := c.IdentityDisk(former)
		slow.ShortestSync, slow.LongestSync = 2*time.Second, 2*time.Second
		c.Must(c.Operator().Drain(context.Background(), former))
		for deadline := c.Runtime.Elapsed() + time.Minute; !c.Dropped(former, shard); c.Sleep(10 * time.Millisecond) {
			c.Check(c.Runtime.Elapsed() < deadline, "the replica was never dropped")
		}
		c.CutPower(former)
		c.CutPower(wiped)
		c.Wipe(wiped)

		// The old members are left alone, so that nobody tells them of the move in time.
		c.Heal()
		for _, other := range []string{heir, "gateway-1", "repacker-1", "store-1", "store-2", "store-3"} {
			for _, member := range []string{wiped, sleeper, former} {
				c.Cut(other, member)
			}
		}
		c.Cut(wiped, former)
		c.Start(former)
		c.Start(wiped)
		c.Sleep(10 * time.Second)
		c.Heal()
		c.Isolate(heir)
		info, err := c.Files.Stat(context.Background(), name)
		c.Check(err != nil, "the old members answered: %v", info)
		c.Heal()
		c.Check(string(c.Read(name)) == "ab", "a write was lost")
	})
}

// A former member is planned back into a shard, and catches up. While the leader sleeps,
// that plan is called off, the replica is dropped, and the plan is made again. If the node
// is then admitted for what the leader saw before, its empty replica has a vote.
func TestAReplicaThatWasDroppedSinceItCaughtUpIsNotAdmitted(t *testing.T) {
	t.Parallel()
	const shard = 3
	const wiped, sleeper, former, heir = "meta-4", "meta-5", "meta-6", "meta-7"
	root := []string{"meta-1", "meta-2", "meta-3"}
	rig.Play(t, rig.Shape{Metas: 7, Shards: 6, Replicas: 3}, func(c *rig.Cluster) {
		name := c.NameIn(shard)
		c.Must(c.Append(name, []byte("a")))
		c.Isolate(sleeper)
		c.Must(c.Append(name, []byte("b")))
		c.Sleep(10 * time.Second) // The planner leaves a group alone while one of its nodes is down.
		dropped := func() bool { return c.Dropped(former, shard) }
		move(c, shard, wiped, sleeper, heir)
		c.Until("the first drop", 20*time.Second, dropped)

		cutBetween(c, root, former)
		move(c, shard, wiped, heir, former)
		for deadline := c.Runtime.Elapsed() + 10*time.Second; dropped(); c.Sleep(time.Millisecond) {
			c.Check(c.Runtime.Elapsed() < deadline, "no snapshot came")
		}
		cutBetween(c, root, wiped, heir)
		c.Sleep(time.Second)
		c.Processes[wiped].Pause()
		c.Processes[heir].Pause()
		move(c, shard, wiped, sleeper, heir)
		c.Heal()
		c.Isolate(sleeper)
		cutBetween(c, []string{former}, wiped, heir)
		c.Until("the second drop", 20*time.Second, dropped)
		move(c, shard, wiped, heir, former)
		c.Processes[wiped].Resume()
		c.Processes[heir].Resume()
		c.Sleep(5 * time.Second)

		c.CutPower(wiped)
		c.Wipe(wiped)
		c.Heal()
		c.Isolate(heir)
		c.Start(wiped)
		c.Sleep(10 * time.Second)
		info, err := c.Files.Stat(context.Background(), name)
		c.Check(err != nil, "the old members answered: %v", info)
		c.Heal()
		c.Check(string(c.Read(name)) == "ab", "a write was lost")
	})
}

func move(c *rig.Cluster, group uint32, names ...string) {
	current, err := c.Meta.RefreshRoster(context.Background())
	c.Must(err)
	m := &roster.Move{Group: group, Generation: current.Groups[group].Generation}
	for _, name := range names {
		m.Replicas = append(m.Replicas, current.Node(name).Id)
	}
	moves := &roster.Moves{Moves: []*roster.Move{m}}
	current, err = c.Meta.ChangeRoster(context.Background(), &roster.Command{Kind: &roster.Command_Moves{Moves: moves}})
	c.Must(err)
	c.Check(slices.Equal(current.Groups[group].Replicas, m.Replicas), "the move to %v was refused", names)
}

func cutBetween(c *rig.Cluster, these []string, those ...string) {
	for _, one := range these {
		for _, other := range those {
			c.Cut(one, other)
			c.Cut(other, one)
		}
	}
}
