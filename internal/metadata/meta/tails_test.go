package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// onTail runs once, when a meta node is about to send a shard's entries.
func onTail(c *rig.Cluster, do func(leader string)) {
	c.Carry = func(_ context.Context, from string, message rpc.Message) error {
		if updates, ok := message.(*timeline.Updates); ok && c.Carry != nil && len(updates.Updates) > 0 && len(updates.Updates[0].Entries) > 0 {
			c.Carry = nil
			do(from)
		}
		return nil
	}
}

func TestTheStoresSaveAChangeWhileTheLogsDo(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const fsync = 40 * time.Millisecond
		putAndStatEmpty(c, "default/file")
		for _, name := range slices.Concat(allMetas, allStores) {
			c.Disks[name].ShortestSync, c.Disks[name].LongestSync = fsync, fsync
		}
		var times []time.Duration
		for range 11 {
			began := c.Runtime.Elapsed()
			c.Must(c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil))
			times = append(times, c.Runtime.Elapsed()-began)
			c.Sleep(3 * fsync)
		}
		slices.Sort(times)
		c.Check(times[5] < 2*fsync, "changes took %v", times)
	})
}

// The logs lose the entry, as they do if its leader dies before the followers have it.
func TestANewLeaderFinishesAWriteThatOnlyTheStoresHave(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/old")
		backup := quietBackup(c)
		c.Must(c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil))
		restartMachines(c, allMetas, backup)
		c.Check(!wantKeptOrStopped(c, "default/saved"), "the groups have stopped")
		c.Until("health", time.Minute, c.Healthy)
	})
}

// One machine that resumes from a snapshot leaves such a tail, and so may a thief.
func TestAWrongTailOnOneStoreStopsNoLeaderAndEntersNoLog(t *testing.T) {
	t.Parallel()
	for _, failover := range []bool{false, true} {
		for _, store := range allStores {
			t.Run(fmt.Sprint(store, " failover=", failover), func(t *testing.T) {
				rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
					ctx, leader := context.Background(), ""
					onTail(c, func(from string) { leader = from })
					putAndStatEmpty(c, "default/old")
					c.Sleep(witnessWindow)
					seen, err := c.Inspector.Stores.Seen(ctx, store)
					c.Must(err)
					wrong := &timeline.Update{Latest: seen.Of(1)}
					for i := range uint64(5) {
						wrong.Entries = append(wrong.Entries, &timeline.TailEntry{Stamp: i + 1, Encrypted: make([]byte, 64)})
					}
					seen, err = c.Inspector.Stores.Witness(ctx, store, &timeline.Updates{Updates: []*timeline.Update{wrong}, Urgent: true})
					if c.Check(err == nil && seen.TailOf(1) != nil, "the store has %v: %v", seen, err); failover {
						c.CutPower(leader)
					}
					for range 6 {
						took := putAndStatEmpty(c, "default/later")
						c.Check(took < time.Second, "a change and a read took %v", took)
					}
					c.Sleep(witnessWindow)
					c.CutPower(allStores[(slices.Index(allStores, store)+1)%len(allStores)])
					took := putAndStatEmpty(c, "default/later")
					c.Check(took < time.Second, "once the store was needed, they took %v", took)
				})
			})
		}
	}
}

func TestAReadWaitsForTheWritesToItsOwnFileAlone(t *testing.T) {
	t.Parallel()
	for _, slow := range [][]string{allMetas, allStores} {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
			const fsync = 200 * time.Millisecond
			for _, name := range []string{"default/written", "default/other", "default/linked"} {
				c.Must(c.Append(name, []byte("old")))
			}
			c.Must(giveName(c, catalog.Verb_VERB_LINK, "default/linked", "default/link"))
			c.Sleep(witnessWindow)
			for _, name := range slow {
				c.Disks[name].ShortestSync, c.Disks[name].LongestSync = fsync, fsync
			}
			for _, names := range [][2]string{{"default/written", "default/written"}, {"default/link", "default/linked"}} {
				written, read := names[0], names[1]
				onTail(c, func(string) {})
				c.Runtime.Go(func() { c.Must(c.Append(written, []byte("new"))) })
				for c.Carry != nil {
					c.Sleep(time.Millisecond)
				}
				c.Sleep(fsync / 8)
				began := c.Runtime.Elapsed()
				c.Stat("default/other")
				c.Check(c.Runtime.Elapsed()-began < fsync/8, "another file took %v", c.Runtime.Elapsed()-began)
				size := c.Stat(read).Size
				c.Check(size == 6 && c.Runtime.Elapsed()-began > fsync/2, "%s had %d bytes after %v", read, size, c.Runtime.Elapsed()-began)
				c.Sleep(witnessWindow)
			}
		})
	}
}
