package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

// Files.Probe decides what /readyz answers.
func TestAGatewayThatReachesNoStoreIsNotReady(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		const name = "default/log"
		isReady := func() bool {
			ctx, cancel := c.Runtime.WithTimeout(context.Background(), 2*time.Second)
			defer cancel()
			return c.Files.Probe(ctx) == nil
		}
		c.Must(c.Append(name, []byte{1}))
		c.Check(isReady(), "a sound gateway is not ready")
		for _, store := range c.Meta.Roster().WithRole("store") {
			c.Cut("gateway-1", store.Name)
		}
		c.Sleep(5 * time.Second)
		err := c.Append(name, []byte{1})
		c.Check(err != nil, "an append succeeded without a store")
		c.Check(!isReady(), "the gateway is ready, though an append got: %v", err)
	})
}

// Each of two gateways loses some of four stores, in silence or by refusals. haproxy waits a second for an answer.
func TestAGatewayThatCannotWriteIsReadyOnlyIfNoneCanAndItCanRead(t *testing.T) {
	t.Parallel()
	const stores, needed = 4, 3
	for seed := range uint64((stores + 1) * (stores + 1)) {
		rig.Play(t, rig.Shape{Variation: seed, Stores: stores}, func(c *rig.Cluster) {
			c.AddGateway("gateway-2")
			draw, reached := rand.New(rand.NewPCG(seed, 0)), []int{int(seed) % (stores + 1), int(seed) / (stores + 1)}
			for g, count := range reached {
				for _, store := range draw.Perm(stores)[count:] {
					[]func(from, to string){c.Cut, c.Refuse}[draw.IntN(2)](fmt.Sprint("gateway-", g+1), fmt.Sprint("store-", store+1))
				}
			}
			c.Sleep(3 * time.Second)
			want := reached[0] >= needed || reached[0] > 0 && reached[1] < needed
			ready, took := probe(c, c.Files.Probe)
			c.Check(ready == want && (!ready || took < time.Second), "the gateways reach %v stores, and the first said %v after %v", reached, ready, took)
			ready, _ = probe(c, c.Files.ProbeReads)
			c.Check(ready == (reached[0] > 0), "with %d stores, the gateway said %v about reads", reached[0], ready)
		})
	}
}

func TestAGatewayWithoutMetadataMakesNoOtherUnready(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		c.Cut("gateway-1", "store-1")
		c.Cut("gateway-2", "meta-1")
		ready, _ := probe(c, c.Files.Probe)
		c.Check(ready, "the only gateway that can read is not ready")
	})
}

// No gateway can write then, both before and after the store counts as down.
func TestAGatewayStaysReadyWhileOneOfThreeStoresIsFrozen(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		c.Processes["store-2"].Pause()
		for range 30 {
			ready, took := probe(c, c.Files.Probe)
			c.Check(ready && took < time.Second, "the gateway said %v after %v", ready, took)
			c.Sleep(time.Second / 2)
		}
	})
}

func probe(c *rig.Cluster, ask func(context.Context) error) (ready bool, took time.Duration) {
	began := c.Runtime.Elapsed()
	ctx, cancel := c.Runtime.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	ready = ask(ctx) == nil
	return ready, c.Runtime.Elapsed() - began
}
