package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// leaveOneWholeReplica lets meta-1 lag and a leader go back, while store-1 is down. It returns the files that only the third has.
func leaveOneWholeReplica(c *rig.Cluster) (saved []string) {
	old := backUp(c, allMetas)
	c.CutPower("meta-1")
	appendToEveryShard(c, 20*time.Second)
	for range 3 {
		saved = putInEachShard(c)
	}
	whole, forgetful := "meta-2", "meta-3"
	if leadsAShard(c, whole) {
		whole, forgetful = forgetful, whole
	}
	c.Disks[whole].Hung = true
	task.Each(c.Runtime, 8, 8, func(i int) { // These leave the leader's mark ahead of all logs.
		c.Sleep(time.Duration(i) * 50 * time.Millisecond)
		c.Check(c.Write(catalog.Verb_VERB_PUT, saved[i%len(saved)], 0, nil) != nil, "one replica has acknowledged a write")
	})
	forEachNode([]string{whole, "store-1"}, c.CutPower)
	c.Disks[whole].Hung = false
	restart(c, []string{forgetful}, old)
	forEachNode([]string{"meta-1", whole}, c.Start)
	return saved
}

func TestALaggingReplicaDoesNotMakeAWaitForAStoreAnOldCopy(t *testing.T) {
	t.Parallel()
	for name, advised := range map[string]func(*rig.Cluster){
		"the store returns": func(c *rig.Cluster) { c.Start("store-1") },
		"it is given up":    func(c *rig.Cluster) { c.Must(c.Operator().AcceptLoss(context.Background())) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
				saved := leaveOneWholeReplica(c)
				c.Check(len(saved) == 2, "only %v were saved", saved)
				c.Sleep(10 * time.Second)
				for range 10 {
					c.Check(says(c, "store-1 may be the only")() && !says(c, "an old copy")(), "the status says %q", status(c).Problems)
					c.Sleep(time.Second)
				}
				advised(c)
				wantServiceWithin(c, 30*time.Second)
				for _, name := range saved {
					c.Stat(name)
				}
			})
		})
	}
}
