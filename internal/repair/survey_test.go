package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
	"fernhill.example/quarry/test/rig"
)

func TestASlabThatIsDeletedDuringASurveyIsNotCalledLost(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, file := context.Background(), c.NameIn(1)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append(file, []byte("soon gone")))
		c.Sleep(time.Minute)

		// A store that is down has all its slabs examined. That survey is held between
		// the shard's records and the other stores' answers.
		down := c.Stores(file)[0]
		c.Processes[down].Kill()
		held, deleted := false, make(chan struct{})
		c.Overhear = func(from string, request, _ rpc.Message) {
			ask, _ := request.(*meta.AskRequest)
			if !held && from == "meta-1" && slices.ContainsFunc(ask.GetQueries(), func(q *catalog.Query) bool { return q.GetSlabsOn() != nil }) {
				held = true
				c.Processes[from].Wait(ctx, deleted, task.Forever)
			}
		}
		c.Until("a survey", 2*time.Minute, func() bool { return held })
		c.Must(c.Write(catalog.Verb_VERB_DELETE, file, 0, nil))
		c.Until("the slab's deletion", time.Minute, func() bool { return c.Inspector.Status(ctx).StoredBytes == 0 })
		close(deleted)
		for range 20 {
			c.Sleep(100 * time.Millisecond)
			status := c.Inspector.Status(ctx)
			c.Check(len(status.Problems) == 1, "a false alarm besides %s: %v", down, status.Problems)
		}
	})
}
