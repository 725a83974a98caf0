package simulation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/placement"
)

// outage is a fault that lasts for minutes.
type outage struct {
	name string
	// begin is told when the outage will end.
	begin func(n *nemesis, until time.Duration) (end func())
	// tolerated is set if writes must go on meanwhile.
	tolerated bool
	// destroys is set if stores lose their data, so that no other fault may make them.
	destroys bool
	// alone is set if no other fault may come meanwhile.
	alone bool
}

func outages() []outage {
	return []outage{
		{name: "frozen gateway", begin: (*nemesis).freezeWriter},
		{name: "frozen meta node", begin: (*nemesis).freezeMeta, tolerated: true},
		{name: "calls that arrive late", begin: (*nemesis).delayCalls, tolerated: true},
		{name: "slow, hung or full meta disk", begin: (*nemesis).sickenMetaDisk, tolerated: true},
		{name: "one-way cut", begin: (*nemesis).cutOneWay, tolerated: true},
		{name: "stopped shard", begin: (*nemesis).stopShard},
		{name: "absent machines", begin: (*nemesis).keepAway},
		{name: "full cluster", begin: (*nemesis).keepFull},
		{name: "disks that die in turn", begin: (*nemesis).killDisks, destroys: true},
		{name: "upload that outlasts disks", begin: (*nemesis).replaceDisksUnderUpload, destroys: true},
		{name: "disks from long before", begin: (*nemesis).keepBackups},
		{name: "suspended meta node", begin: (*nemesis).suspendMeta, tolerated: true, alone: true},
	}
}

func (o outage) combines() bool { return !o.destroys && !o.alone }

// with returns an outage in which another begins and ends at about the same times.
func (o outage) with(other outage) outage {
	return outage{name: o.name, begin: func(n *nemesis, until time.Duration) func() {
		ends := []func(){o.begin(n, until)}
		n.sleepBetween(0, 10*time.Second)
		n.note("outage: also %s", other.name)
		ends = append(ends, other.begin(n, until))
		return func() {
			first := n.world.Rand().IntN(2)
			ends[first]()
			n.sleepBetween(0, oneOf(n.world, time.Second, 2*time.Minute))
			ends[1-first]()
		}
	}}
}

// directOutages is the plot of a run with one or two outages. Clients and the short faults are
// busy as each begins and ends, and there is a lull in between.
func directOutages(c *cluster, first outage) error {
	c.long = true
	c.spreadGroups()
	if err := c.found(); err != nil {
		return err
	}
	c.director.Go(c.watchForStorms)
	load, n := newLoad(c, never), newNemesis(c, 0)
	c.director.Go(load.run)
	chosen := []outage{first, oneOf(c.world, outages()...)}[:oneOf(c.world, 1, 1, 2)]
	if slices.ContainsFunc(chosen, func(o outage) bool { return o.destroys }) {
		n.storeLosses = placement.Copies - 1
	}
	rough := c.world.Chance(0.5)
	for _, o := range chosen {
		if other := oneOf(c.world, outages()...); rough && o.combines() && other.combines() && c.world.Chance(0.7) {
			o = o.with(other)
		}
		if err := n.suffer(o, rough && !o.alone); err != nil {
			return err
		}
	}
	load.end = c.world.Elapsed()
	return c.settle(load, nil)
}

// spreadGroups draws the meta nodes anew, so that most clusters have more of them than replicas.
func (c *cluster) spreadGroups() {
	stores := len(c.with(config.Store))
	c.machines, c.config.Founders = nil, nil
	c.config.Shards, c.config.Replicas = oneOf(c.world, 1, 2, 3, 4), oneOf(c.world, 3, 3, 3, 5)
	c.add(config.Meta, c.config.Replicas+oneOf(c.world, 0, 1, 2, 2))
	c.add(config.Store, stores)
	c.add(config.Gateway, 2)
	c.add(config.Repacker, 1)
	c.note("instead: %d meta nodes, %d replicas, %d shards", len(c.with(config.Meta)), c.config.Replicas, c.config.Shards)
}

// suffer goes through one outage. If it is rough, short faults surround its beginning and its end.
func (n *nemesis) suffer(o outage, rough bool) error {
	amidLoad := func(event func()) {
		n.lull, n.end = false, n.world.Elapsed()+25*time.Second
		task.All(n.director, func() {
			n.sleepBetween(5*time.Second, 15*time.Second)
			n.sleepIntoBurst()
			event()
		}, func() {
			if rough {
				n.run()
			}
			n.sleep(n.end - n.world.Elapsed())
			n.lull = true
		})
	}
	defer func() { n.lull = false }()
	defer n.disturb(n.with(config.Gateway)...)()
	until := n.world.Elapsed() + oneOf(n.world, n.world.Between(2*time.Minute, 12*time.Minute), n.world.Between(12*time.Minute, 17*time.Minute))
	var end func()
	amidLoad(func() {
		n.note("outage: %s, until %v", o.name, until)
		end = o.begin(n, until)
	})
	for n.world.Elapsed() < until {
		n.sleep(min(time.Minute, until-n.world.Elapsed()))
		if o.tolerated && !rough {
			if err := n.keepsServing(); err != nil {
				return fmt.Errorf("the writes stop in an outage (%s): %w", o.name, err)
			}
		}
	}
	amidLoad(func() {
		n.note("the outage ends")
		end()
	})
	n.record.exercised["outage: "+o.name]++
	if o.destroys {
		defer n.vouchForFolders()
	}
	return n.awaitRepair()
}

// keepsServing writes through each gateway, to enough names to meet most shards.
func (n *nemesis) keepsServing() error {
	for i, gateway := range slices.Repeat(n.with(config.Gateway), 3) {
		name := fmt.Sprint("default/probe-", i)
		write := &operation{kind: kindChange, data: []byte(name), request: files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}
		_, err := ask(gateway, aftermath, func(ctx context.Context, g *node.Gateway) (answer, error) { return n.serve(ctx, g, write) })
		if err != nil {
			return fmt.Errorf("%s: %w", gateway.Name, err)
		}
	}
	n.record.exercised["check: writes go on in an outage"]++
	return nil
}

func (n *nemesis) freezeWriter(time.Duration) (end func()) {
	m, _ := n.awaitTrigger(oneOf(n.world, "store.Append", "meta.propose"), config.Gateway)
	return n.freeze(cmp.Or(m, n.anyGateway()))
}

func (n *nemesis) freezeMeta(time.Duration) (end func()) {
	_, m := n.awaitTrigger("meta.propose", config.Gateway)
	return n.freeze(cmp.Or(m, n.any(config.Meta)))
}

// suspendMeta stops a machine with its clocks. Its wall clock is set right some time after it has woken.
func (n *nemesis) suspendMeta(time.Duration) (end func()) {
	m := n.any(config.Meta)
	n.note("%s is suspended", m.Name)
	resume := m.process.Suspend()
	return func() {
		resume()
		n.endure()
		m.process.SetSkew(m.skew)
	}
}

// keepBackups gives a meta node and a store the disks that they had when the outage began.
func (n *nemesis) keepBackups(time.Duration) (end func()) {
	backups := map[*machine]storage{}
	for _, m := range n.with(config.Meta, config.Store) {
		backups[m] = storage{m.disk.Clone(), m.state.Crash()}
	}
	restore := func(m *machine) {
		n.note("%s gets its old disk back", m.Name)
		m.replace(backups[m])
		m.start()
	}
	return func() {
		n.withStoreLoss(restore)
		n.withStaleMeta(restore)
	}
}

func (n *nemesis) delayCalls(until time.Duration) (end func()) {
	callers := n.with(oneOf(n.world, []config.Role{config.Gateway}, []config.Role{config.Gateway, config.Meta, config.Store, config.Repacker})...)
	for _, m := range callers {
		m.lateUntil = until + n.world.Between(0, 20*time.Second)
	}
	n.sleep(10 * time.Second)
	for _, m := range callers {
		m.lateUntil = 0
	}
	return func() {}
}

// ail lets a node give up on its disk until the result is called.
func (m *machine) ail() (cured func()) {
	m.ailing++
	return func() {
		m.cluster.sleep(2 * time.Second)
		m.ailing--
		m.start()
	}
}

func (n *nemesis) sickenMetaDisk(time.Duration) (end func()) {
	m := n.any(config.Meta)
	disk, sound, cured := oneOf(n.world, m.disk, m.disk, m.identity), n.world.NewDisk(), m.ail()
	switch n.world.Rand().IntN(4) {
	case 0:
		disk.Full = true
	case 1:
		disk.Hung = true
	default:
		disk.LongestSync = oneOf(n.world, 300*time.Millisecond, time.Second, 8*time.Second)
		disk.ShortestSync = disk.LongestSync / 2
	}
	n.note("a disk of %s: full %t, hung %t, syncs of up to %v", m.Name, disk.Full, disk.Hung, disk.LongestSync)
	return func() {
		disk.Full, disk.Hung, disk.ShortestSync, disk.LongestSync = false, false, sound.ShortestSync, sound.LongestSync
		cured()
	}
}

// cutOneWay keeps one node from hearing, or from being heard by, one other or all of a role.
func (n *nemesis) cutOneWay(time.Duration) (end func()) {
	m := n.any(config.Meta)
	if len(n.with(config.Store)) > placement.Copies && n.world.Chance(0.4) {
		m = n.any(config.Store)
	}
	peers := n.with(oneOf(n.world, config.Meta, config.Store, config.Gateway))
	if n.world.Chance(0.3) {
		peers = []*machine{oneOf(n.world, peers...)}
	}
	out, in := n.around(m)
	return n.cut(slices.DeleteFunc(oneOf(n.world, out, in), func(d direction) bool {
		return !slices.ContainsFunc(peers, func(peer *machine) bool { return peer != m && (peer == d.from || peer == d.to) })
	}))
}

// stopShard takes a majority of a shard's replicas away, and spares the root group's as far as it can.
func (n *nemesis) stopShard(time.Duration) (end func()) {
	var groups []*roster.Group
	for groups == nil {
		if g := n.anyGateway().gateway; g != nil {
			groups = g.Meta.Roster().Groups
		} else if !slices.ContainsFunc(n.with(config.Gateway), func(m *machine) bool { return !m.held || m.gateway != nil }) {
			return func() {} // Another outage keeps all gateways down until this one has begun and ended.
		}
		n.sleepIntoBurst()
	}
	shard := oneOf(n.world, groups[1:]...)
	var spared, others []*machine
	for _, m := range n.with(config.Meta) {
		switch {
		case !slices.Contains(shard.Replicas, m.ID):
		case slices.Contains(groups[roster.RootGroup].Replicas, m.ID):
			spared = append(spared, m)
		default:
			others = append(others, m)
		}
	}
	return n.hold(append(others, spared...)[:len(shard.Replicas)/2+1])
}

func (n *nemesis) keepAway(time.Duration) (end func()) {
	share := oneOf(n.world, 0.1, 0.3, 1)
	return n.hold(append(slices.DeleteFunc(slices.Clone(n.machines), func(*machine) bool { return !n.world.Chance(share) }), n.any(config.Store)))
}

// hold is takeAway, but no short fault starts the machines again.
func (n *nemesis) hold(machines []*machine) (end func()) {
	bringBack := n.takeAway(machines)
	for _, m := range machines {
		m.held = true
	}
	return func() {
		for _, m := range machines {
			m.held = false
			m.start()
		}
		bringBack()
	}
}

func (n *nemesis) keepFull(time.Duration) (end func()) {
	var cures []func()
	toTheLastByte := n.world.Chance(0.5)
	for _, m := range n.with(config.Store) {
		disk, cured := m.disk, m.ail()
		disk.NearlyFull, disk.Full = true, toTheLastByte
		cures = append(cures, func() {
			disk.NearlyFull, disk.Full = false, false
			cured()
		})
	}
	return func() { task.All(n.director, cures...) }
}
