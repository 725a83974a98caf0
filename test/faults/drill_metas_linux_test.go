package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/sickdisk"
	"fernhill.example/quarry/test/testcluster"
)

// After a restart of all meta nodes, the slow one is the last to vote.
func TestElectionsEndBesideASlowMetaDisk(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	metas := d.cluster.Role("meta")
	slow := metas[0]
	disk := d.onSickDisk(slow, slow.Dir)
	d.run(func() {
		d.probe("a slow meta disk at a restart of all", testcluster.Timeout, func() {
			d.each(metas, (*node).Kill)
			disk.Infect(sickdisk.Slow(2 * time.Second))
			disk.Do(func() { slow.Restart(t) })
			d.each(metas[1:], (*node).Restart)
		}, disk.Cure)
	}, "goes on")
}

// The log keeps its room, since it reuses its files. The state has none, and piles up in memory.
func TestShardsLeaveAMetaNodeWithAFullDisk(t *testing.T) {
	const megabytes = 400 // more than a meta node keeps in memory
	d := newDrill(t, testcluster.Options{})
	disks := map[string]*sickdisk.Disk{}
	for _, meta := range d.cluster.Role("meta") { // Under load, any one of them may lead all shards.
		disks[meta.Name] = d.onSickDisk(meta, filepath.Join(meta.Dir, "state"))
	}
	d.cluster.PauseRepack(t)
	d.run(func() {
		full := d.leader()
		disk := disks[full.Name]
		d.probe("a full meta disk", testcluster.Timeout, func() {
			disk.Infect(sickdisk.Full)
			sent := 0
			for sent < megabytes && full.Running() && d.load.Ballast(t.Context()) {
				sent++
			}
			t.Logf("%d MB of entries were taken after the disk was full", sent)
		}, func() {
			full.Kill(t)
			d.excuseFullDisk(full)
			full.Restart(t)
		})
	}, "goes on")
}

var fullDiskPanic = regexp.MustCompile(`(?m)^panic(: the key-value store failed: .*no space left on device)`)

// excuseFullDisk rewords the panic by which a meta node is meant to end on a full disk. Any other still fails the test.
func (d *drill) excuseFullDisk(victim *node) {
	path := filepath.Join(d.cluster.Dir, "..", victim.Name+"-restarted.log")
	log, err := os.ReadFile(path)
	must(d.t, err)
	must(d.t, os.WriteFile(path, fullDiskPanic.ReplaceAll(log, []byte("ended$1")), 0o600))
}

func TestShardsLeaveALeaderThatNoGatewayReaches(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.board = rewire(t, d.cluster)
	d.run(func() {
		leader := d.leader()
		d.probe("a leader out of the gateways' reach", time.Minute, func() { d.separate(d.cluster.Role("gateway"), []*node{leader}) }, d.board.Heal)
	}, "goes on")
}

// One replica is gone for good and another has restarted without its marks, where no meta node holds every group.
func TestARevivalElsewhereEndsTheWaitAndLosesNothing(t *testing.T) {
	d := newDrill(t, testcluster.Options{Meta: 4})
	d.run(func() {
		lost := d.cluster.Node("meta-3")
		d.probe("a meta node revived elsewhere", testcluster.Timeout, func() {
			lost.Kill(t)
			d.letWritesCommit()
			d.cluster.Node("meta-1").RestartWithoutMarks(t)
			must(t, os.RemoveAll(lost.Dir))
			time.Sleep(outage)
			d.cluster.ChangeNodes(t, "revive", lost.Name, "--accept-loss", "--host", "127.0.0.2")
		}, func() {
			if t.Failed() { // Nothing more can be done for this cluster.
				t.FailNow()
			}
		})
	}, "goes on")
}
