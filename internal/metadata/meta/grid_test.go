package meta_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// gridLoad has two gateways append to one file of each shard, and look at those, at a rate that puts them on the grid.
// A look must show every append that was answered before it began.
type gridLoad struct {
	*rig.Cluster
	gateways       []*node.Gateway
	names          []string
	saved          []int64
	appends, looks int
}

func newGridLoad(c *rig.Cluster) *gridLoad {
	c.AddGateway("gateway-2")
	l := &gridLoad{Cluster: c, gateways: []*node.Gateway{c.Gateway, c.OtherGateway("gateway-2")}, saved: make([]int64, c.Meta.Shards())}
	for shard := range uint32(c.Meta.Shards()) {
		l.names = append(l.names, c.NameIn(shard+1))
		c.Must(c.Append(l.names[shard], []byte{1}))
	}
	return l
}

// run offers 4,000 appends a second, and half as many looks.
func (l *gridLoad) run(lasts time.Duration) {
	for end := l.Runtime.Elapsed() + lasts; l.Runtime.Elapsed() < end; l.Sleep(task.Jitter(l.Runtime, time.Second/3000)) {
		chance := l.Runtime.Random()
		gateway, file := l.gateways[chance%2], int(chance/2%uint64(len(l.names)))
		gateway.Runtime.Go(func() {
			if before := l.saved[file]; chance>>32%3 == 0 {
				if info, err := gateway.Files.Stat(context.Background(), l.names[file]); err == nil {
					l.looks++
					l.Check(info.Size >= before, "a look shows %d bytes, after %d were saved", info.Size, before)
				}
			} else if info, err := gateway.Files.Change(context.Background(), &files.Request{
				Verb: catalog.Verb_VERB_APPEND, Name: l.names[file], Body: strings.NewReader("x"), Length: 1,
			}); err == nil {
				l.appends, l.saved[file] = l.appends+1, max(l.saved[file], info.Size)
			}
		})
	}
}

func TestOnTheGridAllGatewaysAndMostReadsShareARound(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		gather(c)
		l := newGridLoad(c)
		l.run(time.Second / 2)
		calls := map[string]int{}
		c.Overhear = func(from string, request, _ rpc.Message) {
			switch request.(type) {
			case *store.AppendRequest, *store.SeenRequest, *timeline.Updates:
				calls[fmt.Sprintf("%T", request)]++
			}
		}
		l.looks = 0
		l.run(time.Second)
		// Each call goes to two stores of the panel, and each batch to three.
		batches, rounds, questions := calls["*store.AppendRequest"]/3, calls["*timeline.Updates"]/2, calls["*store.SeenRequest"]/2
		c.Check(rounds < batches*2/3 && questions < l.looks/2, "%d batches took %d rounds, and %d looks %d questions", batches, rounds, l.looks, questions)
	})
}

// The first gateway and the stores still reach the old leader, while the second writes through its successor.
func TestOnTheGridALeaderThatWasReplacedConfirmsNoRead(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		leader := gather(c)
		l := newGridLoad(c)
		l.run(time.Second / 2)
		for _, other := range append([]string{"gateway-2"}, allMetas...) {
			c.Cut(leader, other)
			c.Cut(other, leader)
		}
		l.run(time.Second)
		l.appends, l.looks = 0, 0
		l.run(2 * time.Second)
		c.Check(l.appends > 1000 && l.looks > 500, "only %d appends and %d looks were answered", l.appends, l.looks)
	})
}

func TestGatewaysWhoseClocksDifferShareARound(t *testing.T) {
	t.Parallel()
	rig.Play(t, threeShards, func(c *rig.Cluster) {
		const beat, gatewayCount = 5 * time.Millisecond, 4
		leader, gateways := gather(c), []*node.Gateway{c.Gateway}
		for i := range time.Duration(gatewayCount - 1) {
			name := fmt.Sprint("gateway-", int(i)+2)
			c.AddGateway(name)
			c.Processes[name].SetSkew(4*beat + (i+1)*beat/gatewayCount)
			gateways = append(gateways, c.OtherGateway(name))
		}
		haveEvenDisks(c)
		c.SetRoundTrips(beat, beat+beat/50)
		for _, skew := range []time.Duration{0, 7 * time.Millisecond} { // The leader's clock is set, too.
			c.Processes[leader].SetSkew(skew)
			entries, from := map[uint64]bool{}, c.Runtime.Elapsed()+2*time.Second
			c.Overhear = func(_ string, request, response rpc.Message) {
				if r, ok := request.(*meta.ProposeRequest); ok && r.Group == 1 && r.Notice != 0 && c.Runtime.Elapsed() > from {
					entries[response.(*meta.Response).Committed.GetIndex()] = true
				}
			}
			appendSteadily(c, gateways, 6000, 2*time.Second+60*beat)
			c.Check(len(entries) > 50 && len(entries) < 70, "60 beats took %d entries in one shard", len(entries))
		}
	})
}
