package faults

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

var (
	rounds = flag.Int("rounds", 1, "how often to go through all faults; later rounds are shuffled")
	seed   = flag.Uint64("seed", 1, "chooses the requests, the victims and the order of later rounds")
	stores = flag.Int("stores", 5, "from six on, cold files go into stripes")
	scale  = flag.Int("scale", 1, "multiplies the number of clients")
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	trial{
		cluster: testcluster.Options{Meta: 3, Stores: *stores, Gateways: 3, Repackers: 1, ExpiryGranularity: time.Second},
		load:    (*workload.Workload).Run,
		faults:  func(n *nemesis) { n.run(n.faults(), *rounds) },
		beside:  startPrograms,
		check:   promise.Check,
	}.run(t)
}

func TestPromisesHoldWhileTheClusterChanges(t *testing.T) {
	trial{
		cluster: testcluster.Options{Meta: 3, Stores: 9, Gateways: 3, Repackers: 2, ExpiryGranularity: time.Second, Flags: []string{"--racks", "3"}},
		load:    (*workload.Workload).RunWide,
		faults: func(n *nemesis) {
			n.run(n.changes(), 1) // each builds on the one before
			n.loseStore(n.inRack("rack-2", "store")[0])
		},
		check: promise.CheckWide,
	}.run(t)
}

// A trial is a cluster under load, what is done to it, and how its record is judged.
type trial struct {
	cluster testcluster.Options
	load    func(*workload.Workload, context.Context)
	beside  func(context.Context, *nemesis, *workload.Workload) (finish func()) // if set
	faults  func(*nemesis)
	check   func(*history.History) promise.Report
}

func (trial trial) run(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes, to outlast leases at their real length")
	}
	t.Parallel()
	cluster := testcluster.Start(t, trial.cluster)
	evidence := keepEvidence(t, cluster)
	path := filepath.Join(evidence, "history.jsonl")
	recorder, err := history.Create(path)
	must(t, err)
	n := &nemesis{
		t: t, cluster: cluster, recorder: recorder,
		board: rewire(t, cluster), random: rand.New(rand.NewPCG(*seed, 0)),
	}
	load := workload.New(forClients(cluster), workload.Options{Seed: *seed, Scale: *scale, Think: 20 * time.Millisecond}, recorder)

	var clients sync.WaitGroup
	loaded, stop := context.WithCancel(t.Context())
	defer stop()
	finish := func() {}
	if trial.beside != nil {
		finish = trial.beside(loaded, n, load)
	}
	clients.Go(func() { trial.load(load, loaded) })
	trial.faults(n)
	stop()
	clients.Wait()
	finish()
	if cold := cluster.Status(t).Cold; cold.Redundancy != "3 copies" {
		if t.Logf("%d bytes are in %s", cold.StripedBytes, cold.Redundancy); cold.StripedBytes == 0 {
			t.Error("stripes were never put to the test")
		}
	}
	load.Settle(t.Context())
	judge(t, recorder, path, trial.check)
}

func forClients(cluster *testcluster.Cluster) workload.Cluster {
	return workload.Cluster{
		Gateways: cluster.Gateways, Token: cluster.Token, AdminToken: cluster.AdminToken,
		S3: workload.Credentials{AccessKey: cluster.S3.AccessKey, SecretKey: cluster.S3.SecretKey},
	}
}

func judge(t *testing.T, recorder *history.Recorder, path string, check func(*history.History) promise.Report) {
	must(t, recorder.Close())
	record, err := history.Load(path)
	must(t, err)
	report := check(record)
	t.Logf("\n%v", report)
	if !report.Passed() {
		t.Error("a promise was broken, or never put to the test")
	}
}

// keepEvidence returns a folder that outlives a failed test, and then gets the
// nodes' whole logs too.
func keepEvidence(t *testing.T, cluster *testcluster.Cluster) string {
	folder, err := os.MkdirTemp("", "quarry-faults-")
	must(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			must(t, os.RemoveAll(folder))
			return
		}
		t.Log("the history and the logs are in", folder)
		for _, pattern := range []string{"../*.log", "*.log", "logs/*.log"} {
			logs, _ := filepath.Glob(filepath.Join(cluster.Dir, pattern)) // the pattern is valid
			for _, log := range logs {
				must(t, copyFile(log, filepath.Join(folder, filepath.Base(log))))
			}
		}
	})
	return folder
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
