package meta_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// callsForPuts returns how many calls to witnesses some puts take, one after the other, and how long the last ten took on average.
func callsForPuts(c *rig.Cluster, puts int) (calls int, took time.Duration) {
	c.Overhear = func(_ string, request, _ rpc.Message) {
		if updates, _ := request.(*timeline.Updates); updates.GetUrgent() && updates.Updates[0].Latest.Group == 1 {
			calls++
		}
	}
	for i := range puts {
		began := c.Runtime.Elapsed()
		if c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, nil)); i >= puts-10 {
			took += (c.Runtime.Elapsed() - began) / 10
		}
	}
	return calls, took
}

// Most of a quorum's calls are quick, as within a zone, but it needs some of the others.
func TestFarWitnessesAreNotTakenForLateOnes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Shards: 1, Stores: 9}, func(c *rig.Cluster) {
		for _, store := range storeNames(9)[3:] {
			c.DelayBetween("meta-1", store, 10*time.Millisecond)
		}
		callsForPuts(c, 100)
		calls, _ := callsForPuts(c, 100)
		c.Check(calls < 560, "100 puts took %d calls to a panel whose quorum is five", calls)
	})
}

func TestAWitnessThatStaysSlowAfterAllWereIsReplaced(t *testing.T) {
	t.Parallel()
	for _, slow := range storeNames(3) {
		rig.Play(t, rig.Shape{Shards: 1, Stores: 3}, func(c *rig.Cluster) {
			delayAll := func(extra time.Duration) {
				for _, store := range storeNames(3) {
					c.DelayBetween("meta-1", store, extra)
				}
			}
			_, quick := callsForPuts(c, 20)
			delayAll(15 * time.Millisecond)
			callsForPuts(c, 100)
			delayAll(0)
			c.DelayBetween("meta-1", slow, 15*time.Millisecond)
			_, took := callsForPuts(c, 100)
			c.Check(took < quick+5*time.Millisecond, "while only %s is still slow, a put takes %v and not %v", slow, took, quick)
		})
	}
}
