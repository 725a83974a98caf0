package meta_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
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
			leader, ignorant, forgetful := leaderAndFollowers(c)
			cutMetasFromStores(c)
			c.Isolate(ignorant)
			folder, identity := c.Copy(forgetful), c.IdentityDisk(forgetful).Clone()
			answer := putAt(c, leader, "default/new")
			c.Sleep(100 * time.Millisecond)

			c.Processes[leader].Pause()
			c.CutPower(forgetful)
			c.Restore(forgetful, folder)
			c.RestoreIdentity(forgetful, identity)
			c.Start(forgetful)
			cutOnlyFromStores(c, leader)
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

// Here the follower goes back with its memory, so the next leader fills the change's place within the same timeline. Only the log shows
// that, and the old leader loses its log to a snapshot. Only then can it tell the stores of anything.
func TestAChangeThatItsOwnTimelineHasDroppedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
		leader, ignorant, forgetful, answer := dropAChangeWithinItsTimeline(c)
		for _, name := range []string{ignorant, forgetful} {
			c.FlushState(name)
			c.CutPower(name)
			c.Start(name)
			c.Until("a restart", time.Minute, takesWrites(c))
		}
		c.Carry = func(_ context.Context, from string, message rpc.Message) error {
			if _, tells := message.(*timeline.Updates); tells && from == leader {
				return rpc.ErrNotSent
			}
			return nil
		}
		c.Processes[leader].Resume()
		c.Heal()
		c.Sleep(2 * time.Second)
		c.Carry = nil
		c.Sleep(15 * time.Second)

		_, found := c.Files.Stat(context.Background(), "default/new")
		c.Check(errors.Is(found, files.ErrNotFound), "the change was not dropped: %v", found)
		c.Check(answer.Status == meta.Status_STATUS_UNKNOWN && len(answer.Results) == 0, "a change that was dropped got the answer %v", answer)
	})
}

// A follower that has gone back with its memory confirms a read for a deposed leader. That catches up while it waits for the stores,
// so it has all that they know of. The view that it took before does not.
func TestALeaderThatCatchesUpDuringAReadDeniesNoWrite(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/old", 0, nil))
		c.Sleep(3 * time.Second)
		leader, knowing, forgetful := leaderAndFollowers(c)
		c.Processes[leader].Pause()
		c.Isolate(leader)
		revert := c.SnapshotMachine(forgetful)
		c.Until("a new leader", time.Minute, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/new", 0, nil) == nil })
		c.Sleep(time.Second)

		cutOnlyFromStores(c, leader)
		c.Isolate(knowing)
		revert()
		c.Processes[leader].Resume()
		query := &catalog.Query{Kind: &catalog.Query_FileQuery{FileQuery: &catalog.FileQuery{Target: &catalog.Target{Name: "default/new"}}}}
		answer := sendTo(c, leader, "meta.ask", &meta.AskRequest{Shard: 1, Queries: []*catalog.Query{query}})
		c.Sleep(50 * time.Millisecond)
		cutOnlyFromStores(c, leader)
		c.Sleep(500 * time.Millisecond)
		c.Heal()
		c.Sleep(15 * time.Second)

		right, err := c.Meta.Ask(context.Background(), 1, query)
		c.Check(err == nil && right.Outcome() == catalog.Outcome_OUTCOME_DONE, "the shard answers %v, %v", right, err)
		for _, got := range answer.Answers {
			c.Check(got.Outcome() == catalog.Outcome_OUTCOME_DONE, "a read after the write got %v", got)
		}
	})
}

func leaderAndFollowers(c *rig.Cluster) (leader, first, second string) {
	leader = c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[1].Replicas[0]).Name
	others := slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == leader })
	return leader, others[0], others[1]
}

// cutOnlyFromStores heals all other cuts.
func cutOnlyFromStores(c *rig.Cluster, name string) {
	c.Heal()
	for _, store := range allStores {
		c.Cut(name, store)
	}
}

func putAt(c *rig.Cluster, node, name string) *meta.Response {
	put := &catalog.Change{Verb: catalog.Verb_VERB_PUT, Target: &catalog.Target{Name: name}, Key: make([]byte, catalog.KeyBytes)}
	batch := &catalog.Batch{Commands: []*catalog.Command{{Kind: &catalog.Command_Change{Change: put}}}}
	return sendTo(c, node, "meta.propose", &meta.ProposeRequest{Group: 1, Command: rpc.Marshal(batch)})
}

// sendTo makes one call, whose answer is filled in later. A client would send it again, to the next leader.
func sendTo(c *rig.Cluster, node, route string, request rpc.Message) *meta.Response {
	answer, target, called := &meta.Response{}, c.Meta.Roster().Node(node).Target(), c.Processes[node]
	c.Runtime.Go(func() {
		err := c.As(c.Identity("gateway-1")).Call(context.Background(), target, rpc.Route{Name: route}, request, answer)
		c.Check(err == nil || c.Processes[node] != called, "%s has broken a call without a restart: %v", node, err)
	})
	return answer
}

// The root group's leader commits an edit that no store hears of, and the group goes on without it in the same timeline.
// A gateway that then finds no leader asks the old one for its roster, and the stores have come further than that edit's index.
func TestAnEditThatTheRootGroupHasDroppedIsNotLent(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
		leader, others := dropRosterEdits(c, 1, 3)
		c.Heal()
		for _, name := range others {
			c.Cut(leader, name)
			c.Cut(name, leader)
		}
		c.Processes[leader].Resume()
		for range 10 {
			checkLoan(c, leader)
			c.Sleep(time.Second)
		}
		c.Check(!c.Meta.Roster().HasBucket("dropped"), "the edit was not dropped")
		c.Check(!c.Assembled(leader).Meta.CachedRoster().HasBucket("dropped"), "the old leader keeps the dropped edit for its next start")
		c.Heal()
		c.Sleep(2 * time.Second)
		c.Until("the root group to go on", time.Minute, creates(c, "last"))
		c.Sleep(15 * time.Second)
		for _, name := range allMetas {
			c.Check(!c.Assembled(name).Meta.Roster().HasBucket("dropped") && c.Assembled(name).Meta.Roster().HasBucket("last"), "%s has the wrong roster", name)
		}
	})
}

// The old leader keeps its log, and with it a committed entry that the others lack. It tells the follower that this has gone back.
// Neither then counts for the next leader, which can commit nothing until the old one has started again.
func TestAShardGoesOnBesideAReplicaThatHasAppliedADroppedChange(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
		leader, _, _, answer := dropAChangeWithinItsTimeline(c)
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/later", 0, nil))
		c.Processes[leader].Resume()
		c.Heal()
		c.Sleep(2 * time.Second)
		c.Until("the shard to go on", 10*time.Second, takesWrites(c))

		_, found := c.Files.Stat(context.Background(), "default/later")
		c.Must(found)
		_, found = c.Files.Stat(context.Background(), "default/new")
		c.Check(errors.Is(found, files.ErrNotFound), "the change was not dropped: %v", found)
		c.Check(answer.Status == meta.Status_STATUS_UNKNOWN, "a change that was dropped got the answer %v", answer)
	})
}

func takesWrites(c *rig.Cluster) func() bool {
	return func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/old", 0, nil) == nil }
}

// dropAChangeWithinItsTimeline leaves the old leader paused, and cut off from the stores. Its answer is to the put of default/new.
func dropAChangeWithinItsTimeline(c *rig.Cluster) (leader, ignorant, forgetful string, answer *meta.Response) {
	writes := takesWrites(c)
	c.Check(writes(), "no write")
	c.Sleep(3 * time.Second)
	leader, ignorant, forgetful = leaderAndFollowers(c)
	c.Cut(ignorant, forgetful)
	c.Cut(forgetful, ignorant)
	revert := c.SnapshotMachine(forgetful)
	c.Sleep(time.Second)
	cutMetasFromStores(c)
	c.Isolate(ignorant)
	answer = putAt(c, leader, "default/new")
	c.Sleep(100 * time.Millisecond)

	c.Processes[leader].Pause()
	revert()
	cutOnlyFromStores(c, leader)
	for range 6 {
		c.Until("a new leader", time.Minute, writes)
	}
	return leader, ignorant, forgetful, answer
}

// The old leader starts again from the others. Its node still has the dropped roster, unless the new one has a higher version.
func TestAReplicaThatStartsAgainLendsNoDroppedEdit(t *testing.T) {
	t.Parallel()
	for _, edits := range [][2]int{{1, 1}, {2, 1}, {9, 1}} {
		t.Run(fmt.Sprint(edits), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
				leader, others := dropRosterEdits(c, edits[0], edits[1])
				c.Heal()
				c.Cut(leader, others[1]) // Or it would tell that one that it has gone back, and the group could commit nothing.
				c.Cut(others[1], leader)
				c.Processes[leader].Resume()
				for began := c.Runtime.Elapsed(); c.Runtime.Elapsed()-began < 20*time.Second; c.Sleep(5 * time.Millisecond) {
					checkLoan(c, leader)
				}
				node := c.Assembled(leader).Meta
				for _, r := range []*roster.Roster{node.Roster(), node.CachedRoster()} {
					c.Check(!r.HasBucket("dropped") && r.HasBucket("new-0"), "the old leader has the buckets %v", r.Buckets)
				}
			})
		})
	}
}

// As in a shard, neither the old leader nor the follower that went back counts for the next leader. But the root group elects without seals.
func TestTheRootGroupGoesOnBesideAReplicaThatHasAppliedADroppedEdit(t *testing.T) {
	t.Parallel()
	for i := range 18 { // In some, a member of the panel has not yet been told of the next leader's entries.
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4, Variation: uint64(i / 3)}, func(c *rig.Cluster) {
			leader, _ := dropRosterEdits(c, []int{2, 5, 9}[i%3], 1)
			c.Heal()
			c.Processes[leader].Resume()
			c.Sleep(2 * time.Second)
			c.Until("the root group to go on", 20*time.Second, creates(c, "last"))
			c.Until("health", time.Minute, c.Healthy)
			for _, name := range allMetas {
				r := c.Assembled(name).Meta.Roster()
				c.Check(!r.HasBucket("dropped") && r.HasBucket("witnessed") && r.HasBucket("new-0"), "%s has the buckets %v", name, r.Buckets)
			}
		})
	}
}

// Once the forked replica has discarded its log, the others lose power, or one of them its folder.
func TestAForkedReplicaDiscardsNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 4*time.Second; after += 500 * time.Millisecond {
		for wiped := range 3 {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 4}, func(c *rig.Cluster) {
				leader, ignorant, forgetful, _ := dropAChangeWithinItsTimeline(c)
				c.Must(c.Write(catalog.Verb_VERB_PUT, "default/later", 0, nil))
				c.Processes[leader].Resume()
				c.Heal()
				c.Sleep(after)
				for i, name := range []string{ignorant, forgetful, leader} {
					if c.CutPower(name); i == wiped {
						c.Wipe(name)
					}
					c.Start(name)
				}
				c.Until("the shard to go on", time.Minute, takesWrites(c))
				_, err := c.Files.Stat(context.Background(), "default/later")
				c.Must(err)
			})
		}
	}
}

func checkLoan(c *rig.Cluster, lender string) {
	lent, target := &meta.Response{}, c.Meta.Roster().Node(lender).Target()
	err := c.As(c.Identity("gateway-1")).Call(context.Background(), target, rpc.Route{Name: "meta.known_roster"}, &meta.RosterRequest{}, lent)
	c.Check(err != nil || !lent.Roster.HasBucket("dropped"), "a gateway was lent a bucket that the root group has dropped")
}

func creates(c *rig.Cluster, bucket string) func() bool {
	return func() bool {
		_, err := c.Meta.ChangeRoster(context.Background(), putRules(bucket))
		return err == nil
	}
}

// dropRosterEdits has the root group drop some edits, and make some later ones. It leaves the old leader paused and isolated.
func dropRosterEdits(c *rig.Cluster, dropped, later int) (leader string, others []string) {
	c.Check(creates(c, "old")(), "no edit")
	c.Sleep(3 * time.Second)
	leader = c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[roster.RootGroup].Replicas[0]).Name
	others = slices.DeleteFunc(slices.Clone(allMetas), func(name string) bool { return name == leader })
	ignorant, forgetful := others[0], others[1]
	c.Cut(ignorant, forgetful)
	c.Cut(forgetful, ignorant)
	revert := c.SnapshotMachine(forgetful)
	c.Sleep(3 * time.Second)
	c.Check(creates(c, "witnessed")(), "no edit")                            // Or the next edit would first tell the stores of the restart.
	c.Carry = func(_ context.Context, _ string, message rpc.Message) error { // An edit is made only if the stores can be asked.
		if _, tells := message.(*timeline.Updates); tells {
			return rpc.ErrNotSent
		}
		return nil
	}
	c.Isolate(ignorant)
	for i := range dropped {
		sendTo(c, leader, "meta.propose", &meta.ProposeRequest{Group: roster.RootGroup, Command: rpc.Marshal(putRules("dropped" + strings.Repeat("x", i)))})
	}
	c.Until("the edit", 3*time.Second, func() bool { return c.Assembled(leader).Meta.Roster().HasBucket("dropped") })

	c.Processes[leader].Pause()
	revert()
	c.Carry = nil
	c.Heal()
	c.Isolate(leader)
	for i := range later {
		c.Until("a new leader", time.Minute, creates(c, fmt.Sprint("new-", i)))
	}
	return leader, others
}
