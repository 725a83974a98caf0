package simulation

import (
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/knownbug"
)

// watchFlatLimit allows a cluster of any size the same steps. The budgets of watchForStorms allow a large one more.
func (c *cluster) watchFlatLimit() {
	for {
		stepsBefore, requestsBefore := c.world.Steps(), c.requests
		c.sleep(stormWindow)
		if steps, requests := c.world.Steps()-stepsBefore, c.requests-requestsBefore; steps > min(95_000+50*requests, 120_000) {
			c.world.Fail(fmt.Errorf("%d steps for %d requests within %v", steps, requests, stormWindow))
		}
	}
}

func TestALargeClusterWithoutFaultsStaysWithinTheFlatLimitOnSteps(t *testing.T) {
	knownbug.Open(t, "simulation-storms")
	for seed := uint64(1); seed <= 100; seed++ {
		result := simulate(seed, nil, func(c *cluster) error {
			c.machines, c.config.Founders = nil, nil
			c.config.Shards, c.config.Replicas = 3, 5
			c.add(config.Meta, 6)
			c.add(config.Store, 12)
			c.add(config.Gateway, 2)
			c.add(config.Repacker, 1)
			return direct(c, func(n *nemesis) []func() error {
				n.director.Go(n.watchFlatLimit)
				n.sleep(n.end - n.world.Elapsed())
				return nil
			})
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}
