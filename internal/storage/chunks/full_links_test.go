package chunks_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/test/rig"
)

// crowd is a load of large files on links that carry a few of them a second, drawn from a seed.
type crowd struct {
	*rig.Cluster
	gateways []*node.Gateway
	content  []byte
	// bytesPerSecond is what the narrowest links carry together.
	bytesPerSecond int
	draw           *rand.Rand
}

func playCrowds(t *testing.T, script func(*crowd)) {
	t.Parallel()
	seeds := uint64(8)
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Variation: seed, Stores: 4, Shards: 2}, func(cluster *rig.Cluster) {
				c := &crowd{Cluster: cluster, gateways: []*node.Gateway{cluster.Gateway}, draw: rand.New(rand.NewPCG(seed, 0))}
				c.content = make([]byte, 1<<20+1+c.draw.IntN(1<<20))
				_, _ = rand.NewChaCha8([32]byte{}).Read(c.content) // It cannot fail.
				c.Must(c.Repacker.Pause(context.Background()))
				if seed&2 != 0 { // The links were quick until now.
					c.Must(c.put(context.Background(), c.Gateway, "default/early"))
					c.Must(c.get(context.Background(), c.Gateway, "default/early"))
				}
				c.bytesPerSecond = 2<<20 + c.draw.IntN(4<<20)
				if seed&1 != 0 {
					c.AddGateway("gateway-2")
					c.gateways = append(c.gateways, c.OtherGateway("gateway-2"))
				}
				script(c)
			})
		})
	}
}

// narrow limits the link of a sole gateway, or else those of the stores.
func (c *crowd) narrow() {
	if len(c.gateways) == 1 {
		c.LimitLinks(c.bytesPerSecond, "gateway-1")
	} else {
		c.LimitLinks(c.bytesPerSecond/4, "store-1", "store-2", "store-3", "store-4")
	}
}

func (c *crowd) put(ctx context.Context, g *node.Gateway, name string) error {
	_, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: bytes.NewReader(c.content), Length: int64(len(c.content))})
	return err
}

func (c *crowd) get(ctx context.Context, g *node.Gateway, name string) error {
	reader, err := g.Files.Open(ctx, name, files.Whole)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.WriteTo(io.Discard)
	return err
}

// serve starts so many transfers within a fifth of the time that their copies need of the links, and waits for them.
// None may fail, they must use nine tenths of the links, and small appends beside them must stay quick.
func (c *crowd) serve(count, copies int, transfer func(g *node.Gateway, i int) error) {
	needed := time.Duration(count*copies*len(c.content)) * time.Second / time.Duration(c.bytesPerSecond)
	began, left := c.Runtime.Elapsed(), count
	var ended time.Duration
	for i := range count {
		g := c.gateways[i%len(c.gateways)]
		g.Runtime.AfterFunc(time.Duration(i/10)*needed*2/time.Duration(count), func() {
			c.Must(transfer(g, i))
			left, ended = left-1, c.Runtime.Elapsed()
		})
	}
	var longest time.Duration
	for ; left > 0; task.Sleep(context.Background(), c.Runtime, time.Second) {
		sent := c.Runtime.Elapsed()
		c.Must(c.Append("default/log", []byte("line\n")))
		longest = max(longest, c.Runtime.Elapsed()-sent)
		for _, n := range c.Meta.Roster().Nodes {
			c.Check(!n.Down, "%s counts as down", n.Name)
		}
	}
	c.Check(ended-began <= needed*10/9, "the transfers took %v, and the links need %v", ended-began, needed)
	c.Check(longest < 2*time.Second, "a small append took %v", longest)
}

func TestLargePutsAtFiveTimesTheCapacityFillTheLinks(t *testing.T) {
	playCrowds(t, func(c *crowd) {
		c.narrow()
		c.serve(60, 3, func(g *node.Gateway, i int) error { return c.put(context.Background(), g, fmt.Sprint("default/", i)) })
	})
}

func TestLargeReadsAtFiveTimesTheCapacityFillTheLinks(t *testing.T) {
	playCrowds(t, func(c *crowd) {
		const stored = 20
		for i := range stored {
			c.Must(c.put(context.Background(), c.Gateway, fmt.Sprint("default/", i)))
		}
		c.narrow()
		c.serve(200, 1, func(g *node.Gateway, i int) error {
			return c.get(context.Background(), g, fmt.Sprint("default/", i%stored))
		})
	})
}

func TestAFullLinkGoesAroundAFrozenStore(t *testing.T) {
	playCrowds(t, func(c *crowd) {
		c.LimitLinks(c.bytesPerSecond, "gateway-1")
		c.Runtime.AfterFunc(10*time.Second, c.Processes["store-2"].Pause)
		const count = 40
		began, needed := c.Runtime.Elapsed(), time.Duration(count*3*len(c.content))*time.Second/time.Duration(c.bytesPerSecond)
		task.Each(c.Runtime, count, count, func(i int) { c.Must(c.put(context.Background(), c.Gateway, fmt.Sprint("default/", i))) })
		took := c.Runtime.Elapsed() - began
		c.Check(took < needed*3/2, "the puts took %v, and the link needs %v", took, needed)
	})
}

// The file's three stores are frozen, and far more clients want it than there are turns.
func TestReadsThatGetNoAnswerHoldUpNoOthersAndEnd(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Stores: 12}, func(cluster *rig.Cluster) {
		c, ctx := &crowd{Cluster: cluster, content: make([]byte, 2<<20)}, context.Background()
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.put(ctx, c.Gateway, "default/silent"))
		frozen := c.Stores("default/silent")
		for _, name := range frozen {
			c.Processes[name].Pause()
		}
		c.Must(c.put(ctx, c.Gateway, "default/sound"))
		c.Sleep(20 * time.Second) // Witnesses among them are replaced.
		began := c.Runtime.Elapsed()
		task.All(c.Runtime, func() {
			task.Each(c.Runtime, 40, 40, func(int) { c.Check(c.get(ctx, c.Gateway, "default/silent") != nil, "frozen stores have answered") })
		}, func() {
			c.Sleep(time.Second)
			c.Must(c.get(ctx, c.Gateway, "default/sound"))
			c.Check(c.Runtime.Elapsed()-began < 2*time.Second, "the other read took %v", c.Runtime.Elapsed()-began-time.Second)
		})
		c.Check(c.Runtime.Elapsed()-began < 65*time.Second, "the last read failed only after %v", c.Runtime.Elapsed()-began)
	})
}
