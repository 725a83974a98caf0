package upgrade

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/test/testcluster"
)

func TestTheLastReleaseUpgradesNodeByNodeUnderLoad(t *testing.T) {
	t.Parallel()
	old, present, place := testcluster.LastRelease(t), testcluster.Binary(t), t.TempDir()
	a := &archive{Cluster: testcluster.Start(t, testcluster.Options{Stores: 6, Gateways: 2, Shards: 4, Program: old, Flags: []string{"--zones", "3"}}), t: t, files: map[string]*version{}}
	first := a.WaitHealthy(t).Version.Cluster
	a.PauseRepack(t)
	a.makeBucket()
	a.fill("old/")
	dated := a.fillDated()
	a.fillGuarded()
	a.retainAndAudit()
	a.checkFiles()
	wantOutput(t, a.Cluster, 0, "", "backup", place)
	inBackup := maps.Clone(a.files)

	writers := a.underWritesOf([]int{0, 0, 0, 10, 100, 1000, 20_000}, 20*time.Millisecond, func(writers []*writer) {
		a.roll(present, writers)
		a.fill("new, before the finish/")
		a.awaitPrimedRecords()
		a.checkFiles()
		a.showRecordsTo(old)
		a.roll(old, writers)
		a.checkReceipts()
		a.roll(present, writers)
		if version := a.Status(t).Version.Cluster; version != first {
			t.Fatalf("the cluster went from version %d to %d by itself", first, version)
		}
		wantOutput(t, a.Cluster, 0, "which is the newest", "upgrade", "finish")
		a.awaitWrites(writers)
	})
	if version := a.WaitHealthy(t).Version.Cluster; version != protocol.Version {
		t.Fatalf("the cluster has version %d", version)
	}
	a.checkWriters(writers)
	a.tryWhatIsNew()
	a.awaitPrimedRecords()
	a.checkKeys()
	a.checkRules()
	a.checkDated(dated)
	a.checkGuarded()
	a.checkRetainedAndAudited()
	a.finishUploads()
	a.change("old/")
	a.readFromEachReplica()
	a.WaitHealthy(t)
	a.checkUsage()
	a.checkStores()
	a.wantAllUnderstood()
	a.useCommandLine(old)
	a.wantRestored(place, inBackup)
}

// roll installs a program on one node after another. The first gateway, which gets it first, reads all files beside each mix of meta nodes.
func (a *archive) roll(program string, writers []*writer) {
	nodes := slices.Clone(a.Nodes)
	slices.SortStableFunc(nodes, func(x, y *testcluster.Node) int { return turnOf(x) - turnOf(y) })
	for _, node := range nodes {
		node.Install(a.t, program)
		a.WaitHealthy(a.t)
		a.awaitWrites(writers)
		if node.Role == "meta" || node.Role == "gateway" {
			a.tryWhatIsNew()
			a.checkRetainedAndAudited()
			a.wantAllUnderstood()
			a.checkFiles()
		}
	}
	a.UseProgram(program)
}

// turnOf puts one gateway first and the other last.
func turnOf(node *testcluster.Node) int {
	return map[string]int{"gateway-1": -1, "gateway-2": 1}[node.Name]
}

// showRecordsTo has an old program take a snapshot of all that this one has stored, which it refuses for any field that it does not know.
func (a *archive) showRecordsTo(old string) {
	a.turnLogs()
	node := a.Node("meta-1")
	node.Kill(a.t)
	node.Wipe(a.t)
	node.Argv[0] = old
	node.Restart(a.t)
	a.WaitHealthy(a.t)
	a.wantAllUnderstood()
}

var misunderstanding = regexp.MustCompile(`.*(does not understand|unknown field|unknown value|has no right to).*`)

func (a *archive) wantAllUnderstood() {
	a.t.Helper()
	for _, node := range a.Nodes {
		if line := misunderstanding.FindString(a.Log(node.Name)); line != "" {
			a.t.Fatalf("%s: %s", node.Name, line)
		}
	}
}

// useCommandLine runs an earlier program's everyday commands.
func (a *archive) useCommandLine(program string) {
	defer a.UseProgram(testcluster.Binary(a.t))
	a.UseProgram(program)
	from, to := a.t.TempDir(), a.t.TempDir()
	a.must(os.WriteFile(filepath.Join(from, "log"), []byte("a line\n"), 0o600))
	for _, step := range []struct {
		says      string
		arguments []string
	}{
		{"", []string{"status"}},
		{"", []string{"fsck"}},
		{"", []string{"sync", from, "default/synced/"}},
		{"", []string{"mv", "default/synced/log", "default/synced/log.1"}},
		{"log.1", []string{"ls", "default/synced/"}},
		{"a line", []string{"grep", "line", "default/synced/"}},
		{"", []string{"expire", "default/synced/log.1", "--ttl", "1d"}},
		{"", []string{"sync", "default/synced/", to}},
		{"a line", []string{"cat", "default/synced/log.1"}},
		{"", []string{"rm", "default/synced/log.1"}},
		{"", []string{"bucket", "settings", guarded, "--quota", "2GB"}},
		{"", []string{"bucket", "rule", guarded + "/more/", "--ttl", "9d"}},
		{"", []string{"backup", a.t.TempDir()}},
	} {
		wantOutput(a.t, a.Cluster, 0, step.says, step.arguments...)
	}
	if content, err := os.ReadFile(filepath.Join(to, "log.1")); string(content) != "a line\n" {
		a.t.Fatalf("the old sync has fetched %q: %v", content, err)
	}
}

func (a *archive) wantRestored(place string, files map[string]*version) {
	fresh := &archive{Cluster: a.Beside(a.t, testcluster.Options{Shards: 2}), t: a.t}
	wantOutput(a.t, fresh.Cluster, 0, "", "restore", place)
	for key, want := range files {
		if got := fresh.get(key, ""); want == nil {
			got.Want(a.t, http.StatusNotFound)
		} else {
			got.Want(a.t, http.StatusOK).WantBody(a.t, want.content).WantSame(a.t, testcluster.Answer{Header: want.headers}, "Content-Type", "Last-Modified")
		}
	}
}
