package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/test/rig"
)

// appendSteadily has each gateway start an append at random times, whatever became of the others. It returns their latencies in order.
func appendSteadily(c *rig.Cluster, gateways []*node.Gateway, perSecond int, lasts time.Duration) (latencies []time.Duration) {
	started, failed, pause := 0, 0, time.Second*time.Duration(len(gateways))/time.Duration(perSecond)
	for _, g := range gateways {
		g.Runtime.Go(func() {
			ctx := context.Background()
			for end := g.Runtime.Elapsed() + lasts; g.Runtime.Elapsed() < end; task.Sleep(ctx, g.Runtime, time.Duration(g.Runtime.Random()%uint64(2*pause))) {
				started++
				g.Runtime.Go(func() {
					began, record := g.Runtime.Elapsed(), files.Append{Name: fmt.Sprint("default/log-", g.Runtime.Random()%64), Data: []byte("line\n")}
					if g.Files.AppendAll(ctx, []files.Append{record})[0].Err != nil {
						failed++
					}
					latencies = append(latencies, g.Runtime.Elapsed()-began)
				})
			}
		})
	}
	c.Sleep(lasts)
	c.Until("the answers", time.Minute, func() bool { return len(latencies) == started })
	c.Check(failed == 0, "%d of %d appends failed", failed, started)
	slices.Sort(latencies)
	return latencies
}

// haveEvenDisks leaves the network as the only source of jitter.
func haveEvenDisks(c *rig.Cluster) {
	for _, disk := range c.Disks {
		disk.ShortestSync, disk.LongestSync = 200*time.Microsecond, 300*time.Microsecond
	}
}

// Behind its gateway an append needs three round trips: to the stores, to the leader, and from there to the followers and the witnesses.
func TestAnAppendTakesThreeRoundTripsBehindItsGateway(t *testing.T) {
	t.Parallel()
	const oneWay, waits = 10 * time.Millisecond, 16 * time.Millisecond // Those are for disks and for company.
	for _, perSecond := range []int{200, 5000} {
		for _, jitter := range []time.Duration{0, oneWay / 2} {
			t.Run(fmt.Sprint(perSecond, "/", jitter), func(t *testing.T) {
				t.Parallel()
				rig.Play(t, rig.Shape{Metas: 5, Replicas: 5, Shards: 4, Stores: 5}, func(c *rig.Cluster) {
					c.AddGateway("gateway-2")
					gateways := []*node.Gateway{c.Gateway, c.OtherGateway("gateway-2")}
					appendSteadily(c, gateways, 400, 5*time.Second) // The shards gather.
					haveEvenDisks(c)
					c.SetRoundTrips(2*(oneWay-jitter), 2*oneWay)
					appendSteadily(c, gateways, perSecond, time.Second/2)
					latencies := appendSteadily(c, gateways, perSecond, time.Second)
					median, most := latencies[len(latencies)/2], latencies[len(latencies)*95/100]
					c.Check(most < 6*oneWay+waits, "the median is %v, and one in twenty takes %v", median, most)
				})
			})
		}
	}
}
