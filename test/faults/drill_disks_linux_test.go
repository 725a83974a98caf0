package faults

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// Each copy on one store becomes a link to itself, which not even root can open. The store
// must start all the same and get new copies, and it then has to serve the stock alone.
func TestCopiesThatCannotBeOpenedAreReplaced(t *testing.T) {
	d := newDrill(t, testcluster.Options{Stores: 3})
	stores := d.cluster.Role("store")
	victim, others := stores[0], stores[1:]
	d.cluster.PauseRepack(t)
	d.run(func() {
		d.strike(&history.Fault{Kind: "copies that cannot be opened"}, func() {
			victim.Kill(t)
			spoiled := 0
			for path := range victim.Files() {
				if filepath.Ext(path) == ".slab" {
					must(t, os.Remove(path))
					must(t, os.Symlink(path, path))
					spoiled++
				}
			}
			if spoiled == 0 {
				t.Fatal(victim.Name, "has no copies")
			}
			victim.Restart(t)
			if !poll(testcluster.Timeout, func() bool { return !victim.Running() || d.looksWell() }) || !victim.Running() {
				t.Fatalf("%s has ended, or has not got its copies back: %+v", victim.Name, d.anyStatus().Problems)
			}
		})
		d.strike(&history.Fault{Kind: "kill the other stores"}, func() {
			d.each(others, (*node).Kill)
			others[0].Wipe(t) // It is needed as a witness.
			others[0].Restart(t)
			d.awaitStock("with only the new copies")
			others[1].Restart(t)
		})
	})
}

// All stores but one start before their disks are mounted, and the old files are repacked meanwhile.
// The wrong folders are then thrown away.
func TestOldFilesOutliveStoresThatStartWithoutTheirDisks(t *testing.T) {
	d := newDrill(t, testcluster.Options{Stores: 8})
	d.quiet = true
	d.cluster.PauseRepack(t)
	d.run(func() {
		mounted := d.holder()
		unmounted := slices.DeleteFunc(d.cluster.Role("store"), func(store *node) bool { return store == mounted })
		d.strike(&history.Fault{Kind: "stores without their disks"}, func() {
			d.each(unmounted, (*node).Kill)
			var disks []string
			for _, store := range unmounted {
				disks = append(disks, store.CopyDir(t))
			}
			d.emptyAll(unmounted)
			time.Sleep(calm)
			if !poll(testcluster.Timeout, func() bool { return d.load.Repack(t.Context(), d.stock) > 0 }) {
				t.Error("no file was repacked")
			}
			d.each(unmounted, (*node).Kill)
			for i, store := range unmounted {
				d.restartFrom(store, disks[i])
			}
		})
		d.awaitStock("with every disk back")
	})
}

func (d *drill) looksWell() bool {
	return d.anyStatus().Healthy && d.cluster.Fsck(d.t).UnderReplicatedChunks == 0
}
