package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/node"
)

// giveUpLostDisks is the operator of a cluster in which a meta node and a store have both lost their disks for good, the second
// before the first had healed. Nobody else can rule out that only those two knew of a write. The checkers allow the recovery no loss.
func (c *cluster) giveUpLostDisks() {
	awaitsDisks := func(p inspect.Problem) bool { return strings.Contains(p.What, "the only node to know of a write") }
	for c.lastLoss(config.Meta) > 0 && c.lastLoss(config.Store) > 0 {
		c.sleep(time.Minute)
		status, err := c.status()
		if c.note("the operator reads the status: %v", err); !slices.ContainsFunc(status.Problems, awaitsDisks) {
			continue
		}
		meta, store := c.lastLoss(config.Meta), c.lastLoss(config.Store)
		began := max(meta, store, c.record.unansweredSince(c.world.Elapsed()))
		if c.record.healedWithin(interval{min(meta, store), began}) {
			c.world.Fail(errors.New("the groups wait for two lost disks, although one loss had healed before they stopped"))
			return
		}
		c.note("the operator gives up the lost disks")
		c.record.exercised["check: lost disks given up"]++
		_ = c.tell(func(ctx context.Context, g *node.Gateway) error { return g.Operator().AcceptLoss(ctx) }) // The next round tries again.
		stop := &disturbance{during: interval{began, c.world.Elapsed()}}
		for _, m := range c.with(config.Gateway) { // A stopped shard renews no lease.
			stop.cutOff = append(stop.cutOff, m.Name)
		}
		c.record.disturbances = append(c.record.disturbances, stop)
	}
}

func (c *cluster) lastLoss(role config.Role) (at time.Duration) {
	for _, m := range c.with(role) {
		at = max(at, m.forgotAt)
	}
	return at
}

// healedWithin reports whether the cluster was seen to be whole in some time, or was left alone for long enough that it had to be.
func (r *record) healedWithin(during interval) bool {
	within := func(at time.Duration) bool { return during.from < at && at < during.to }
	return slices.ContainsFunc(r.wholeAt, within) || slices.ContainsFunc(r.disturbances, func(d *disturbance) bool {
		calm := min(d.during.to, during.to) + aftermath + 1
		return within(calm) && !r.disturbed(interval{calm, calm})
	})
}

// unansweredSince returns when clients met the stop that lasts until now: with the first request for a name that has had no answer since.
// If the clients had ended before it, that is the last time at which the cluster was seen to serve.
func (r *record) unansweredSince(now time.Duration) time.Duration {
	answered, served, met := map[string]bool{}, time.Duration(0), false
	for _, at := range r.wholeAt {
		served = max(served, at+1)
	}
	for _, o := range slices.Backward(r.operations) {
		switch name := o.request.Name; {
		case o.kind != kindChange && o.kind != kindRead:
		case o.answered != 0 && o.conclusive():
			answered[name], served = true, max(served, o.during.to)
		case !answered[name]:
			now, met = min(now, o.during.from), true
		}
	}
	if !met {
		return served
	}
	return now
}
