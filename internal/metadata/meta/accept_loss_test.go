package meta_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestASilentNodeFailsNoRecoveryButAPausedGatewayDoes(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2, Stores: 4}, func(c *rig.Cluster) {
		backup := backUp(c, allMetas)
		writeToEachShard(c, "lost", 3)
		c.Processes["store-3"].Pause()
		restart(c, allMetas, backup)
		c.Until("the status to say so", time.Minute, says(c, "an old copy"))

		c.Runtime.AfterFunc(time.Second, func() { c.Freeze(time.Minute) })
		err := c.Operator().AcceptLoss(c.BehindAProxy())
		c.Check(errors.Is(err, meta.ErrTooLate), "a request that lay in the gateway got %v", err)

		c.Must(c.Operator().AcceptLoss(c.BehindAProxy()))
		writeToEachShard(c, "new", 1)
	})
}

// replaceAllStores returns a backup of the meta nodes from before that, with a file that has had some time to settle.
func replaceAllStores(c *rig.Cluster, settling time.Duration) folders {
	ctx := context.Background()
	c.Must(c.Append("default/log", []byte("before")))
	c.Sleep(settling)
	c.Must(c.Repacker.Pause(ctx))
	backup := backUp(c, allMetas)
	for i, store := range allStores {
		c.AddStore(fmt.Sprint("store-", len(allStores)+i+1), store)
		c.Must(c.Operator().Drain(ctx, store))
		c.Until("the removal", 10*time.Minute, func() bool { return c.Operator().Remove(ctx, store) == nil })
		c.CutPower(store)
	}
	c.Sleep(witnessWindow)
	return backup
}

func TestOneRecoveryToBeforeAllStoresWereReplacedKeepsTheFiles(t *testing.T) {
	t.Parallel()
	for name, goBack := range map[string]func(*rig.Cluster){
		"an open slab":       func(c *rig.Cluster) { restart(c, allMetas, replaceAllStores(c, 0)) },
		"a sealed slab":      func(c *rig.Cluster) { restart(c, allMetas, replaceAllStores(c, 15*time.Minute)) },
		"revived meta nodes": func(c *rig.Cluster) { moveAllMetas(c, replaceAllStores(c, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, replicated, func(c *rig.Cluster) {
				goBack(c)
				tryToRecover(c)
				c.Check(status(c).SilentShards == 0, "the status says %q", status(c).Problems)
				for _, store := range allStores {
					c.Until("the second removal", 10*time.Minute, func() bool { return c.Operator().Remove(context.Background(), store) == nil })
				}
				c.Until("health", time.Minute, c.Healthy)
				c.Check(string(c.Read("default/log")) == "before", "the file is damaged")
			})
		})
	}
}
