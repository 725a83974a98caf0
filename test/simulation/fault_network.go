package simulation

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
)

// longestDelay is the longest that a bad network holds a message back.
const longestDelay = 3 * time.Second

// direction is one way between two machines.
type direction struct{ from, to *machine }

func (n *nemesis) cut(directions []direction) (repair func()) {
	for _, d := range directions {
		n.note("cut %s to %s", d.from.Name, d.to.Name)
		n.network.Cut(d.from.Address, d.to.Address)
	}
	n.cuts = append(n.cuts, &directions)
	return func() {
		n.cuts = slices.DeleteFunc(n.cuts, func(cut *[]direction) bool { return cut == &directions })
		if slices.ContainsFunc(directions, n.cutBetweenMetas) {
			n.touchAll() // This may give an isolated leader its quorum back, and nothing else.
		}
		n.note("mend %d cuts", len(directions))
		for _, d := range directions {
			n.network.Reconnect(d.from.Address, d.to.Address)
		}
	}
}

// cutBetweenMetas reports whether a way joins two meta nodes, and some fault is still cutting it.
func (n *nemesis) cutBetweenMetas(d direction) bool {
	return d.from.Role == config.Meta && d.to.Role == config.Meta &&
		slices.ContainsFunc(n.cuts, func(cut *[]direction) bool { return slices.Contains(*cut, d) })
}

// around returns the ways out of a machine and the ways into it.
func (n *nemesis) around(m *machine) (out, in []direction) {
	for _, other := range n.machines {
		if other != m {
			out, in = append(out, direction{m, other}), append(in, direction{other, m})
		}
	}
	return out, in
}

// isolate makes a machine mute, deaf or both.
func (n *nemesis) isolate() bool {
	m := n.victim()
	out, in := n.around(m)
	defer n.disturb(m)()
	defer n.cut(oneOf(n.world, out, in, append(out, in...)))()
	n.endure()
	return true
}

func (n *nemesis) cutAtRandom() bool {
	var directions []direction
	var ends []*machine
	for range oneOf(n.world, 2, 6, 20) {
		if d := (direction{n.victim(), n.victim()}); d.from != d.to {
			directions, ends = append(directions, d), append(ends, d.from, d.to)
		}
	}
	defer n.disturb(ends...)()
	defer n.cut(directions)()
	n.endure()
	return true
}

func (n *nemesis) degradeNetwork() bool {
	defer n.disturb()()
	sometimes := func() float64 { return oneOf(n.world, 0, 0.01, 0.1) }
	n.network.Conditions = sim.Conditions{
		LongestDelay: oneOf(n.world, time.Millisecond, 30*time.Millisecond),
		Loss:         sometimes(), LostAnswers: 2 * sometimes(), Duplicates: sometimes(),
		Stragglers: sometimes(), StragglerDelay: longestDelay,
	}
	n.touchAll()
	n.note("network: %+v", n.network.Conditions)
	n.endure()
	n.network.Conditions = sim.Calm()
	return true
}
