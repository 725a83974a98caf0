// Package simulation runs whole clusters of Quarry's real nodes in the seeded
// world of internal/base/sim, under load and faults, heals them, and checks every
// promise. The seed decides everything, so a failure replays:
//
//	go test ./test/simulation -run 'TestSeeds$' -seed 1234 -log
package simulation

import (
	"errors"
	"io"
	"time"

	"fernhill.example/quarry/internal/base/sim"
)

// Result is what became of one seed.
type Result struct {
	// Err joins the promises that were broken.
	Err error
	// Trace is the same for every run of a seed.
	Trace uint64
	// Simulated is how long the run took in its own world.
	Simulated time.Duration
	// Exercised counts what really happened, by kind.
	Exercised map[string]int
}

// Run simulates one seed. Unless log is nil, it gets every node's log, every
// fault and every request.
func Run(seed uint64, log io.Writer) Result { return run(seed, log, endureFaults) }

func endureFaults(n *nemesis) []func() error {
	n.run()
	return nil
}

// RunReshaping is Run with an operator who changes the members all the while.
func RunReshaping(seed uint64, log io.Writer) Result {
	return run(seed, log, func(n *nemesis) []func() error {
		o := &operator{nemesis: n}
		n.director.Go(o.run)
		n.run()
		return []func() error{o.finished, n.reshaped, n.spread}
	})
}

// RunTrashing is Run in buckets with a trash, and with clients who restore and purge.
func RunTrashing(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.trashing = true
		return direct(c, endureFaults)
	})
}

// RunUpgrading is RunTrashing with an operator who first takes the cluster from the former version to this one, node by node.
func RunUpgrading(seed uint64, log io.Writer) Result { return simulate(seed, log, directUpgrade) }

func directUpgrade(c *cluster) error {
	c.gated, c.trashing = true, true
	c.record.finishing = interval{never, never}
	for _, m := range c.machines {
		m.speaks = formerProgram()
	}
	return direct(c, func(n *nemesis) []func() error {
		u := &upgrader{nemesis: n}
		n.director.Go(u.run)
		n.run()
		return []func() error{u.finished}
	})
}

// RunMisrestoring is Run with an operator who starts all meta nodes on the wrong folders, and later on the right ones.
func RunMisrestoring(seed uint64, log io.Writer) Result {
	return run(seed, log, func(n *nemesis) []func() error {
		n.misrestore()
		return nil
	})
}

// RunRecovered is Run on a cluster that has been through a recovery, and in which one meta node gets back the folder that was given up.
func RunRecovered(seed uint64, log io.Writer) Result {
	return simulate(seed, log, directRecovered)
}

// RunOutages simulates a few faults that outlast the receipts, the leases and the patience of clients.
// The seeds take the kinds of outage in turn, so that a few have them all.
func RunOutages(seed uint64, log io.Writer) Result {
	first := outages()[seed%uint64(len(outages()))]
	return simulate(seed, log, func(c *cluster) error { return directOutages(c, first) })
}

// scenario is what a cluster goes through under load. It returns what must come
// true afterwards, beyond what always must.
type scenario func(*nemesis) (amiss []func() error)

func run(seed uint64, log io.Writer, endure scenario) Result {
	return simulate(seed, log, func(c *cluster) error { return direct(c, endure) })
}

func simulate(seed uint64, log io.Writer, plot func(*cluster) error) Result {
	world := sim.NewWorld(seed)
	record := &record{exercised: map[string]int{}}
	err := world.Run(func(director *sim.Process) {
		if err := plot(newCluster(world, director, record, log)); err != nil {
			world.Fail(err)
		}
	})
	return Result{
		Err:   errors.Join(err, record.check()),
		Trace: world.Trace(), Simulated: world.Elapsed(), Exercised: record.exercised,
	}
}

// direct is the plot of a run whose faults are short.
func direct(c *cluster, endure scenario) error {
	if err := c.found(); err != nil {
		return err
	}
	c.director.Go(c.watchForStorms)
	c.director.Go(c.watchForFalseDeaths)
	end := c.world.Elapsed() + c.world.Between(30*time.Second, 120*time.Second)
	load := newLoad(c, end)
	c.director.Go(load.run)
	return c.settle(load, endure(newNemesis(c, end)))
}

// settle is the end of every run, once all is healed.
func (c *cluster) settle(load *load, first []func() error) error {
	c.note("healed")
	c.director.Go(c.giveUpLostDisks)

	deadline := c.world.Elapsed() + reclaimedWithin
	for _, amiss := range append(first, load.finished, c.resumeIfStranded, c.whole, c.inventoriesAgree, load.cooled, c.repacked, load.tiered, c.repacked, load.timesKept, c.inventoriesAgree, c.usageAgrees) {
		if err := c.await(deadline, amiss); err != nil {
			return err
		}
	}
	if err := load.readAndDeleteAll(); err != nil {
		return err
	}
	if err := c.await(c.world.Elapsed()+reclaimedWithin, c.empty); err != nil {
		return err
	}
	return c.replicasAgree()
}
