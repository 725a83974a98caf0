package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/metadata/witness"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/placement"
)

const (
	cellsChanged       = "chore: a cell is dissolved and made again"
	cellWentBack       = "check: one cell's machines go back, and it stops"
	stoppedAfterASplit = "check: all machines go back to before a split, and stop"
	wentOnAfterASplit  = "check: all machines go back to before a split, and go on"
	disjointPanels     = "check: panels share no store"
)

// RunCells is Run on a cluster of two cells, which an operator keeps making one and two again. So shards
// change all their replicas and all their witnesses. The seeds take three scenarios in turn.
func RunCells(seed uint64, log io.Writer) Result {
	scenarios := []func(*operator){(*operator).regroupAmidFaults, (*operator).goBackAcrossASplit, (*operator).takeOneCellBack}
	return simulate(seed, log, func(c *cluster) error {
		c.machines, c.config.Founders = nil, nil
		c.config.Shards, c.config.Replicas = oneOf(c.world, 2, 3, 4), oneOf(c.world, 3, 5)
		c.add(config.Meta, 2*placement.CellNodes)
		c.add(config.Store, oneOf(c.world, 5, 12, 2*witness.LargestPanel, 2*witness.LargestPanel))
		c.add(config.Gateway, 2)
		c.add(config.Repacker, 1)
		c.note("instead, two cells with %d replicas, %d stores, %d shards", c.config.Replicas, len(c.with(config.Store)), c.config.Shards)
		return direct(c, func(n *nemesis) []func() error {
			o := &operator{nemesis: n}
			n.director.Go(func() {
				if n.sleep(n.end + reclaimedWithin - n.world.Elapsed()); !o.over { // A command is repeated until it succeeds.
					n.world.Fail(o.finished())
				}
			})
			scenarios[seed%uint64(len(scenarios))](o)
			return []func() error{o.finished, n.inCells(2), n.reshaped}
		})
	})
}

func (o *operator) regroupAmidFaults() {
	o.director.Go(func() {
		for o.world.Elapsed() < o.end {
			m := o.any(config.Meta)
			if o.sleepBetween(0, 15*time.Second); o.world.Chance(0.2) {
				oneOf(o.world, o.replace, o.replaceDead)(m)
				continue
			}
			o.retryOn(m, members.Operator.Drain)
			o.sleepBetween(0, oneOf(o.world, 2*time.Second, 20*time.Second))
			o.retryOn(m, members.Operator.Undrain)
			o.record.exercised[cellsChanged]++
		}
		o.over = true
	})
	o.nemesis.run()
}

// goBackAcrossASplit takes all meta machines back to when there was one cell. Its panel may be cut off at
// any step of the change, and is then all that the old machines can reach, so that no other store can object for it.
func (o *operator) goBackAcrossASplit() {
	defer o.disturb(o.machines...)()
	for o.world.Elapsed() < o.end {
		m := o.any(config.Meta)
		o.retryOn(m, members.Operator.Drain)
		former := o.awaitCells(1).PlannedPanel(0)
		o.retryOn(m, members.Operator.Undrain)
		swap, heal, entering := copyMachines(o.with(config.Meta)), func() {}, map[uint32][]string{}
		if o.sleepBetween(0, 3*time.Second); o.world.Chance(0.8) {
			heal = o.cutStores(func(store string) bool { return slices.Contains(former, store) })
			o.sleep(100 * time.Millisecond)
			later := copyMachines(o.with(config.Meta))
			if replicas, err := o.replicasWithPanels(); err == nil && allNeed(replicas, former) { // The former panel has nothing against this copy, unless it is told.
				swap, entering = later, enteringStores(replicas, former)
			}
		}
		o.sleepBetween(0, oneOf(o.world, time.Second, 40*time.Second))
		o.note("the machines go back to before the split")
		swap()
		heal()
		heal = o.cutStores(func(store string) bool { return !slices.Contains(former, store) })
		o.sleep(15 * time.Second)
		if status, _ := o.status(); status.OutdatedGroups > 0 {
			o.record.exercised[stoppedAfterASplit]++
			o.note("the right machines are back")
			swap()
			heal()
			continue
		}
		// The former panel knows of nothing later, so nothing later may have been acknowledged.
		o.record.exercised[wentOnAfterASplit]++
		heal()
		if o.sleep(15 * time.Second); len(entering) > 0 {
			o.giveUpWhatNewMembersKnow(entering)
		}
	}
	o.over = true
}

// giveUpWhatNewMembersKnow follows a copy with a joint panel. Its new members were within reach after the copy, and may have heard
// of changes that no client has. A group then stops, as docs/guarantees.md says. The checkers allow the recovery no loss.
func (o *operator) giveUpWhatNewMembersKnow(entering map[uint32][]string) {
	if status, _ := o.status(); status.OutdatedGroups == 0 {
		return
	}
	replicas, _ := o.replicasWithPanels() // The checks at the end notice a cluster that does not answer.
	for _, g := range replicas {
		if g.Objection >= timeline.Objection_OBJECTION_OUTDATED && !slices.Contains(entering[g.Group], g.ObjectingStore) {
			o.world.Fail(fmt.Errorf("%s stops group %d, though it was not entering its panel", g.ObjectingStore, g.Group))
		}
	}
	o.record.exercised["check: what only a panel's new members know is given up"]++
	o.note("the operator gives up what only the new members know")
	if err := o.tell(func(ctx context.Context, g *node.Gateway) error { return g.Operator().AcceptLoss(ctx) }); err != nil {
		o.world.Fail(err)
	}
}

func (c *cluster) metaReports() ([]*inspect.Report, error) {
	return ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) ([]*inspect.Report, error) {
		return g.Inspector.Reports(ctx, g.Meta.Roster().WithRole(config.Meta)), nil
	})
}

func (c *cluster) replicasWithPanels() (replicas []*inspect.GroupReport, _ error) {
	reports, err := c.metaReports()
	for _, r := range reports {
		for _, g := range r.GetGroups() {
			if g.Panel != nil {
				replicas = append(replicas, g)
			}
		}
	}
	return replicas, err
}

// enteringStores returns the new members of each joint panel, by its group.
func enteringStores(replicas []*inspect.GroupReport, former []string) map[uint32][]string {
	entering := map[uint32][]string{}
	for _, g := range replicas {
		if witness.IsJoint(g.Panel) {
			entering[g.Group] = slices.DeleteFunc(slices.Clone(g.Panel.Members), func(store string) bool { return slices.Contains(former, store) })
		}
	}
	return entering
}

// allNeed reports whether no replica has left a panel for good.
func allNeed(replicas []*inspect.GroupReport, stores []string) bool {
	return !slices.ContainsFunc(replicas, func(g *inspect.GroupReport) bool {
		return !slices.Equal(g.Panel.Members, stores) && !slices.Equal(g.Panel.Former, stores)
	})
}

// cutStores parts some stores from all meta nodes.
func (n *nemesis) cutStores(isCut func(store string) bool) (heal func()) {
	var ways []direction
	for _, store := range n.with(config.Store) {
		for _, meta := range n.with(config.Meta) {
			if isCut(store.Name) {
				ways = append(ways, direction{store, meta}, direction{meta, store})
			}
		}
	}
	return n.cut(ways)
}

func (o *operator) takeOneCellBack() {
	defer o.disturb(o.machines...)()
	current, cell := o.awaitCells(2), oneOf[uint32](o.world, 0, 1)
	swap := copyMachines(slices.DeleteFunc(o.with(config.Meta), func(m *machine) bool { return !current.InCell(m.ID, cell) }))
	o.change()
	o.sleepBetween(3*time.Second, 20*time.Second) // The stores then have it as a position, and not only as a tail.
	o.note("the machines of cell %d go back", cell)
	swap()
	o.sleepBetween(0, time.Minute)
	own := len(slices.DeleteFunc(slices.Clone(current.CellPlan.Homes), func(home uint32) bool { return home != cell }))
	if err := o.await(o.world.Elapsed()+time.Minute, func() error {
		if status, _ := o.status(); status.OutdatedGroups != own {
			return fmt.Errorf("a cell of %d groups has gone back, but the status has %d: %+v", own, status.OutdatedGroups, status.Problems)
		}
		return nil
	}); err != nil {
		o.world.Fail(err)
	}
	o.record.exercised[cellWentBack]++
	swap()
	o.over = true
}

func (c *cluster) awaitCells(count uint32) *roster.Roster {
	if err := c.await(c.world.Elapsed()+5*time.Minute, c.inCells(count)); err != nil {
		c.world.Fail(err)
	}
	current, err := c.roster()
	if err != nil {
		c.world.Fail(err)
	}
	return current
}

// inCells holds that nothing is left to move, that each group has its cell's panel, and that no store is in two while another is in none.
func (c *cluster) inCells(count uint32) func() error {
	return func() error {
		return c.tell(func(ctx context.Context, g *node.Gateway) error {
			list, err := g.Operator().List(ctx)
			current := g.Meta.Roster()
			if err != nil || !list.GroupsSettled || current.Cells() != count {
				return fmt.Errorf("the groups have not settled in %d cells: %v, %v: %w", count, current.CellPlan, current.Groups, err)
			}
			leaders := inspect.Leaders(g.Inspector.Reports(ctx, current.WithRole(config.Meta)))
			var panels witness.Quorum
			for group := range uint32(len(current.Groups)) {
				panel, plan := leaders[group].GetPanel(), current.PlannedPanel(current.HomeOf(group))
				if panels = panels.And(panel); witness.IsJoint(panel) || !slices.Equal(panel.GetMembers(), plan) {
					return fmt.Errorf("group %d has the panel %v, and its cell %v", group, panel, plan)
				}
			}
			stores, seats := current.Able(config.Store), int(count)*len(current.PlannedPanel(0))
			if len(panels.Stores()) < min(len(stores), seats) {
				return fmt.Errorf("the panels %v share more of %d stores than they must", panels, len(stores))
			} else if count > 1 && len(panels.Stores()) == seats {
				c.record.exercised[disjointPanels]++
			}
			return nil
		})
	}
}
