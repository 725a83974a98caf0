package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// putOverlapping has some writers put empty files, so that a shard's rounds overlap.
func putOverlapping(c *rig.Cluster, times int) (names []string) {
	const writers = 8
	task.Each(c.Runtime, writers, writers, func(writer int) {
		c.Sleep(time.Duration(writer) * 700 * time.Microsecond)
		for i := range times {
			name := fmt.Sprint("default/", writer, "-", i)
			c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil))
			names = append(names, name)
		}
	})
	return names
}

func TestAWitnessIsSentEachEntryOnce(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 3}, func(c *rig.Cluster) {
		putOverlapping(c, 5)
		whole, stamps := map[uint64]int{}, 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			updates, _ := request.(*timeline.Updates)
			for _, u := range updates.GetUpdates() {
				for _, entry := range u.Entries {
					if len(entry.Encrypted) > 0 {
						whole[entry.Stamp]++
					} else {
						stamps++
					}
				}
			}
		}
		putOverlapping(c, 50)
		copies := 0
		for _, count := range whole {
			copies += count
		}
		c.Check(stamps > len(whole)/2, "only %d stamps stood for some of %d entries, so the rounds have not overlapped", stamps, len(whole))
		c.Check(10*copies < 22*len(whole), "a quorum of two was sent %d copies of %d entries", copies, len(whole))
	})
}

// Calls to the witnesses are lost or overtaken, and one of those restarts.
func TestWitnessesHaveTheBytesOfAllThatTheyAcknowledge(t *testing.T) {
	t.Parallel()
	for variation := range uint64(6) {
		rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 1, Stores: 3, Variation: variation}, func(c *rig.Cluster) {
			c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
				if updates, _ := message.(*timeline.Updates); updates.GetUrgent() {
					switch c.Runtime.Random() % 8 {
					case 0:
						return rpc.ErrNotSent
					case 1:
						task.Sleep(ctx, c.Processes[from], time.Duration(c.Runtime.Random()%10)*time.Millisecond)
					}
				}
				return nil
			}
			writing := true
			task.All(c.Runtime, func() {
				putOverlapping(c, 30)
				writing = false
			}, func() {
				c.Sleep(50 * time.Millisecond)
				c.CutPower("store-1")
				c.Start("store-1")
			}, func() {
				for ; writing; c.Sleep(time.Millisecond) {
					for _, store := range storeNames(3) {
						checkTailIsWhole(c, store)
					}
				}
			})
		})
	}
}

// checkTailIsWhole asks for a seal of no term, which changes nothing but has a store show its entries.
func checkTailIsWhole(c *rig.Cluster, store string) {
	seen, _ := c.Inspector.Stores.Witness(context.Background(), store, &timeline.Updates{Seals: []*timeline.Seal{{Group: 1}}})
	for _, entry := range seen.TailOf(1).GetEntries() {
		c.Check(len(entry.Encrypted) > 0, "%s has an entry without its bytes", store)
	}
}
