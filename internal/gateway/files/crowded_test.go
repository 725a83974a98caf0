package files_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestDeletesJoinTheAppendsBatchesOnlyUnderAHeavyLoad(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const deletes, writers = 10, 200
		for i := range 2 * deletes {
			c.Must(c.Append(fmt.Sprint("default/old-", i), []byte{1}))
		}
		var joined int
		var least meta.Notice
		c.Overhear = func(_ string, request, _ rpc.Message) {
			var batch catalog.Batch
			if p, ok := request.(*meta.ProposeRequest); ok && p.Notice != 0 && batch.Decode(p.Command) == nil {
				for _, command := range batch.Commands {
					if command.GetChange().GetVerb() == catalog.Verb_VERB_DELETE {
						joined++
						c.Check(meta.Notice(p.Notice) >= least, "a delete is dated by a check from before its request")
					}
				}
			}
		}
		deleteFrom := func(first int) {
			for i := range deletes {
				name := fmt.Sprint("default/old-", first+i)
				c.Sleep(time.Duration(i) * 300 * time.Microsecond) // To meet the batches in each of their steps.
				least = c.Meta.NextNotice()
				c.Must(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil))
				least = c.Meta.NextNotice()
				c.Check(errors.Is(c.Write(catalog.Verb_VERB_DELETE, name, 0, nil), files.ErrNotFound), "%s is still there", name)
			}
		}
		loaded := true
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, writers, writers, func(int) {
				for loaded {
					c.Must(c.Append("default/log", []byte{1}))
				}
			})
		}, func() {
			c.Sleep(100 * time.Millisecond)
			deleteFrom(0)
			loaded = false
		})
		c.Check(joined >= deletes, "only %d of %d deletes joined a batch", joined, 2*deletes)

		joined = 0
		c.Sleep(100 * time.Millisecond)
		deleteFrom(deletes)
		c.Check(joined == 0, "%d deletes waited for a batch in an idle gateway", joined)
	})
}
