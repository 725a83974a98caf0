package simulation

import (
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
)

// RunForgetfulMachine is Run with one whole meta machine that goes back, marks and all, while those that know better are away.
func RunForgetfulMachine(seed uint64, log io.Writer) Result {
	return run(seed, log, func(n *nemesis) []func() error {
		for n.sleepBetween(0, 10*time.Second); n.world.Elapsed() < n.end; n.sleepBetween(0, 5*time.Second) {
			n.withStaleMeta(n.forgetWithMachine)
		}
		return nil
	})
}

// forgetWithMachine is forgetfulMajority where only the panel can notice. If the stores are out of reach
// meanwhile, they witness none of what is forgotten, and a bare majority goes on without it.
func (n *nemesis) forgetWithMachine(forgetful *machine) {
	defer n.disturb(n.with(config.Gateway)...)() // A shard may stop for longer than their leases.
	others := slices.DeleteFunc(n.with(config.Meta), func(m *machine) bool { return m == forgetful })
	n.world.Rand().Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	storesReturn, half := func() {}, len(others)/2
	if n.world.Chance(0.75) {
		var toStores []direction
		for _, store := range n.with(config.Store) {
			store.touched = true
			_, in := n.around(store)
			toStores = append(toStores, in...)
		}
		storesReturn = n.cut(toStores)
		n.sleepBetween(0, 100*time.Millisecond)
	}
	ignorantReturn := n.takeAway(others[:half])
	earlier, identity := storage{forgetful.disk.Clone(), forgetful.state.Crash()}, forgetful.identity.Clone()
	n.sleepBetween(0, 6*time.Second)
	informedReturn := n.takeAway(others[half:])
	n.note("%s goes back with its identity", forgetful.Name)
	forgetful.replace(earlier)
	forgetful.identity = identity
	forgetful.start()
	storesReturn()
	ignorantReturn()
	n.sleepBetween(time.Second, 12*time.Second)
	informedReturn()
}
