package files_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// Hedges would go over the same link, and make every store seem slower still.
func TestLargeTransfersWasteLittleOfAGatewaysFullLink(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 24, Shards: 2}, func(c *rig.Cluster) {
		const clients, files, length, bytesPerSecond = 4, 12, 8 << 20, 30 << 20
		body := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body) // It cannot fail.
		put := func(i int) { c.Must(c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, body)) }
		get := func(i int) { c.Check(bytes.Equal(c.Read(fmt.Sprint("default/", i)), body), "file %d differs", i) }
		atFullSpeed := func(copies int, transfer func(int)) {
			transfer(0)
			began, needed := c.Runtime.Elapsed(), time.Duration(copies)*time.Second*files*length/bytesPerSecond
			task.Each(c.Runtime, files, clients, transfer)
			took := c.Runtime.Elapsed() - began
			c.Check(took < needed*5/4, "%d copies of each file took %v, and the link needs %v", copies, took, needed)
		}
		c.Must(c.Repacker.Pause(context.Background()))
		c.SlowLink("gateway-1", bytesPerSecond)
		atFullSpeed(3, put)
		atFullSpeed(1, get)

		c.Processes[c.Stores("default/0")[0]].Pause()
		began := c.Runtime.Elapsed()
		get(0)
		took := c.Runtime.Elapsed() - began
		c.Check(took < 2*time.Second, "a read took %v to go around a frozen store", took)
	})
}

// Each hedge opens a slab, which every shard must fence, and which costs each repack of its files another read.
func TestAGatewayThatFindsAllStoresSlowKeepsToItsSlabs(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 24, Shards: 2}, func(c *rig.Cluster) {
		gateway, slabs := c.Processes["gateway-1"], map[uint64]bool{}
		c.Carry = func(ctx context.Context, _ string, message rpc.Message) error {
			if write, isWrite := message.(*store.AppendRequest); isWrite {
				slabs[write.Id.Slab] = true
				task.Sleep(ctx, gateway, time.Duration(gateway.Random()%60)*time.Millisecond)
			}
			return ctx.Err()
		}
		c.Must(c.Repacker.Pause(context.Background()))
		for i := range 200 {
			if c.Must(c.Append("default/log", []byte("line\n"))); i == 100 {
				clear(slabs)
			}
		}
		c.Check(len(slabs) <= 3, "100 appends went to %d slabs", len(slabs))
	})
}
