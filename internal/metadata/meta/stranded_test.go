package meta_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/test/rig"
)

// One node of the root group keeps its newest folder, and so a roster from after the moves. The others go back to before those.
func TestARecoveryFindsAShardWhereItWasBeforeTheRostersMoves(t *testing.T) {
	t.Parallel()
	shape := rig.Shape{Metas: 9, Replicas: 3, Shards: 8}
	for name, drained := range map[string][]string{
		"one replica":  {"meta-6"},
		"two replicas": {"meta-5", "meta-6"},
		"all replicas": {"meta-4", "meta-5", "meta-6"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Play(t, shape, func(c *rig.Cluster) {
				const away = "meta-2"
				restored := slices.DeleteFunc(metasOf(shape.Metas), func(name string) bool { return name == away })
				c.Must(c.Repacker.Pause(context.Background()))
				for shard := range uint32(shape.Shards) {
					c.Must(c.Append(c.NameIn(shard+1), []byte("before")))
				}
				c.Sleep(witnessWindow)
				backup := backUp(c, restored)
				drainMetas(drained...)(c)
				for shard := range uint32(shape.Shards) {
					c.Must(c.Append(c.NameIn(shard+1), []byte(", after")))
				}
				c.Sleep(witnessWindow)
				c.CutPower(away)
				restart(c, restored, backup)
				c.Start(away)
				tryToRecover(c)
				c.Until("health", 5*time.Minute, c.Healthy)
				vacated(c, drained...)
				for shard := range uint32(shape.Shards) {
					got := string(c.Read(c.NameIn(shard + 1)))
					c.Check(got == "before" || got == "before, after", "shard %d has %q", shard+1, got)
				}
				c.Until("the drop", time.Minute, func() bool { return c.Dropped("meta-6", 3) })
			})
		})
	}
}

// The node with the newest folder has left a shard since the copy, and dropped its replica. The shard's other two still need its vote.
func TestARecoveryGetsTheVoteOfANodeThatHasDroppedItsReplica(t *testing.T) {
	t.Parallel()
	shape := rig.Shape{Metas: 4, Replicas: 3, Shards: 6}
	rig.Play(t, shape, func(c *rig.Cluster) {
		const newer = "meta-3"
		restored := []string{"meta-1", "meta-2", "meta-4"}
		c.Must(c.Repacker.Pause(context.Background()))
		saved := putInEachShard(c)
		c.Sleep(witnessWindow)
		backup := backUp(c, restored)
		c.CutPower(newer)
		vacated(c, newer)
		c.Start(newer)
		c.Sleep(10 * time.Second)
		awaitCells(c, 1)
		c.CutPower(newer)
		restart(c, restored, backup)
		c.Start(newer)
		tryToRecover(c)
		c.Until("health", 5*time.Minute, c.Healthy)
		for _, name := range saved {
			c.Read(name)
		}
	})
}

func TestARecoveryNamesTheDrainedNodesThatHaveTheRootGroup(t *testing.T) {
	t.Parallel()
	rig.Play(t, sixMetasShape, func(c *rig.Cluster) {
		drained, left := sixMetaNames[:3], sixMetaNames[3:]
		c.Must(c.Repacker.Pause(context.Background()))
		saved := putInEachShard(c)
		backup := backUp(c, sixMetaNames)
		drainMetas(drained...)(c)
		c.Sleep(witnessWindow)
		forEachNode(drained, c.CutPower)
		restart(c, left, backup)
		c.Until("the status to say so", time.Minute, says(c, "from before these groups moved there"))
		err := c.Operator().AcceptLoss(context.Background())
		c.Check(errors.Is(err, members.ErrRefused) && strings.HasSuffix(err.Error(), strings.Join(drained, ", ")), "the recovery got %v", err)

		for _, name := range drained {
			c.Restore(name, backup[name])
			c.Start(name)
		}
		tryToRecover(c)
		for _, name := range saved {
			c.Read(name)
		}
	})
}
