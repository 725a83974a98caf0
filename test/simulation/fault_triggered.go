package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/lease"
)

// trigger waits for one call. A fault at a random time would hardly ever fall
// between two steps of a repack, a repair or a deletion.
type trigger struct {
	route    string
	callers  []*machine
	from, to *machine
	fired    chan struct{}
}

func (n *nemesis) fire(from, to string, route rpc.Route) {
	for _, t := range n.triggers {
		caller := slices.IndexFunc(t.callers, func(m *machine) bool { return m.Address == from })
		if t.from == nil && strings.HasPrefix(route.Name, t.route) && caller >= 0 {
			t.from = t.callers[caller]
			t.to = n.machines[slices.IndexFunc(n.machines, func(m *machine) bool { return m.Address == to })]
			close(t.fired)
		}
	}
}

// awaitTrigger returns the two ends of the next call whose route begins so, while it is under way
// or just over; or nil if none is made soon.
func (n *nemesis) awaitTrigger(route string, callers ...config.Role) (from, to *machine) {
	t := &trigger{route: route, callers: n.with(callers...), fired: make(chan struct{})}
	n.triggers = append(n.triggers, t)
	n.director.Wait(context.Background(), t.fired, 30*time.Second)
	n.triggers = slices.DeleteFunc(n.triggers, func(other *trigger) bool { return other == t })
	n.sleepBetween(0, oneOf(n.world, 0, time.Millisecond, 8*time.Millisecond))
	return t.from, t.to
}

func (n *nemesis) triggeredFault() bool {
	type target struct {
		route  string
		caller config.Role
	}
	aim := oneOf(n.world,
		target{"store.Append", config.Gateway}, target{"store.Append", config.Repacker}, target{"store.Read", config.Repacker},
		target{"meta.propose", config.Gateway}, target{"meta.propose", config.Meta}, target{"raft.page", config.Meta},
		target{"store.Seal", config.Meta}, target{"store.Delete", config.Meta}, target{"store.Fetch", config.Meta})
	from, to := n.awaitTrigger(aim.route, aim.caller)
	if from == nil {
		return false
	}
	n.note("ambush of %s from %s to %s", aim.route, from.Name, to.Name)
	if n.world.Chance(0.15) {
		return n.powerCut()
	}
	defer n.disturb(from, to)()
	if n.world.Chance(0.25) {
		_, answers := n.around(from)
		defer n.cut(answers)()
	} else {
		defer n.takeAway([]*machine{oneOf(n.world, from, to)})()
	}
	n.endure()
	return true
}

// delayWriter pauses a writer between its bytes and its commit, until its slab
// has been fenced and perhaps deleted.
func (n *nemesis) delayWriter() bool {
	writer, _ := n.awaitTrigger("store.Append", oneOf(n.world, config.Gateway, config.Gateway, config.Repacker))
	if writer == nil {
		return false
	}
	defer n.disturb(writer)()
	defer n.freeze(writer)()
	n.sleepBetween(lease.Length, lease.Length+15*time.Second)
	return true
}
