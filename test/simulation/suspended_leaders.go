package simulation

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
)

const stampChecked = "check: the stamp of a write that met a suspended meta node"

// RunSuspendedLeaders is Run on a network with jitter, where the followers answer checks of the time in any order, or not at all.
// Meta nodes stand still with their clocks just as a write comes, or one clock is wrong. No write may be stamped before its request.
func RunSuspendedLeaders(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.onGrid, c.suspending = c.world.Chance(0.7), true
		return direct(c, suspendLeaders)
	})
}

func suspendLeaders(n *nemesis) []func() error {
	defer n.disturb()()
	n.network.Conditions = sim.Conditions{
		ShortestDelay: time.Millisecond, LongestDelay: oneOf(n.world, 2*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond),
		Loss: oneOf(n.world, 0, 0.01), Duplicates: 0.01, Stragglers: 0.01, StragglerDelay: 50 * time.Millisecond,
	}
	n.touchAll()
	for n.sleep(3 * time.Second); n.world.Elapsed() < n.end; n.sleepBetween(3*time.Second, 5*time.Second) {
		if n.world.Chance(0.1) {
			n.jumpClock()
		} else {
			n.suspendBriefly()
		}
	}
	n.network.Conditions = sim.Calm()
	return nil
}

// suspendBriefly is mostly over before the followers elect another leader, so that what the sleeper stamps is committed.
func (n *nemesis) suspendBriefly() {
	m := n.any(config.Meta)
	defer n.disturb(m)()
	n.stamping = true
	n.sleepBetween(0, clockError)
	n.note("%s is suspended", m.Name)
	resume := m.process.Suspend()
	n.sleepBetween(2*clockError, oneOf(n.world, 3*clockError, 3*clockError, 2*time.Second))
	resume()
	n.sleep(clockError)
	n.stamping = false
	m.process.SetSkew(m.skew)
}

// checkStamps has some writers, as one that waits for the sleeper sends nothing more.
func (l *load) checkStamps() {
	const writers = 8
	task.Each(l.director, writers, writers, func(writer int) {
		name := fmt.Sprint("default/stamped/", writer)
		for count := 0; l.world.Elapsed() < l.end; l.sleepBetween(0, 4*clockError) {
			if !l.stamping {
				continue
			}
			if count++; count == 1 {
				l.leftovers = append(l.leftovers, name)
			}
			sent := l.world.Elapsed()
			a := l.retry(&operation{kind: kindChange, data: []byte("x"), request: files.Request{Name: name, IdempotencyKey: strconv.Itoa(count)}})
			if a.err != nil || trueTime(a.info.ModifiedAt) < sent-clockError {
				l.world.Fail(fmt.Errorf("a write that was sent at %v is refused, or stamped before its request: {%v} %w", sent, a.info, a.err))
			}
			l.record.exercised[stampChecked]++
		}
	})
}
