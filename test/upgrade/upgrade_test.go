// Package upgrade shows that all that an earlier release has stored opens, whole, in this program.
// It builds that release from the repository's history.
package upgrade

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// releases are the commits whose folders must open. None ever leaves this list.
var releases = []string{"01c565768ec5dc738a62488501d7ee2959f95803"}

// withFormat11 was no release, but clusters have run it.
const withFormat11 = "3167bc20d98b52b7231921cea40fad77a2bd0331"

func TestMain(m *testing.M) { testcluster.Main(m) }

// A story is one way through an upgrade.
type story struct {
	cluster testcluster.Options
	// stop ends the old release, under writes.
	stop func(*archive)
	// firstStarts, if set, has the new program before "quarry up" does.
	firstStarts func(*archive)
	// afterwards, if set, follows the checks of a long run.
	afterwards func(*archive)
}

func stopCleanly(a *archive) { a.Stop(a.t, syscall.SIGTERM) }
func killAll(a *archive)     { a.KillAll(a.t) }

func TestUpgradeAfterACleanStop(t *testing.T) {
	story{cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: stopCleanly, afterwards: (*archive).replaceNodes}.run(t)
}

func TestUpgradeAfterAKill(t *testing.T) {
	story{cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: killAll, afterwards: (*archive).settleAndEmpty}.run(t)
}

func TestUpgradeFromFormat11(t *testing.T) {
	t.Parallel()
	story{cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: killAll}.from(t, testcluster.Release(t, withFormat11))
}

func TestUpgradeFromVersion9(t *testing.T) {
	t.Parallel()
	story{cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: killAll}.from(t, testcluster.ReleaseOfVersion9(t))
}

func TestUpgradeFromVersion10(t *testing.T) {
	t.Parallel()
	story{cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: killAll}.from(t, testcluster.ReleaseOfVersion10(t))
}

func TestUpgradeWhoseFirstStartsAreKilled(t *testing.T) {
	story{
		cluster: testcluster.Options{Stores: 6, Shards: 4}, stop: killAll,
		firstStarts: (*archive).killStarts, afterwards: (*archive).readFromEachReplica,
	}.run(t)
}

func TestUpgradeWithoutOneRacksStores(t *testing.T) {
	if testing.Short() {
		t.Skip("the other three are enough for a short run")
	}
	var absent []string
	story{
		cluster: testcluster.Options{Stores: 9, Shards: 4, Flags: []string{"--racks", "3"}},
		stop: func(a *archive) {
			for _, node := range a.Status(a.t).Nodes {
				if node.Rack == "rack-3" && node.Role == "store" {
					absent = append(absent, node.Name)
				}
			}
			a.KillAll(a.t)
		},
		firstStarts: func(a *archive) { a.serveWithout(absent) },
	}.run(t)
}

func (s story) run(t *testing.T) {
	t.Parallel()
	for _, commit := range releases {
		t.Run(commit[:7], func(t *testing.T) { s.from(t, testcluster.Release(t, commit)) })
	}
}

func (s story) from(t *testing.T, old string) {
	present := testcluster.Binary(t)
	s.cluster.Program = old
	a := &archive{Cluster: testcluster.Start(t, s.cluster), t: t, files: map[string]*version{}}
	a.WaitHealthy(t)
	a.PauseRepack(t)
	a.rotateKeys()
	a.makeBucket()
	a.fill("in records/")
	dated := a.fillDated()
	a.turnLogs()
	a.fill("in the log/")
	a.checkFiles()
	mortal := testcluster.FilePath("mortal")
	expiry := a.succeeded(a.ask(a.Gateway(0), "PUT", mortal, []byte("mortal"), "Quarry-TTL: 20")).Expiry(t)
	writers := a.underWrites(func() { s.stop(a) })

	a.UseProgram(present)
	if s.firstStarts != nil {
		s.firstStarts(a)
	}
	a.Up(t)
	a.expired(mortal, expiry)
	a.checkFiles()
	a.checkWriters(writers)
	a.checkReceipts()
	a.checkFiles()
	a.rotateKeys()
	a.checkKeys()
	a.checkRules()
	if !a.WaitHealthy(t).Repack.Paused {
		t.Fatal("repacking is no longer paused")
	}
	a.checkStores()

	a.checkDated(dated)
	a.finishUploads()
	a.change("in records/")
	a.change("in the log/")
	a.awaitExpiry(mortal, expiry)
	a.checkFiles()
	a.checkUsage()

	a.KillAll(t)
	a.wantRefusedBy(old)
	a.Up(t)
	a.checkReceipts()
	a.checkFiles()
	a.checkStores()
	if s.afterwards != nil && !testing.Short() {
		s.afterwards(a)
	}
}

// killStarts kills each node ever later in its start: before it has read its folder, while it migrates that,
// in the first elections, and in whatever the cluster then converts.
func (a *archive) killStarts() {
	for limit := 10 * time.Millisecond; limit < 5*time.Second; limit += limit / 3 {
		var kills []*time.Timer
		for _, node := range a.Nodes {
			node.Restart(a.t)
			process, err := os.FindProcess(node.PID())
			a.must(err)
			kills = append(kills, time.AfterFunc(limit/2+rand.N(limit/2), func() { _ = process.Kill() })) // KillAll makes sure.
		}
		time.Sleep(limit)
		for _, kill := range kills {
			kill.Stop()
		}
		a.KillAll(a.t)
	}
}

// serveWithout starts all other nodes by hand. The absent ones are upgraded later, and have then missed writes.
func (a *archive) serveWithout(absent []string) {
	if len(absent) != 3 {
		a.t.Fatalf("a rack has only %v", absent)
	}
	for _, node := range a.Nodes {
		if !slices.Contains(absent, node.Name) {
			node.Restart(a.t)
		}
	}
	a.checkFiles()
	for i := range 16 {
		a.append(fmt.Sprint("without a rack/", i), []byte("line"))
	}
	a.KillAll(a.t)
}

// wantRefusedBy holds that the old program, which could misread the folders, leaves them as they are.
func (a *archive) wantRefusedBy(old string) {
	complaint := "written by a newer Quarry"
	if old == testcluster.ReleaseOfVersion9(a.t) || old == testcluster.ReleaseOfVersion10(a.t) { // It looks at the cluster's version first.
		complaint = "this program is too old"
	}
	for _, node := range a.Nodes {
		node.WantRefusedBy(a.t, old, complaint)
	}
}

// readFromEachReplica moves the leaders around, because each replica has opened its own folder.
func (a *archive) readFromEachReplica() {
	for _, node := range a.Role("meta") {
		a.WaitHealthy(a.t)
		node.Kill(a.t)
		a.checkFiles()
		node.Restart(a.t)
	}
}

// replaceNodes has the old authority admit a store, old slabs and stripes move, and old records travel in a snapshot.
func (a *archive) replaceNodes() {
	a.WaitHealthy(a.t)
	emptied := a.Node("meta-1")
	emptied.Kill(a.t)
	emptied.Wipe(a.t)
	emptied.Restart(a.t)
	a.ChangeNodes(a.t, "add", "store")
	a.ChangeNodes(a.t, "drain", "store-1")
	a.ChangeNodes(a.t, "remove", "store-1")
	a.readFromEachReplica()
	a.checkStores()
}

// settleAndEmpty holds that the background work takes up the old queues, collects no live byte, and in the end all others.
func (a *archive) settleAndEmpty() {
	a.ResumeRepack(a.t)
	a.WaitStatus(a.t, "an empty backlog", func(s testcluster.Status) bool { return s.SilentShards == 0 && s.Repack.BacklogFiles == 0 })
	a.wantExtents("in records/cooling", striped)
	a.wantExtents("in the log/cooling", striped)
	a.WaitFsck(a.t, "no orphans", func(report testcluster.Fsck) bool { return report.OrphanChunks == 0 })
	a.checkFiles()
	a.checkStores()
	for _, bucket := range []string{bucket, "default"} {
		for key := range a.list(bucket, "") {
			a.ask(a.Gateway(0), "DELETE", "/v1/files/"+bucket+"/"+testcluster.Escape(key), nil, newIdempotencyKey()).Want(a.t, http.StatusNoContent)
		}
	}
	a.WaitFsck(a.t, "empty stores", func(report testcluster.Fsck) bool {
		return report.Files == 0 && report.OrphanChunks == 0 && report.DeadBytes == 0 && report.PinnedBytes == 0
	})
}
