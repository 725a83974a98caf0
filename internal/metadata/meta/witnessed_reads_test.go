package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// All stores are up and answer. They only take a moment to hear of a change, and the leader may be lost in that time.
func TestWhatWasReadDoesNotVanishWhenWholeMachinesGoBack(t *testing.T) {
	t.Parallel()
	for _, leaderFails := range []bool{false, true} {
		t.Run(fmt.Sprint("leaderFails=", leaderFails), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1}, func(c *rig.Cluster) {
				putAndStatEmpty(c, "default/old")
				backup, leader := quietBackup(c), ""
				c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
					updates, ok := message.(*timeline.Updates)
					if !ok {
						return nil
					}
					if leader == "" && updates.Urgent && slices.ContainsFunc(updates.Updates, func(u *timeline.Update) bool { return u.Latest.Group == 1 }) {
						leader = from
					}
					task.Sleep(ctx, c.Assembled(from).Runtime, 300*time.Millisecond)
					return nil
				}
				c.Runtime.Go(func() { _ = c.Write(catalog.Verb_VERB_PUT, "default/seen", 0, nil) })
				c.Sleep(100 * time.Millisecond)
				c.Check(leader != "", "the change has not been committed")
				if leaderFails {
					c.CutPower(leader)
				}
				read := c.Stat("default/seen")
				for _, name := range allMetas {
					c.CutPower(name)
				}
				c.Carry = nil
				restartMachines(c, allMetas, backup)
				if !wantKeptOrStopped(c, "default/seen") { // The gateway still repeats the put, which would make a file anew.
					kept := c.Stat("default/seen")
					c.Check(kept.File == read.File && kept.ModifiedAt == read.ModifiedAt, "%v was read, and now there is %v", read, kept)
				}
			})
		})
	}
}

// A heartbeat comes between the commit and the stores' hearing of it.
func TestABucketThatWasFoundDoesNotVanishWhenWholeMachinesGoBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx, beaten := context.Background(), false
		quietBackup(c)
		c.Must(c.Buckets.Create(ctx, buckets.Call{Bucket: "old"})) // The next call then takes just one commit.
		c.Overhear = func(from string, request, _ rpc.Message) {
			_, heartbeat := request.(*meta.RosterRequest)
			beaten = beaten || heartbeat && from == "gateway-1"
		}
		for !beaten {
			c.Sleep(time.Millisecond)
		}
		c.Sleep(600 * time.Millisecond) // The next heartbeat is to come before the stores have heard.
		backup := backUpMachines(c, allMetas)
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, ok := message.(*timeline.Updates); ok {
				task.Sleep(ctx, c.Assembled(from).Runtime, 900*time.Millisecond)
			}
			return nil
		}
		c.Runtime.Go(func() { _ = c.Buckets.Create(ctx, buckets.Call{Bucket: "seen"}) })
		for !c.Meta.Roster().HasBucket("seen") {
			c.Sleep(time.Millisecond)
		}
		c.Must(c.Buckets.FindCached(ctx, "seen"))
		for _, name := range allMetas {
			c.CutPower(name)
		}
		c.Carry = nil
		restartMachines(c, allMetas, backup)
		c.Until("the status to say so", 20*time.Second, says(c, "an old copy"))
	})
}
