package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/witness"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/placement"
)

// mostMetas keeps a world small enough to run by the thousand.
const mostMetas = 7

// operator changes the cluster's members while the faults go on. It gives no
// excuse for a slow answer, unless it kills a node.
type operator struct {
	*nemesis
	over bool
	// replicas is zero until it has changed them.
	replicas int
}

// operatorTask is one change of members, carried through to its end.
type operatorTask struct {
	name string
	do   func(*operator)
}

func operatorTasks() []operatorTask {
	return []operatorTask{
		{"add a store", func(o *operator) { o.add(o.any(config.Store)) }},
		{"add a meta node", (*operator).addMeta},
		{"replace a store", func(o *operator) { o.replace(o.any(config.Store)) }},
		{"replace a meta node", func(o *operator) { o.replace(o.any(config.Meta)) }},
		{"replace a dead store", func(o *operator) { o.replaceDead(o.any(config.Store)) }},
		{"replace a dead meta node", func(o *operator) { o.replaceDead(o.any(config.Meta)) }},
		{"replace all meta nodes", (*operator).replaceAllMetas},
		{"change the replicas", (*operator).changeReplicas},
		{"call off a drain", (*operator).callOffDrain},
	}
}

func (o *operator) run() {
	for o.sleepBetween(0, 10*time.Second); o.world.Elapsed() < o.end; o.sleepBetween(0, 10*time.Second) {
		next := oneOf(o.world, operatorTasks()...)
		o.note("chore: %s", next.name)
		next.do(o)
		o.record.exercised["chore: "+next.name]++
	}
	if o.lastRackOfThree() { // One new store must do, as writes go on in two racks.
		stores := o.with(config.Store)
		o.add(stores[slices.IndexFunc(stores, func(m *machine) bool { return m.lost })])
	}
	for !o.outlivesARack(nil) && len(o.metasByRack(nil)) >= 3 { // As the status advises.
		o.addMetaInANewRack()
	}
	o.over = true
}

// lastRackOfThree reports whether so many racks were lost for good that writes
// must wait for a new store, as no slab may lie wholly in the one that is left.
func (o *operator) lastRackOfThree() bool {
	all, left := map[string]bool{}, map[string]bool{}
	for _, m := range o.with(config.Store) {
		if all[m.Rack] = true; !m.lost {
			left[m.Rack] = true
		}
	}
	return len(all) >= placement.Copies && len(left) == 1
}

func (o *operator) finished() error {
	if o.over {
		return nil
	}
	list, err := o.members()
	return errors.Join(fmt.Errorf("a change of members has still not ended: %+v", list), err)
}

func (c *cluster) members() (members.Membership, error) {
	return ask(c.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (members.Membership, error) {
		return g.Operator().List(ctx)
	})
}

func (o *operator) command(work func(members.Operator, context.Context) error) error {
	return o.tell(func(ctx context.Context, g *node.Gateway) error { return work(g.Operator(), ctx) })
}

func (o *operator) retry(work func(members.Operator, context.Context) error) {
	for err := o.command(work); err != nil; err = o.command(work) {
		if errors.Is(err, members.ErrAllEmptied) {
			o.vouchForFolders()
		}
		o.sleep(time.Second)
		o.replaceLostStores()
		o.recoverIfMostOfAPanelIsLost()
		if o.world.Elapsed() > o.end+2*time.Minute {
			_ = o.resumeIfStranded()
		}
	}
}

// retryOn is retry for a command about one node. The cluster need not know one that was lost before it was seen to join.
func (o *operator) retryOn(m *machine, command func(members.Operator, context.Context, string) error) {
	o.retry(func(by members.Operator, ctx context.Context) error {
		if err := command(by, ctx, m.Name); !m.unlisted || !errors.Is(err, members.ErrNoSuchNode) {
			return err
		}
		return nil
	})
}

// vouchForFolders does what a refused removal advises. No disk that was replaced ever returns here.
func (o *operator) vouchForFolders() {
	o.note("the operator vouches for the stores' folders")
	for _, m := range o.with(config.Store) {
		if m.running() {
			m.process.Go(func() { _ = m.disk.Mount(m.process).Remove("WITNESS.emptied") }) // Or the removal is refused again.
		}
	}
}

// add starts a node like another. It knows the founders, who may be gone, and the present meta nodes.
func (o *operator) add(like *machine) {
	id := uint64(len(o.machines) + 1)
	name := fmt.Sprintf("%s-new-%d", like.Role, id)
	m := &machine{
		Founder: config.Founder{ID: id, Name: name, Role: like.Role, Rack: like.Rack, Address: name},
		cluster: o.cluster, storage: newStorage(o.world), identity: o.world.NewDisk(), speaks: like.speaks,
	}
	for _, meta := range o.with(config.Meta) {
		m.contacts = append(m.contacts, rpc.Target{Role: string(config.Meta), Name: meta.Name, Address: meta.Address}.String())
	}
	if m.Role == config.Meta && o.world.Chance(0.5) {
		m.Rack = name
	}
	o.machines = append(o.machines, m)
	m.start()
	for list, _ := o.members(); !slices.ContainsFunc(list.Nodes, func(n members.Member) bool { return n.Name == name }); list, _ = o.members() {
		if m.lost { // It will never join.
			m.succeeded, m.unlisted = true, true
			o.add(like)
			return
		}
		o.sleep(time.Second)
		o.recoverIfMostOfAPanelIsLost()
	}
}

// recoverIfMostOfAPanelIsLost does what the status advises when no majority of a
// panel will ever answer again. The folders are current, so the checks still allow no loss.
func (o *operator) recoverIfMostOfAPanelIsLost() {
	if o.world.Elapsed() < o.end+2*time.Minute {
		return
	}
	_ = o.tell(func(ctx context.Context, g *node.Gateway) error {
		known := g.Meta.Roster()
		objections := inspect.Objections(known, g.Operator().Reports(ctx, known.Nodes))
		lost := false
		mayReturn := func(store string) bool {
			return !slices.ContainsFunc(o.machines, func(m *machine) bool { return m.lost && m.Name == store })
		}
		for _, report := range objections {
			if report.Objection != timeline.Objection_OBJECTION_TOO_FEW_STORES {
				return nil
			}
			lost = lost || !witness.QuorumOf(report.Panel).MetBy(mayReturn)
		}
		if !lost {
			return nil
		}
		o.record.exercised["check: most of a panel lost"]++
		if o.lastStoreLoss > 0 { // That fault has lasted until now.
			o.record.disturbances = append(o.record.disturbances, &disturbance{during: interval{o.lastStoreLoss, o.world.Elapsed()}, stopsGroups: true})
		}
		return g.Operator().AcceptLoss(ctx)
	})
}

func (o *operator) addMeta() {
	if len(o.with(config.Meta)) < mostMetas {
		o.add(o.any(config.Meta))
	}
}

func (o *operator) addMetaInANewRack() {
	o.add(&machine{Founder: config.Founder{Role: config.Meta, Rack: fmt.Sprint("new-rack-", len(o.machines))}})
}

// metasByRack counts the meta nodes but for one, which may be nil.
func (o *operator) metasByRack(but *machine) map[string]int {
	counts := map[string]int{}
	for _, m := range o.with(config.Meta) {
		if m != but {
			counts[m.Rack]++
		}
	}
	return counts
}

// outlivesARack reports whether the replicas fit on the meta nodes but for one, with no majority in a rack.
func (o *operator) outlivesARack(but *machine) bool {
	replicas := cmp.Or(o.replicas, o.config.Replicas)
	return o.seats(but, replicas) >= replicas || replicas == 1
}

func (o *operator) seats(but *machine, replicas int) (seats int) {
	for _, count := range o.metasByRack(but) {
		seats += min(count, replicas/2)
	}
	return seats
}

// replaceLostStores gives a drain that waits for room what it waits for.
func (o *operator) replaceLostStores() {
	for _, m := range o.with(config.Store) {
		if m.lost && !m.succeeded && !m.held {
			m.succeeded = true
			o.add(m)
		}
	}
}

func (o *operator) replace(old *machine) {
	old.succeeded = true
	if o.add(old); o.outlivesARack(nil) && !o.outlivesARack(old) { // The drain would be refused, with this advice.
		o.addMetaInANewRack()
	}
	o.retryOn(old, members.Operator.Drain)
	old.excluded = true
	o.retryOn(old, members.Operator.Remove)
	o.note("%s is removed", old.Name)
	old.removed = true
	// One that was lost meanwhile was drawn while this one still counted.
	if left := slices.DeleteFunc(o.with(config.Store), func(m *machine) bool { return m.lost }); len(left) < placement.Copies {
		o.replaceLostStores()
	}
}

// replaceDead keeps a node down until it has been removed, and then lets it come
// back with all that it knew. It comes back sooner if the cluster cannot do without
// it, as when another of three replicas is back on an empty disk.
func (o *operator) replaceDead(old *machine) {
	over := o.disturb(o.with(config.Gateway)...)
	old.cutPower()
	old.held = true
	release := func() {
		if old.held {
			old.held = false
			old.start()
			over()
		}
	}
	o.director.Go(func() {
		o.sleep(max(o.end-o.world.Elapsed(), 0) + time.Minute)
		release()
	})
	if o.replace(old); old.held {
		o.record.exercised["check: a removed node came back"]++
	}
	release()
}

func (o *operator) replaceAllMetas() {
	for _, m := range o.with(config.Meta) {
		o.replace(m)
	}
}

func (o *operator) changeReplicas() {
	count := oneOf(o.world, 3, 5)
	for len(o.with(config.Meta)) < count {
		o.addMeta()
	}
	for o.outlivesARack(nil) && o.seats(nil, count) < count { // The change would be refused, with this advice.
		o.addMetaInANewRack()
	}
	o.retry(func(by members.Operator, ctx context.Context) error { return by.SetReplicas(ctx, count) })
	o.replicas = count
}

func (o *operator) callOffDrain() {
	m := o.any(config.Meta, config.Store)
	err := o.command(func(by members.Operator, ctx context.Context) error { return by.Drain(ctx, m.Name) })
	if errors.Is(err, members.ErrRefused) {
		o.record.exercised["check: a drain was refused"]++
	}
	o.sleepBetween(0, oneOf(o.world, time.Second, 10*time.Second))
	if err != nil {
		o.sleep(time.Minute) // It may still be on its way.
	}
	o.retryOn(m, members.Operator.Undrain)
}
