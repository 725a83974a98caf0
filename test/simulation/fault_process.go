package simulation

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/node"
)

func (n *nemesis) crash() bool {
	defer n.disturb()()
	m := n.victim()
	oneOf(n.world, m.kill, m.cutPower)()
	n.endure()
	m.start()
	return true
}

func (n *nemesis) powerCut() bool {
	defer n.disturb()()
	for _, m := range n.machines {
		m.cutPower()
	}
	for _, i := range n.world.Rand().Perm(len(n.machines)) {
		n.sleepBetween(0, 500*time.Millisecond)
		n.machines[i].start()
	}
	return true
}

func (n *nemesis) pause() bool {
	m := n.any(config.Gateway, oneOf(n.world, config.Meta, config.Store))
	defer n.disturb(m)()
	defer n.freeze(m)()
	n.endure()
	return true
}

func (n *nemesis) freeze(m *machine) (thaw func()) {
	process := m.process
	m.touched = true
	n.note("%s pauses", m.Name)
	process.Pause()
	return func() {
		n.note("%s resumes", m.Name)
		process.Resume()
	}
}

// troubleRepacker is no disturbance: no user may notice it.
func (n *nemesis) troubleRepacker() bool {
	m, _ := n.awaitTrigger("store.Append", config.Repacker)
	if m == nil {
		return false
	}
	if n.world.Chance(0.5) {
		defer n.freeze(m)()
	} else {
		m.kill()
		defer m.start()
	}
	n.endure()
	return true
}

// pauseRepacking is no fault, but races with swaps as one does. It lasts until
// the orphans are gone, as their reclamation must not depend on a repacker.
func (n *nemesis) pauseRepacking() bool {
	n.awaitTrigger("store.Append", config.Repacker)
	return n.tell(func(ctx context.Context, g *node.Gateway) error { return g.Repacker.Pause(ctx) }) == nil
}

func (n *nemesis) jumpClock() bool {
	defer n.disturb()()
	m, own := n.wrongClock, n.record.disturbances[len(n.record.disturbances)-1]
	set := func(skew time.Duration) {
		n.note("%s's clock is off by %v", m.Name, skew)
		m.skew = skew
		m.process.SetSkew(skew)
	}
	reach := oneOf(n.world, time.Second, time.Minute, 12*time.Hour)
	if set(n.world.Between(-reach, reach)); m.Role == config.Meta {
		own.skew = m.skew
	}
	n.endure()
	set(0)
	return true
}
