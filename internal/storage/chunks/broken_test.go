package chunks_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

func TestABrokenConnectionCostsAWriterNoSlab(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"requests", "answers"} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			slabs, breaks := map[uint64]bool{}, 2
			c.Carry = func(_ context.Context, from string, message rpc.Message) error {
				request, isRequest := message.(*store.AppendRequest)
				_, isAnswer := message.(*store.Ack)
				if isRequest {
					slabs[request.Id.Slab] = true
				}
				if from == "gateway-1" && breaks > 0 && (isRequest && lost == "requests" || isAnswer && lost == "answers") {
					breaks--
					return rpc.ErrBroken
				}
				return nil
			}
			c.Must(c.Append("default/log", []byte("once")))
			c.Check(breaks == 0 && len(slabs) == 1, "with lost %s, a write took %d slabs", lost, len(slabs))
			c.Check(string(c.Read("default/log")) == "once", "the file is damaged")
		})
	}
}

// A second fsync may succeed although the first has lost the bytes.
func TestARepeatedAppendHidesNoFailedSync(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 4, Racks: 3}, func(c *rig.Cluster) {
		const sick = "store-2"
		disk, failed, hidden := c.RestartOnFaultyDisk(sick), false, false
		c.Until("health", time.Minute, c.Healthy)
		disk.Fault = func(_ task.Runtime, operation, name string) error {
			if operation != "sync" || !strings.Contains(name, ".slab") || failed {
				return nil
			}
			failed = true
			return errors.New("the disk has failed")
		}
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if answer, _ := message.(*store.Ack); answer.GetRefusal() != 0 && !hidden {
				hidden = true
				return rpc.ErrBroken
			}
			return nil
		}
		c.Must(c.Append("default/log", []byte("saved")))
		c.Check(failed && hidden && !slices.Contains(c.Stores("default/log"), sick), "the file is on %v", c.Stores("default/log"))
	})
}
