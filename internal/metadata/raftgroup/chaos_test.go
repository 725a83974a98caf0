package raftgroup_test

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestChaos")
	seedCount = flag.Uint64("seeds", 20, "how many seeds TestChaos tries")
)

// chaos keeps clients busy while it harms a cluster in every way that the
// rules allow: anything at all, with one disk stale at a time.
type chaos struct {
	*cluster
	backUps map[*node]func()
	stale   *node // its disk was replaced, and it has not been confirmed since
	paused  map[*node]bool
	refused []string // commands that were certainly not applied
	over    bool
}

func runChaos(c *cluster) {
	x := &chaos{cluster: c, backUps: map[*node]func(){}, paused: map[*node]bool{}}
	c.network.Conditions = sim.Conditions{
		ShortestDelay: 100 * time.Microsecond, LongestDelay: 5 * time.Millisecond,
		Loss: 0.02, LostAnswers: 0.02, Duplicates: 0.05, Stragglers: 0.05, StragglerDelay: 3 * time.Second,
	}
	task.All(c.director, x.harm, x.write, x.write, x.write, x.write, x.read, x.read)
	commands := c.converge(c.nodes...)
	for _, command := range x.refused {
		c.check(!slices.Contains(commands, command), "%.8q was refused, and applied", command)
	}
}

func (x *chaos) anyNode() *node { return x.nodes[x.world.Rand().IntN(len(x.nodes))] }

func (x *chaos) write() {
	for ; !x.over; x.sleep(x.world.Between(0, 60*time.Millisecond)) {
		if command, err := x.propose(x.anyNode(), 50); err != nil && !errors.Is(err, raftgroup.ErrUnknown) {
			x.refused = append(x.refused, command)
		}
	}
}

func (x *chaos) read() {
	for ; !x.over; x.sleep(x.world.Between(0, 100*time.Millisecond)) {
		_, _ = x.cluster.read(x.anyNode()) // It checks whatever it is given.
	}
}

func (x *chaos) harm() {
	for range 80 {
		x.sleep(x.world.Between(0, 1500*time.Millisecond))
		if x.stale != nil && x.stale.process.Alive() && x.stale.status().RecoveryState == raftgroup.Confirmed {
			x.stale = nil
		}
		x.strike(x.anyNode())
	}
	x.heal()
	x.network.Conditions = sim.Calm()
	x.over = true
}

func (x *chaos) strike(n *node) {
	switch x.world.Rand().IntN(12) {
	case 0:
		x.crash(n)
	case 1:
		x.crash(n)
		x.revive(n)
	case 2:
		x.backUps[n] = x.backUp(n)
	case 3, 4:
		if restore := x.backUps[n]; restore != nil {
			x.replaceDisk(n, restore)
		}
	case 5:
		x.replaceDisk(n, func() { x.wipe(n) })
	case 6:
		x.paused[n] = true
		n.process.Pause()
	case 7:
		x.isolate(n)
	case 8:
		x.network.Cut(address(n.id), address(x.anyNode().id))
	default:
		x.heal()
	}
}

func (x *chaos) replaceDisk(n *node, replace func()) {
	if x.stale != nil && x.stale != n {
		return
	}
	x.stale = n
	x.crash(n)
	replace()
	x.revive(n)
}

func (x *chaos) revive(n *node) {
	if !n.process.Alive() {
		x.start(n)
	} else if x.paused[n] {
		n.process.Resume()
	}
	x.paused[n] = false
}

func (x *chaos) heal() {
	x.network.Heal()
	for _, n := range x.nodes {
		x.revive(n)
	}
}

func chaosVoters(seed uint64) int { return 3 + 2*int(seed%2) }

func TestChaos(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if _, err := playSeed(seed, chaosVoters(seed), runChaos); err != nil {
			t.Errorf("-first-seed %d -seeds 1: %v", seed, err)
		}
	}
}

func TestSeedDecidesEverything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		first, err := playSeed(seed, chaosVoters(seed), runChaos)
		second, _ := playSeed(seed, chaosVoters(seed), runChaos)
		if err != nil || first != second {
			t.Errorf("seed %d: traces %x and %x, error %v", seed, first, second, err)
		}
	}
}
