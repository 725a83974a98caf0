package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestASlabThatIsDeletedDuringAScanIsNotCalledLost(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		deleteDuringAScan(c, func(string, rpc.Message, rpc.Message) {})
	})
}

// The record goes only once the stores have answered, and here their answers never come.
func TestASlabWhoseRecordOutlivesItsCopiesIsNotCalledLost(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		deleteDuringAScan(c, func(from string, request, response rpc.Message) {
			_, namesCopies := request.(*store.CopyList)
			if _, acknowledged := response.(*store.Ack); namesCopies && acknowledged {
				c.Processes[from].Wait(context.Background(), nil, task.Forever)
			}
		})
		left := records(c)
		c.Check(len(left) == 1 && left[0].State == catalog.SlabState_SLAB_STATE_CONDEMNED, "not one condemned record: %v", left)
	})
}

// deleteDuringAScan has a slab's copies go after a scan has read its record, and
// checks that no alarm follows. The caller may hold back the answers to other calls.
func deleteDuringAScan(c *rig.Cluster, hold func(from string, request, response rpc.Message)) {
	ctx, file := context.Background(), c.NameIn(1)
	c.Must(c.Repacker.Pause(ctx))
	c.Must(c.Append(file, []byte("soon gone")))
	c.Sleep(time.Minute)

	// A store that is down has all its slabs examined. That scan is held between
	// the shard's records and the other stores' answers.
	down := c.Stores(file)[0]
	c.Processes[down].Kill()
	c.Until("the store to be taken for down", time.Minute, func() bool { return c.Meta.Roster().Node(down).Down })
	held, deleted := false, make(chan struct{})
	c.Overhear = func(from string, request, response rpc.Message) {
		hold(from, request, response)
		ask, _ := request.(*meta.AskRequest)
		if !held && from == "meta-1" && slices.ContainsFunc(ask.GetQueries(), func(q *catalog.Query) bool { return q.GetSlabsOn() != nil }) {
			held = true
			c.Processes[from].Wait(ctx, deleted, task.Forever)
		}
	}
	c.Until("a scan", 2*time.Minute, func() bool { return held })
	c.Must(c.Write(catalog.Verb_VERB_DELETE, file, 0, nil))
	c.Until("the slab's deletion", time.Minute, func() bool { return c.Inspector.Status(ctx).StoredBytes == 0 })
	close(deleted)
	for range 20 {
		c.Sleep(100 * time.Millisecond)
		status := c.Inspector.Status(ctx)
		c.Check(len(status.Problems) == 1, "a false alarm besides %s: %v", down, status.Problems)
	}
}
