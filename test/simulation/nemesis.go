package simulation

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/lease"
)

// nemesis inflicts faults, a few at a time, within the limits of the promises.
type nemesis struct {
	*cluster
	end time.Duration

	// wrongClock is the one machine whose clock may jump.
	wrongClock *machine
	// staleMeta is the one meta node whose disk may have forgotten something.
	staleMeta *machine
	// storeLosses counts the times that a store has lost data.
	storeLosses int
	// cuts holds what each fault is cutting now.
	cuts     []*[]direction
	triggers []*trigger
	// lastStoreLoss is when a store was last lost for good.
	lastStoreLoss time.Duration
	// spared names the kinds of fault that a run does without.
	spared []string
}

// fault inflicts something, and undoes it before it returns. It reports false
// if the limits forbade it.
type fault struct {
	name    string
	inflict func(*nemesis) bool
}

func faults() []fault {
	return []fault{
		{"crash", (*nemesis).crash},
		{"power cut", (*nemesis).powerCut},
		{"pause", (*nemesis).pause},
		{"repacker in trouble", (*nemesis).troubleRepacker},
		{"repacking paused", (*nemesis).pauseRepacking},
		{"ambush", (*nemesis).triggeredFault},
		{"late writer", (*nemesis).delayWriter},
		{"clock jump", (*nemesis).jumpClock},
		{"isolation", (*nemesis).isolate},
		{"one-way cuts", (*nemesis).cutAtRandom},
		{"bad network", (*nemesis).degradeNetwork},
		{"old or empty meta disk", (*nemesis).rollBackMeta},
		{"forgetful majority", (*nemesis).forgetfulMajority},
		{"rotten Raft log", (*nemesis).rotLog},
		{"old or empty store", (*nemesis).rollBackStore},
		{"store lost for good", (*nemesis).loseStore},
		{"rotten slabs", (*nemesis).rotSlabs},
		{"full, slow or failing disk", (*nemesis).sickenDisk},
		{"full cluster", (*nemesis).fillStores},
	}
}

func newNemesis(c *cluster, end time.Duration) *nemesis {
	n := &nemesis{cluster: c, end: end, wrongClock: c.any(config.Meta, oneOf(c.world, config.Meta, config.Store, config.Gateway))}
	c.network.Called = n.fire
	return n
}

// run returns when all is healed. Each seed has only some kinds of fault, and
// so has enough of those to reach what a little of everything would not.
func (n *nemesis) run() {
	share, kinds := oneOf(n.world, 0.1, 0.25, 0.5, 1), slices.DeleteFunc(faults(), func(f fault) bool { return slices.Contains(n.spared, f.name) })
	always := oneOf(n.world, kinds...)
	kinds = append(slices.DeleteFunc(kinds, func(fault) bool { return !n.world.Chance(share) }), always)
	atOnce := oneOf(n.world, 1, 2, 3)
	task.Each(n.director, atOnce, atOnce, func(int) {
		for n.sleepBetween(0, 15*time.Second); n.world.Elapsed() < n.end; n.sleepBetween(0, 10*time.Second) {
			n.sleepIntoBurst()
			kind := oneOf(n.world, kinds...)
			n.note("fault: %s", kind.name)
			if kind.inflict(n) {
				n.record.exercised["fault: "+kind.name]++
			}
		}
	})
	n.sleep(n.end - n.world.Elapsed())
}

// endure lets a fault last: briefly, beyond an election, or beyond every lease
// and the patience of repair.
func (n *nemesis) endure() {
	switch n.world.Rand().IntN(5) {
	case 0:
		n.sleepBetween(0, time.Second)
	case 1:
		n.sleepBetween(lease.Length, 2*lease.Length)
	default:
		n.sleepBetween(time.Second, 15*time.Second)
	}
}

// disturb records that requests may be slow or fail until the result is
// called, and that the given machines may lose their leases.
func (n *nemesis) disturb(cutOff ...*machine) (over func()) {
	d := &disturbance{during: interval{n.world.Elapsed(), never}}
	for _, m := range cutOff {
		d.cutOff, m.touched = append(d.cutOff, m.Name), true
	}
	n.record.disturbances = append(n.record.disturbances, d)
	return func() { d.during.to = n.world.Elapsed() }
}

func (n *nemesis) victim() *machine { return oneOf(n.world, n.machines...) }
