package meta_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// A leader commits a change that no store hears of, and stands still. The follower that has it goes back with its identity, so the shard goes on
// without the change. The leader wakes, gets the new log, and only then reaches the stores, which have come further than that change's index.
func TestAChangeThatANewTimelineHasDroppedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/old", 0, nil))
			c.Sleep(3 * time.Second)
			leader := c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[1].Replicas[0]).Name
			others := slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == leader })
			ignorant, forgetful := others[0], others[1]
			cutMetasFromStores(c)
			c.Isolate(ignorant)
			folder, identity := c.Copy(forgetful), c.IdentityDisk(forgetful).Clone()
			answer, target := &meta.Response{}, c.Meta.Roster().Node(leader).Target()
			c.Runtime.Go(func() { // A client would send it again, to the next leader.
				put := &catalog.Change{Verb: catalog.Verb_VERB_PUT, Target: &catalog.Target{Name: "default/new"}, Key: make([]byte, catalog.KeyBytes)}
				batch := &catalog.Batch{Commands: []*catalog.Command{{Kind: &catalog.Command_Change{Change: put}}}}
				request := &meta.ProposeRequest{Group: 1, Command: rpc.Marshal(batch)}
				c.Must(c.As(c.Identity("gateway-1")).Call(context.Background(), target, rpc.Route{Name: "meta.propose"}, request, answer))
			})
			c.Sleep(100 * time.Millisecond)

			c.Processes[leader].Pause()
			c.CutPower(forgetful)
			c.Restore(forgetful, folder)
			c.RestoreIdentity(forgetful, identity)
			c.Start(forgetful)
			c.Heal()
			for _, store := range allStores {
				c.Cut(leader, store)
			}
			c.Until("a new timeline", time.Minute, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/old", 0, nil) == nil })
			c.Processes[leader].Resume()
			c.Sleep(late)
			c.Heal()
			c.Sleep(15 * time.Second)

			_, found := c.Files.Stat(context.Background(), "default/new")
			c.Check(errors.Is(found, files.ErrNotFound), "the change was not dropped: %v", found)
			c.Check(answer.Status == meta.Status_STATUS_UNKNOWN && len(answer.Results) == 0, "a change that was dropped got the answer %v", answer)
		})
	}
}
