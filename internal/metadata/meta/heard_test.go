package meta_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// Shard 2 is on meta-3, 4 and 5, and shard 5 on meta-6, 1 and 2.
var (
	sixMetasShape = rig.Shape{Metas: 6, Replicas: 3, Shards: 5}
	sixMetaNames  = []string{"meta-1", "meta-2", "meta-3", "meta-4", "meta-5", "meta-6"}
)

// lagInShardFive ends meta-6, and makes a change that it misses and that the others hear of.
func lagInShardFive(c *rig.Cluster) {
	c.Must(c.Repacker.Pause(context.Background()))
	c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(2), 0, nil))
	c.CutPower("meta-6")
	c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(5), 0, nil))
	c.Sleep(10 * time.Second)
}

func TestABackupThatWasTakenWhileAReplicaLaggedStartsNoShard(t *testing.T) {
	t.Parallel()
	for _, whole := range []bool{false, true} {
		t.Run(fmt.Sprint("whole machines=", whole), func(t *testing.T) {
			rig.Play(t, sixMetasShape, func(c *rig.Cluster) {
				lagInShardFive(c)
				backup := backUpMachines(c, sixMetaNames)
				c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(5), 0, nil))
				c.Sleep(2 * time.Second)
				c.CutPower("meta-1")
				c.CutPower("meta-2")
				if whole {
					restartMachines(c, sixMetaNames[2:], backup)
				} else {
					restart(c, sixMetaNames[2:], backup.folders)
				}
				c.Sleep(20 * time.Second)
				c.Check(c.Write(catalog.Verb_VERB_PUT, c.NameIn(2), 0, nil) != nil, "a shard has started from the backup")
			})
		})
	}
}

// To the nodes that run, this looks as the backup above does.
func TestAWholeShardWaitsBesideOneWhoseLastReplicaLagsUntilAnotherReturns(t *testing.T) {
	t.Parallel()
	rig.Play(t, sixMetasShape, func(c *rig.Cluster) {
		lagInShardFive(c)
		for range 3 { // The stores have the last one only as a tail.
			c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(5), 0, nil))
		}
		for _, name := range sixMetaNames {
			c.CutPower(name)
		}
		for _, name := range sixMetaNames[2:] {
			c.Start(name)
		}
		c.Sleep(time.Minute)
		_, err := c.Files.Stat(context.Background(), c.NameIn(2))
		c.Check(errors.Is(err, meta.ErrUnavailable), "a look at the whole shard ended with %v", err)
		c.Check(says(c, "meta-1")(), "the status names no node to start: %v", status(c).Problems)
		c.Start("meta-1")
		c.Sleep(time.Minute)
		c.Stat(c.NameIn(2))
		c.Stat(c.NameIn(5))
	})
}
