package simulation

import (
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	wentOnFromTails = "check: whole machines go back by a write, and go on"
	stoppedInstead  = "check: whole machines go back by a write, and stop"
)

// RunLastMoment is Run with meta machines that all go back, again and again, to just before a write that has been acknowledged.
func RunLastMoment(seed uint64, log io.Writer) Result {
	return run(seed, log, func(n *nemesis) []func() error {
		n.staleMeta, n.storeLosses = n.with(config.Meta)[0], placement.Copies-1 // No other fault may make a node forget.
		defer n.disturb(n.with(config.Gateway)...)()
		for n.sleepBetween(0, 10*time.Second); n.world.Elapsed() < n.end; n.sleepBetween(0, 10*time.Second) {
			n.goBackByAWrite()
		}
		return nil
	})
}

// goBackByAWrite leaves the machines on their copies unless the status refuses those. The usual checkers then see whether the write is lost.
func (n *nemesis) goBackByAWrite() {
	n.awaitTrigger("meta.propose", config.Gateway)
	swap, copied := copyMachines(n.with(config.Meta)), n.record.nextEvent()
	acknowledged := func(o *operation) bool { return o.kind == kindChange && o.answered > copied && o.err == nil }
	recent := max(len(n.record.operations)-100, 0)
	for waited := 0; waited < 2000 && !slices.ContainsFunc(n.record.operations[recent:], acknowledged); waited++ {
		n.sleep(time.Millisecond)
	}
	n.note("the machines go back by a write")
	if swap(); n.world.Chance(0.5) {
		for _, m := range n.with(config.Store) {
			m.cutPower()
			m.start()
		}
	}
	if n.sleep(10 * time.Second); n.saysOutdated() != nil {
		n.record.exercised[wentOnFromTails]++
		return
	}
	n.record.exercised[stoppedInstead]++
	n.note("the right machines are back")
	swap()
}

// copyMachines returns a function that restarts some meta nodes on copies of their present folders and identities. A second call undoes that.
func copyMachines(metas []*machine) (swap func()) {
	var folders []storage
	var identities []*sim.Disk
	for _, m := range metas {
		folders, identities = append(folders, storage{m.disk.Clone(), m.state.Crash()}), append(identities, m.identity.Clone())
	}
	return func() {
		for _, m := range metas {
			m.cutPower()
		}
		for i, m := range metas {
			m.storage, folders[i], m.identity, identities[i] = folders[i], m.storage, identities[i], m.identity
			m.start()
		}
	}
}
