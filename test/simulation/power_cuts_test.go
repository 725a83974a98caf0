package simulation

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/test/knownbug"
)

// runPowerCuts gives a cluster twelve stores, and cuts all its power again and again, a few seconds after the last node has started.
func runPowerCuts(seed uint64) Result {
	return simulate(seed, nil, func(c *cluster) error {
		c.trashing = true
		for i := len(c.with(config.Store)); i < 12; i++ {
			c.addFounder(fmt.Sprint("store-", i+1), config.Store, fmt.Sprint("store-rack-", i))
		}
		return direct(c, func(n *nemesis) []func() error {
			for n.world.Elapsed() < n.end {
				n.sleepBetween(2*time.Second, 8*time.Second)
				n.sleepIntoBurst()
				n.powerCut()
			}
			return nil
		})
	})
}

// About one seed in five fails.
func TestOnePowerCutAfterAnotherStaysWithinTheBudgets(t *testing.T) {
	knownbug.Open(t, "power-cuts-in-a-row-exceed-the-budget")
	for seed := range uint64(60) {
		if err := runPowerCuts(seed + 1).Err; err != nil {
			t.Fatalf("seed %d: %v", seed+1, err)
		}
	}
}
