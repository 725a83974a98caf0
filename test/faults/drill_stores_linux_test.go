package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/sickdisk"
	"fernhill.example/quarry/test/testcluster"
)

func TestAStoreWithADeadDiskIsRepairedAround(t *testing.T) {
	sickenStore(t, "a dead disk", sickdisk.Dead)
}

func TestAStoreWithAReadOnlyDiskIsRepairedAround(t *testing.T) {
	sickenStore(t, "a read-only disk", sickdisk.ReadOnly)
}

func TestAStoreWithAHungDiskIsRepairedAround(t *testing.T) {
	sickenStore(t, "a hung disk", sickdisk.Hung)
}

// sickenStore lets a disk die without a failed fsync, while its store runs on.
func sickenStore(t *testing.T, kind string, illness sickdisk.Illness) {
	d := newDrill(t, testcluster.Options{})
	disks := map[*node]*sickdisk.Disk{}
	for _, store := range d.cluster.Role("store")[:2] { // Of four stores, one of any two has each file.
		disks[store] = d.onSickDisk(store, store.Dir)
	}
	d.cluster.PauseRepack(t)
	d.run(func() {
		victim := d.holder()
		d.awaitRepair(kind, victim, func() { disks[victim].Infect(illness) })
		victim.Restart(t)
	}, "repaired around")
}

func TestAStoreThatTakesNoCallsIsRepairedAround(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.board = rewire(t, d.cluster)
	d.cluster.PauseRepack(t)
	d.run(func() {
		victim := d.holder()
		d.awaitRepair("a store that only calls out", victim, func() {
			for _, caller := range d.cluster.Nodes {
				d.board.CutCalls(caller.Name, victim.Name)
			}
		})
		d.board.Heal()
	}, "repaired around")
}

// holder returns the first store that has some of the stock.
func (d *drill) holder() *node {
	var stores []string
	if !poll(testcluster.Timeout, func() (complete bool) {
		stores, complete = d.load.Holders(d.t.Context(), d.stock)
		return complete
	}) {
		d.t.Fatal("the layouts of the stock cannot be read")
	}
	return d.cluster.Node(stores[0])
}

// awaitRepair does the harm, and waits until the status has named the store and the stock has left it.
// Repacking must be paused, or the stock would leave it that way.
func (d *drill) awaitRepair(kind string, victim *node, harm func()) {
	fault := &history.Fault{Kind: kind, Ailing: victim.Name}
	d.strike(fault, func() {
		harm()
		poll(2*repairWait+testcluster.Timeout, func() bool {
			status := d.anyStatus()
			fault.Noticed = fault.Noticed || !status.Healthy && strings.Contains(fmt.Sprint(status.Problems), victim.Name)
			time.Sleep(calm)
			stores, complete := d.load.Holders(d.t.Context(), d.stock)
			return fault.Noticed && complete && !slices.Contains(stores, victim.Name)
		})
	})
}

// While one body arrives, the operator gives each store a new disk, and goes on only while all looks well.
func TestAnUploadThatOutlastsTheDisksIsSavedOrRefused(t *testing.T) {
	d := newDrill(t, testcluster.Options{Stores: 3})
	d.run(func() {
		d.strike(&history.Fault{Kind: "new disks in turn, under an upload"}, func() {
			d.load.UploadSlowly(t.Context(), func() {
				time.Sleep(calm)
				for _, store := range d.cluster.Role("store") {
					d.empty(store)()
					time.Sleep(ordeal)
					if !poll(30*time.Second, d.looksWell) {
						t.Logf("the operator stops after %s", store.Name)
						return
					}
				}
			})
		})
	})
}
