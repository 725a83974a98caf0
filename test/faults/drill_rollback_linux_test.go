package faults

import (
	"net/http"
	"os"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// The stores and the gateways run on throughout.
func TestMetaNodesThatAllGoBackUnderLoadLoseNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		d.goBack("all meta disks go back by a moment", disksOf, func() {})
		d.cluster.WaitHealthy(t)
		d.goBack("all meta machines go back by seconds", machinesOf, func() { time.Sleep(outage) })
	})
}

// The gateways that knew of the last writes restart, so only the stores can object.
func TestMetaMachinesThatGoBackAsTheGatewaysRestartLoseNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		d.goBack("all meta machines go back by a moment, and the gateways restart", machinesOf, func() {
			d.each(d.cluster.Role("gateway"), (*node).Kill)
			d.each(d.cluster.Role("meta"), (*node).Kill)
			d.each(d.cluster.Role("gateway"), (*node).Restart)
		})
	})
}

// goBack takes the meta nodes back behind some writes, and behind what happens after those. The cluster
// may stop, and then gets its newest folders back.
func (d *drill) goBack(kind string, folders func([]*node) []string, afterWrites func()) {
	metas := d.cluster.Role("meta")
	d.strike(&history.Fault{Kind: kind}, func() {
		old := d.photograph(metas, folders)
		later := d.load.Stock(d.t.Context())
		afterWrites()
		d.killAll(metas)
		newest := d.copyFolders(folders(metas))
		d.restartOn(metas, old)
		if d.awaitVerdict().OutdatedGroups > 0 {
			d.restartOn(metas, newest)
		} else if denied, _ := d.load.Reread(d.t.Context(), later); len(denied) > 0 {
			d.t.Fatalf("after %s, the status is healthy and %d of %d saved files cannot be read", kind, len(denied), len(later))
		}
	})
}

// One shard has changed since the copy, and a key was revoked. The newest folders are gone, and the gateways run on.
func TestARecoveryKeepsOldFilesAndLetsNoRevokedKeyIn(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.quiet = true
	metas, later := d.cluster.Role("meta"), testcluster.FilePath("later")
	d.cluster.PauseRepack(t)
	d.run(func() {
		key := d.createKey("write")
		var lostID string
		d.strike(&history.Fault{Kind: "a recovery from old folders"}, func() {
			old := d.photograph(metas, disksOf)
			d.ask(d.cluster.Admin(0), "DELETE", "/v1/keys/"+key.ID, "", "Idempotency-Key: revoke").Want(t, http.StatusNoContent)
			lostID = d.ask(d.cluster.Gateway(0), "PUT", later, "lost").Want(t, http.StatusOK).Header.Get("Quarry-File-Id")
			d.awaitRefusal(key.Token)
			time.Sleep(calm)
			d.restartOn(metas, old)
			if d.awaitVerdict().Healthy {
				t.Fatal("old folders passed for current")
			}
			d.cluster.WaitStatus(t, "every node", func(s status) bool {
				for _, node := range d.cluster.Nodes {
					if !s.Node(node.Name).Up {
						return false
					}
				}
				return true
			})
			d.quarry("recover", "--accept-loss").Must(t)
		})
		d.awaitStock("after the recovery")
		for index := range d.cluster.Gateways {
			d.ask(d.withToken(index, key.Token), "GET", later, "").Want(t, http.StatusUnauthorized)
		}
		if id := d.ask(d.cluster.Gateway(1), "PUT", later, "anew").Want(t, http.StatusOK).Header.Get("Quarry-File-Id"); id == lostID {
			t.Error("a file has the id of one that was lost:", id)
		}
	})
}

// Half of the stores die with the meta nodes, whose folders are current. The operator does not wait for them.
func TestARecoveryOnCurrentFoldersLosesNoWrite(t *testing.T) {
	d := newDrill(t, testcluster.Options{Stores: 4})
	metas, dead := d.cluster.Role("meta"), d.cluster.Role("store")[:2]
	d.run(func() {
		d.strike(&history.Fault{Kind: "a recovery without half of the stores"}, func() {
			d.killAll(append(d.cluster.Role("meta"), dead...))
			d.each(metas, (*node).Restart)
			// The command is refused until the groups have found that they must wait, and needless if they need not.
			if !poll(testcluster.Timeout, func() bool {
				return d.quarry("recover", "--accept-loss").Succeeds() || d.anyStatus().SilentShards == 0
			}) {
				t.Fatalf("the cluster cannot be recovered: %+v", d.anyStatus().Problems)
			}
			d.awaitStock("after the recovery")
			d.each(dead, (*node).Restart)
		})
	})
}

func (d *drill) awaitVerdict() status {
	return d.cluster.WaitStatus(d.t, "a verdict on the folders", func(s status) bool { return s.Healthy || s.OutdatedGroups > 0 })
}

func disksOf(nodes []*node) (folders []string) {
	for _, node := range nodes {
		folders = append(folders, node.Dir)
	}
	return folders
}

// machinesOf is all that a hypervisor would take back: disks and identities.
func machinesOf(nodes []*node) []string {
	folders := disksOf(nodes)
	for _, node := range nodes {
		folders = append(folders, identityOf(node))
	}
	return folders
}

// backups has the copy of each folder.
type backups map[string]string

// photograph copies the folders of running nodes at one instant.
func (d *drill) photograph(nodes []*node, folders func([]*node) []string) backups {
	testcluster.PauseTogether(d.t, nodes...)
	defer d.each(nodes, (*node).Resume)
	return d.copyFolders(folders(nodes))
}

func (d *drill) copyFolders(folders []string) backups {
	copies := backups{}
	for _, folder := range folders {
		copies[folder] = d.t.TempDir()
		must(d.t, copyLive(folder, copies[folder]))
	}
	return copies
}

func (d *drill) restartOn(nodes []*node, copies backups) {
	d.killAll(nodes)
	d.putBack(copies)
	d.each(nodes, (*node).Restart)
}

func (d *drill) putBack(copies backups) {
	for folder, backup := range copies {
		must(d.t, os.RemoveAll(folder))
		must(d.t, os.Rename(backup, folder))
	}
}

// killAll lets none of the nodes that still run outlive another.
func (d *drill) killAll(nodes []*node) {
	var running []*node
	for _, node := range nodes {
		if node.Running() {
			running = append(running, node)
		}
	}
	testcluster.PauseTogether(d.t, running...)
	d.each(running, (*node).Kill)
}

// quarry starts a command for the cluster.
func (d *drill) quarry(arguments ...string) *testcluster.Invocation {
	return testcluster.Invoke(d.t, append([]string{"--cluster", d.cluster.Dir, "--retry-for", "2m"}, arguments...)...)
}
