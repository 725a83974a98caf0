package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// sweeps are commands that any shard takes.
func sweeps(shards int) (all []meta.ShardCommands) {
	for shard := range uint32(shards) {
		sweep := &catalog.Command{Kind: &catalog.Command_Sweep{Sweep: &catalog.Sweep{}}}
		all = append(all, meta.ShardCommands{Shard: shard + 1, Commands: []*catalog.Command{sweep}})
	}
	return all
}

// timeReplies submits commands in one round, and returns their replies and how long each took.
func timeReplies(c *rig.Cluster, all []meta.ShardCommands) ([]meta.Reply[*catalog.Result], []time.Duration) {
	replies, took, began := make([]meta.Reply[*catalog.Result], len(all)), make([]time.Duration, len(all)), c.Runtime.Elapsed()
	c.Meta.SubmitAll(context.Background(), all, func(i int, reply meta.Reply[*catalog.Result]) {
		replies[i], took[i] = reply, c.Runtime.Elapsed()-began
	})
	c.Until("all replies", time.Minute, func() bool { return !slices.Contains(took, 0) })
	return replies, took
}

func TestASlowShardHoldsUpNeitherItsRoundNorItsOwnAnswer(t *testing.T) {
	t.Parallel()
	const files = 500
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		c.WriteCost = 5 * time.Millisecond
		all := sweeps(4)
		all[0].Commands = puts(c, "default/long", files)
		replies, took := timeReplies(c, all)
		c.Check(took[0] > 3*time.Second && slices.Max(took[1:]) < 100*time.Millisecond, "the shards took %v", took)
		for _, reply := range replies {
			c.Check(reply.Err == nil && !reply.Uncertain, "uncertain: %v, error: %v", reply.Uncertain, reply.Err)
		}
		c.Check(len(replies[0].Each) == files, "%d results", len(replies[0].Each))
	})
}

func TestARoundToAFrozenLeaderIsFinishedElsewhereAndCalledUncertain(t *testing.T) {
	t.Parallel()
	const shards = 9
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: shards}, func(c *rig.Cluster) {
		c.Sleep(5 * time.Second) // Each shard gets the leader that the roster names.
		timeReplies(c, sweeps(shards))
		frozen := c.Meta.Roster().Node("meta-1")
		c.Processes[frozen.Name].Pause()
		replies, took := timeReplies(c, sweeps(shards))
		for i, reply := range replies {
			wasLed := c.Meta.Roster().Groups[i+1].Replicas[0] == frozen.Id
			c.Check(reply.Err == nil && reply.Uncertain == wasLed && (wasLed || took[i] < 100*time.Millisecond),
				"shard %d took %v; uncertain: %v, error: %v", i+1, took[i], reply.Uncertain, reply.Err)
		}
	})
}

// Pacing would keep a writer that waits for each answer to one append every few milliseconds.
func TestBatchesArePacedUnderLoadButNotForALoneWriter(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for _, disk := range c.Disks {
			disk.ShortestSync, disk.LongestSync = time.Microsecond, 2*time.Microsecond
		}
		c.HastenIdentities()
		const each = 200
		var waited time.Duration
		write := func(writer int) {
			began := c.Runtime.Elapsed()
			c.Must(c.Append(fmt.Sprint("default/", writer), []byte{1}))
			waited += c.Runtime.Elapsed() - began
		}
		for range each {
			write(0)
		}
		alone, copies := waited/each, 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, ok := request.(*store.AppendRequest); ok {
				copies++
			}
		}
		// These come at random, whatever became of the last.
		const writers, gap = 50, 50 * time.Microsecond
		began := c.Runtime.Elapsed()
		waited = 0
		task.Each(c.Runtime, writers*each, 1000, func(i int) {
			c.Sleep(began + time.Duration(i)*gap + task.Jitter(c.Runtime, each*gap) - c.Runtime.Elapsed())
			write(i % writers)
		})
		crowded := waited / (writers * each)
		// Many writers are slow even without a pace, as they wait for each other's calls to the witnesses.
		apart := (c.Runtime.Elapsed() - began) * placement.Copies / time.Duration(copies)
		c.Check(apart > 2*time.Millisecond, "the batches of many writers were %v apart", apart)
		told := timeToTellStores(c)
		alone, crowded = alone-told, crowded-told
		c.Check(alone < 1500*time.Microsecond && crowded > 2*time.Millisecond, "an append took %v alone, and %v among many", alone, crowded)
	})
}

// timeToTellStores is the mean time until two of three stores have answered a call, which each commit waits for.
func timeToTellStores(c *rig.Cluster) (mean time.Duration) {
	const rounds = 200
	for range rounds {
		began, took := c.Runtime.Elapsed(), make([]time.Duration, len(allStores))
		task.Each(c.Runtime, len(took), len(took), func(i int) {
			_, err := c.Inspector.Stores.Seen(context.Background(), allStores[i])
			c.Must(err)
			took[i] = c.Runtime.Elapsed() - began
		})
		slices.Sort(took)
		mean += took[1] / rounds
	}
	return mean
}
