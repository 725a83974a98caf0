package simulation

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/node"
)

// directRecovered is the plot of RunRecovered. The load begins after the recovery, so the checkers allow no loss.
func directRecovered(c *cluster) error {
	if err := c.found(); err != nil {
		return err
	}
	n := newNemesis(c, never)
	n.staleMeta = c.any(config.Meta) // No other fault may make a meta node forget.
	givenUp, err := n.recoverFromBackup(n.staleMeta)
	if err != nil {
		return err
	}
	n.end = c.world.Elapsed() + c.world.Between(30*time.Second, 120*time.Second)
	load := newLoad(c, n.end)
	c.director.Go(load.run)
	n.sleepBetween(0, 20*time.Second)

	n.note("%s gets back the folder that was given up", n.staleMeta.Name)
	over := n.disturb(n.with(config.Gateway)...)
	n.staleMeta.cutPower()
	n.staleMeta.storage = givenUp
	n.staleMeta.start()
	n.run()
	over()
	return c.settle(load, nil)
}

// recoverFromBackup lets the groups go on beyond a backup, and then recovers them from that. It returns the folder that one node had before.
func (n *nemesis) recoverFromBackup(keeper *machine) (givenUp storage, err error) {
	defer n.disturb(n.with(config.Gateway)...)()
	metas, wholeMachines := n.with(config.Meta), n.world.Chance(0.7)
	var identities []*sim.Disk
	for _, m := range metas {
		identities = append(identities, m.identity.Clone())
	}
	folders := n.copyMetas()
	for range 1 + n.world.Rand().IntN(4) { // Each restart raises the terms.
		n.copyStoppedMetas()
		n.change()
	}
	for i, m := range metas {
		if m.cutPower(); m == keeper {
			givenUp = m.storage
		}
		if m.storage = folders[i]; wholeMachines {
			m.identity = identities[i]
		}
	}
	for _, m := range metas {
		m.start()
	}
	acceptLoss := func() error {
		return n.tell(func(ctx context.Context, g *node.Gateway) error { return g.Operator().AcceptLoss(ctx) })
	}
	for _, step := range []func() error{n.saysOutdated, acceptLoss, n.whole} {
		if err := n.await(n.world.Elapsed()+time.Minute, step); err != nil {
			return storage{}, err
		}
	}
	return givenUp, nil
}
