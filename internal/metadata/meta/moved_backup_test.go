package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func awaitMoves(c *rig.Cluster, done func(*roster.Roster) bool) {
	c.Until("the moves", 10*time.Minute, func() bool {
		current := c.Meta.Roster()
		return done(current) && !slices.ContainsFunc(current.Groups, (*roster.Group).GetMoving)
	})
}

func vacated(c *rig.Cluster, names ...string) {
	awaitMoves(c, func(r *roster.Roster) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return r.GroupsOn(r.Node(name).Id) > 0 })
	})
}

func drainMetas(names ...string) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		for _, name := range names {
			c.Must(c.Operator().Drain(context.Background(), name))
		}
		vacated(c, names...)
	}
}

func resizeGroups(count int) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		c.Must(c.Operator().SetReplicas(context.Background(), count))
		awaitMoves(c, func(r *roster.Roster) bool {
			return !slices.ContainsFunc(r.Groups, func(g *roster.Group) bool { return len(g.Replicas) != count })
		})
	}
}

func TestOneRecoveryStartsABackupWhereverTheReplicasHaveMovedSince(t *testing.T) {
	t.Parallel()
	for name, of := range map[string]struct {
		shape rig.Shape
		move  func(*rig.Cluster)
	}{
		"a drain":                    {rig.Shape{Metas: 4, Replicas: 3, Shards: 4}, drainMetas("meta-1")},
		"a drain out of every group": {rig.Shape{Metas: 4, Replicas: 3, Shards: 1}, drainMetas("meta-2")},
		"all of the root group":      {rig.Shape{Metas: 6, Replicas: 3, Shards: 5}, drainMetas(allMetas...)},
		"five replicas to three":     {rig.Shape{Metas: 5, Replicas: 5, Shards: 2}, resizeGroups(3)},
		"three replicas to five":     {rig.Shape{Metas: 5, Replicas: 3, Shards: 2}, resizeGroups(5)},
		"two cells to one":           {rig.Shape{Metas: 10, Replicas: 3, Shards: 4, Stores: 18}, drainMetas("meta-1", "meta-2", "meta-3", "meta-4", "meta-5")},
		"an outage": {rig.Shape{Metas: 4, Replicas: 3, Shards: 4}, func(c *rig.Cluster) {
			c.CutPower("meta-1")
			vacated(c, "meta-1")
			c.Start("meta-1")
		}},
	} {
		for _, back := range []string{"folders", "machines"} {
			t.Run(name+", "+back, func(t *testing.T) {
				rig.Play(t, of.shape, func(c *rig.Cluster) {
					c.Must(c.Repacker.Pause(context.Background()))
					var metas []string
					for i := range of.shape.Metas {
						metas = append(metas, fmt.Sprint("meta-", i+1))
					}
					c.Must(c.Append("default/log", []byte("before")))
					c.Sleep(witnessWindow)
					backup := backUpMachines(c, metas)
					of.move(c)
					c.Must(c.Append("default/log", []byte("lost")))
					c.Sleep(witnessWindow)
					if back == "folders" {
						restart(c, metas, backup.folders)
					} else {
						restartMachines(c, metas, backup)
					}
					c.Sleep(time.Minute)
					recoverOnce(c)
					c.Until("a write", time.Minute, func() bool { return c.Append("default/log", []byte(", after")) == nil })
					c.Check(string(c.Read("default/log")) == "before, after", "the file is %q", c.Read("default/log"))
					c.Until("health", 5*time.Minute, c.Healthy)
				})
			})
		}
	}
}

// With five replicas, the groups have a quorum without it.
func TestAMetaNodeThatWasRemovedSinceTheBackupStaysOut(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 6, Replicas: 5, Shards: 2}, func(c *rig.Cluster) {
		others := []string{"meta-2", "meta-3", "meta-4", "meta-5", "meta-6"}
		c.Must(c.Append("default/log", []byte("kept")))
		c.Sleep(witnessWindow)
		backup := backUp(c, others)
		drainMetas("meta-1")(c)
		c.CutPower("meta-1")
		c.Until("the removal", time.Minute, func() bool { return c.Operator().Remove(context.Background(), "meta-1") == nil })
		c.Sleep(witnessWindow)
		restart(c, others, backup)
		c.Check(recoverOnce(c).WasRemoved("meta-1"), "it is back")
		c.Until("health", 5*time.Minute, c.Healthy)
		c.Check(string(c.Read("default/log")) == "kept", "the file is damaged")
	})
}
