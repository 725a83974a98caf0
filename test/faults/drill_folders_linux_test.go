package faults

import (
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// The runbook's mistakes: the meta nodes start without their disks, from their first identities, and from a backup that was taken while they were stopped.
func TestMetaNodesOnWrongFoldersStopAndLoseNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	metas := d.cluster.Role("meta")
	d.run(func() {
		var stopped backups
		d.strike(&history.Fault{Kind: "a backup of stopped meta machines"}, func() {
			d.each(metas, (*node).Stop)
			stopped = d.copyFolders(machinesOf(metas))
			d.each(metas, (*node).Restart)
		})
		d.cluster.WaitHealthy(t)
		d.startWrongly("that backup", func() { d.putBack(stopped) })
		d.startWrongly("empty folders", func() { d.each(metas, (*node).Wipe) })
		d.startWrongly("empty folders, as founders", func() {
			d.each(metas, (*node).Wipe)
			for _, meta := range metas {
				must(t, os.WriteFile(filepath.Join(identityOf(meta), "founding"), nil, 0o600))
			}
		})
	})
}

// startWrongly spoils the meta nodes' folders, and restarts the gateways too, which would know better. The cluster must stop, and then gets its folders back.
func (d *drill) startWrongly(kind string, spoil func()) {
	metas, gateways := d.cluster.Role("meta"), d.cluster.Role("gateway")
	d.stock = append(d.stock, d.load.Stock(d.t.Context())...)
	d.strike(&history.Fault{Kind: "meta nodes on " + kind}, func() {
		d.killAll(append(d.cluster.Role("gateway"), metas...))
		newest := d.copyFolders(machinesOf(metas))
		spoil()
		d.each(metas, (*node).Restart)
		d.each(gateways, (*node).Restart)
		if d.awaitVerdict().Healthy {
			d.t.Fatalf("the cluster runs on %s", kind)
		}
		d.restartOn(metas, newest)
	})
	d.cluster.WaitHealthy(d.t)
}
