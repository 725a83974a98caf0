package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/maintenance/upgrade"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
)

// formerProgram is the release before this program's newest version.
func formerProgram() protocol.Range {
	return protocol.Range{Oldest: protocol.Oldest, Newest: protocol.Version - 1}
}

// upgrader replaces one program after another while the faults go on. It puts some
// back, tries to finish too early, and puts one back while it finishes.
//
// Until it may have finished, no node may be refused or give up for its version: see cluster.mayBeUpgraded.
type upgrader struct {
	*nemesis
	over bool
}

func (u *upgrader) run() {
	for len(u.old()) > 0 {
		u.checkStored()
		u.install(oneOf(u.world, u.old()...), protocol.Spoken())
		if m := u.victim(); u.world.Elapsed() < u.end && u.world.Chance(0.15) && m.speaks == protocol.Spoken() {
			u.install(m, formerProgram())
			u.record.exercised["upgrade: a node put back"]++
		}
		if len(u.old()) > 0 && u.world.Chance(0.3) {
			u.finishTooEarly()
		}
	}
	u.checkStored()
	u.mayBeUpgraded, u.record.finishing.from = true, u.world.Elapsed()
	if u.world.Chance(0.7) {
		u.raceWithAnOldProgram()
	}
	for u.finish() != nil {
		u.sleep(time.Second)
		u.removeTheLost()
	}
	if u.world.Chance(0.5) {
		u.putBackTooLate()
	}
	u.over = true
}

func (c *cluster) old() []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.lost || m.speaks == protocol.Spoken() })
}

// noteAdoption holds the cluster to this release's contract once every shard has applied its version.
// It reads the replicas' state, as a call would give the seed another history.
func (c *cluster) noteAdoption() {
	if !c.mayBeUpgraded || c.record.finishing.to != never {
		return
	}
	for i := range c.config.Shards {
		if !slices.ContainsFunc(c.with(config.Meta), func(m *machine) bool { return m.hasAdopted(uint32(i + 1)) }) {
			return
		}
	}
	c.record.finishing.to = c.world.Elapsed()
	c.record.exercised["upgrade: adopted by all shards"]++
}

func (m *machine) hasAdopted(shard uint32) bool {
	var hosted bool
	var state raftgroup.State
	m.state.Get(binary.BigEndian.AppendUint32([]byte{'s'}, shard), func(value []byte) { hosted = state.UnmarshalVT(value) == nil })
	if !hosted {
		return false
	}
	view := catalog.NewView(catalog.Settings{}, m.keysOf(shard, state.Slot), time.Unix(0, 0), time.Unix(0, 0))
	return view.Ask(catalog.SummaryQuery()).Summary.Allows(protocol.Version)
}

// install restarts a node with another program, unless a fault keeps it down or frozen for now.
func (u *upgrader) install(m *machine, speaks protocol.Range) {
	defer u.disturb(m)()
	u.note("%s gets a program that speaks %v", m.Name, speaks)
	gaveUp := m.outgrown
	if m.speaks, m.outgrown = speaks, false; m.running() || gaveUp {
		m.kill()
		m.start()
	}
	u.sleepBetween(0, 4*time.Second)
}

func (u *upgrader) finish() error {
	return u.tell(func(ctx context.Context, g *node.Gateway) error { return upgrade.Finish(ctx, g.Inspector) })
}

// finishTooEarly waits for the attempt to end, as one that is still under way when the last node is replaced may succeed.
func (u *upgrader) finishTooEarly() {
	if errors.Is(u.finish(), roster.ErrRefused) {
		u.record.exercised["upgrade: refused"]++
	}
	for _, m := range u.machines {
		if m.node != nil && len(u.old()) > 0 && m.node.Meta.Roster().Allows(protocol.Version) {
			u.world.Fail(fmt.Errorf("the version has risen, though %s has the old program", u.old()[0].Name))
		}
	}
}

// raceWithAnOldProgram may end either way: the version stays, or the old program is kept out.
func (u *upgrader) raceWithAnOldProgram() {
	m := u.victim()
	u.director.Go(func() { _ = u.finish() })
	u.sleepBetween(0, 10*time.Millisecond)
	u.install(m, formerProgram())
	u.install(m, protocol.Spoken())
}

func (u *upgrader) putBackTooLate() {
	m := u.victim()
	u.install(m, formerProgram())
	u.sleepBetween(0, 10*time.Second)
	u.install(m, protocol.Spoken())
}

// removeTheLost takes out the stores that are gone for good, as the refusal advises.
func (u *upgrader) removeTheLost() {
	lost := slices.DeleteFunc(u.with(config.Store), func(m *machine) bool { return !m.lost })
	for _, m := range lost {
		m.speaks = protocol.Spoken() // So does its successor.
	}
	for _, m := range lost {
		(&operator{nemesis: u.nemesis}).replace(m)
	}
}

func (u *upgrader) finished() error {
	if !u.mayBeUpgraded { // A finish from here could succeed behind the upgrader's back, who may still put a node back.
		return errors.New("the upgrade has still not replaced every program")
	}
	if !u.over {
		return fmt.Errorf("the upgrade has still not ended: %w", u.finish())
	}
	return u.tell(func(ctx context.Context, g *node.Gateway) error {
		if v := g.Inspector.Status(ctx).Version; v.Cluster != protocol.Version || v.AdoptingShards+len(v.AdoptingNodes) > 0 {
			return fmt.Errorf("the upgrade has not reached every shard and node: %+v", v)
		}
		return nil
	})
}
