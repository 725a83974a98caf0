package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

// mistake is a way to start all meta nodes on the wrong folders.
type mistake struct {
	name string
	// prepare returns those folders, one for each meta node.
	prepare func(*nemesis) []storage
	// founding is set if the nodes take themselves for founders again.
	founding bool
	// identities is set if those go back too, so that only the stores can tell.
	identities bool
}

const runningFolders = "copies of the running nodes"

func mistakes() []mistake {
	return []mistake{
		{runningFolders, (*nemesis).copyMetas, false, false},
		{"copies of the stopped nodes", (*nemesis).copyStoppedMetas, false, false},
		{"empty folders, founded again", (*nemesis).emptyFolders, true, false},
		{"copies of the running machines", (*nemesis).copyMetas, false, true},
		{"copies of the stopped machines", (*nemesis).copyStoppedMetas, false, true},
		{"new machines, founded again", (*nemesis).emptyFolders, true, true},
	}
}

func (n *nemesis) copyMetas() (copies []storage) {
	for _, m := range n.with(config.Meta) {
		copies = append(copies, storage{m.disk.Clone(), m.state.Crash()})
	}
	return copies
}

func (n *nemesis) copyStoppedMetas() []storage {
	for _, m := range n.with(config.Meta) {
		m.kill()
		defer m.start()
	}
	return n.copyMetas()
}

func (n *nemesis) emptyFolders() (folders []storage) {
	for range n.with(config.Meta) {
		folders = append(folders, newStorage(n.world))
	}
	return folders
}

// misrestore runs the meta nodes on wrong folders for a while, under load and the faults that
// lose no data. The usual checkers then see whether anything was answered wrongly, or lost.
func (n *nemesis) misrestore() {
	kind, metas := oneOf(n.world, mistakes()...), n.with(config.Meta)
	n.staleMeta, n.storeLosses = metas[0], placement.Copies-1 // No other fault may make a node forget.
	defer n.disturb(n.with(config.Gateway)...)()
	n.sleepBetween(0, 10*time.Second)
	forget := func() {}
	if kind.name == runningFolders && n.world.Chance(0.5) {
		n.change()                      // The groups need the stores to start.
		forget = n.copyWitnessRecords() // Only the marks can tell.
	}
	var identities []*sim.Disk
	for _, m := range metas {
		if kind.founding {
			identities = append(identities, n.world.NewDisk())
		} else {
			identities = append(identities, m.identity.Clone())
		}
	}
	folders := kind.prepare(n)
	if n.change(); n.world.Chance(0.5) {
		for _, m := range slices.Concat(n.with(config.Gateway), n.with(config.Store)) {
			m.cutPower() // They forget what is not on their disks.
			m.start()
		}
	}

	swap := func(founding bool) {
		for i, m := range metas {
			m.cutPower()
			m.storage, folders[i], m.founding = folders[i], m.storage, founding
			if kind.identities {
				m.identity, identities[i] = identities[i], m.identity
			}
			m.start()
		}
	}
	n.note("mistake: %s", kind.name)
	n.record.exercised["mistake: "+kind.name]++
	for _, m := range metas {
		m.cutPower()
	}
	forget()
	swap(kind.founding)
	if n.world.Chance(0.5) {
		n.run()
	}
	// Long enough for leases to lapse, files to expire and every store to sweep.
	n.sleepBetween(0, 2*time.Minute)
	if err := n.await(n.world.Elapsed()+time.Minute, n.saysOutdated); err != nil {
		n.world.Fail(err)
	}
	n.record.exercised["check: the status names outdated metadata"]++
	n.note("the right folders are back")
	swap(false)
}

// copyWitnessRecords returns a function that restarts all stores with those copies, and with the slabs that they have by then.
func (n *nemesis) copyWitnessRecords() (putBack func()) {
	stores, records := n.with(config.Store), map[*machine][]byte{}
	for _, m := range stores {
		records[m], _ = disk.ReadFile(m.disk.Clone().Mount(n.director), store.WitnessFile) // A store without one has forgotten even more.
	}
	return func() {
		for _, m := range stores {
			m.cutPower()
			for _, name := range []string{store.WitnessFile, store.WitnessFile + ".copy", store.RingFile + "0", store.RingFile + "1"} {
				if err := disk.Replace(m.disk.Mount(n.director), name, records[m]); err != nil {
					n.world.Fail(err)
				}
			}
			m.start()
		}
	}
}

// change makes a change that the folders lack.
func (n *nemesis) change() {
	change := func() error {
		return n.tell(func(ctx context.Context, g *node.Gateway) error { return g.Repacker.Resume(ctx) })
	}
	if err := n.await(n.world.Elapsed()+time.Minute, change); err != nil {
		n.world.Fail(err)
	}
}

func (n *nemesis) saysOutdated() error {
	status, err := ask(n.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) (inspect.Status, error) {
		return g.Inspector.Status(ctx), nil
	})
	if err == nil && (status.Healthy || status.OutdatedGroups != n.config.Shards+1) {
		return fmt.Errorf("the meta nodes run on the wrong folders, but the status has %d outdated groups: %+v", status.OutdatedGroups, status.Problems)
	}
	return err
}
