package simulation

import (
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
)

// watchForFalseDeaths fails a cluster that takes a node for down which no fault has
// touched yet, as it would if the faults of a heartbeat's relay counted against its nodes.
func (c *cluster) watchForFalseDeaths() {
	for {
		c.sleep(250 * time.Millisecond)
		if c.network.Conditions != sim.Calm() {
			c.touchAll() // Also those that have joined since the network went bad.
		}
		for _, witness := range c.with(config.Meta) {
			if witness.node == nil {
				continue
			}
			for _, n := range witness.node.Meta.Roster().Nodes {
				if n.Down && slices.ContainsFunc(c.machines, func(m *machine) bool { return m.ID == n.Id && !m.touched }) {
					c.world.Fail(fmt.Errorf("%s is taken for down, though no fault has touched it", n.Name))
				}
			}
		}
	}
}

func (c *cluster) touchAll() {
	for _, m := range c.machines {
		m.touched = true
	}
}
