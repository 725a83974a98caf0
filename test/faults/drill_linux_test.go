package faults

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
	"fernhill.example/quarry/test/faults/sickdisk"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

// drillSlots leaves the two long trials their place, and most of the machine.
var drillSlots = make(chan struct{}, min(6, max(3, runtime.NumCPU()/4)))

// A drill is one fault, or one awkward series of requests, on a small cluster of its own under
// a light load. It takes the steps behind a bug that random faults did not find.
type drill struct {
	nemesis
	clients workload.Cluster
	load    *workload.Workload
	stock   []string // families that were written before the fault
	record  string

	// quiet leaves out the light load, for steps that are meant to lose whatever is written during them.
	quiet bool
}

// newDrill starts a cluster, with four shards and two gateways unless the options say otherwise.
func newDrill(t *testing.T, options testcluster.Options) *drill {
	if testing.Short() {
		t.Skip("waits for timeouts and repairs at their real length")
	}
	t.Parallel()
	drillSlots <- struct{}{}
	t.Cleanup(func() { <-drillSlots })
	options.Shards, options.Gateways, options.ExpiryGranularity = 4, max(2, options.Gateways), time.Second
	cluster := testcluster.Start(t, options)
	d := &drill{clients: forClients(cluster), record: filepath.Join(keepEvidence(t, cluster), "history.jsonl")}
	recorder, err := history.Create(d.record)
	must(t, err)
	d.nemesis = nemesis{t: t, cluster: cluster, recorder: recorder, random: rand.New(rand.NewPCG(*seed, 0))}
	return d
}

// run takes the steps under load, and judges the record, in which they must have put those promises to the test.
func (d *drill) run(steps func(), promises ...string) {
	t := d.t
	d.load = workload.New(d.clients, workload.Options{Seed: *seed, Scale: *scale, Think: 100 * time.Millisecond}, d.recorder)
	var clients sync.WaitGroup
	loaded, stop := context.WithCancel(t.Context())
	defer stop()
	if !d.quiet {
		clients.Go(func() { d.load.RunLight(loaded) })
	}
	d.stock = d.load.Stock(t.Context())
	time.Sleep(calm)
	steps()
	d.load.Stock(t.Context())
	time.Sleep(calm)
	stop()
	clients.Wait()
	d.load.SettleWithin(t.Context(), testcluster.Timeout)
	judge(t, d.recorder, d.record, func(h *history.History) promise.Report { return promise.CheckDrill(h, promises...) })
}

// strike records a fault that lasts as long as the call.
func (d *drill) strike(fault *history.Fault, last func()) {
	fault.Start = d.recorder.Now()
	last()
	fault.End = d.recorder.Now()
	d.recorder.Record(history.Event{Fault: fault})
	d.t.Logf("%s for %.1f s", fault.Kind, (fault.End - fault.Start).Seconds())
}

// probe does the harm, waits until every shard has taken a write or patience has run out, and then mends it.
func (d *drill) probe(kind string, patience time.Duration, harm, mend func()) {
	probed := make(chan struct{})
	d.strike(&history.Fault{Kind: kind, Probed: true}, func() {
		harm()
		go func() {
			defer close(probed)
			d.load.Probe(d.t.Context())
		}()
		select {
		case <-probed:
		case <-time.After(patience):
			d.t.Errorf("with %s, some shard took no write in %v", kind, patience)
		}
	})
	mend()
	<-probed
}

// onSickDisk restarts a node on a disk that can be made sick.
func (d *drill) onSickDisk(victim *node, folder string) *sickdisk.Disk {
	folder, err := filepath.EvalSymlinks(folder)
	must(d.t, err)
	disk, err := sickdisk.New(folder)
	if err != nil {
		d.t.Skip("this machine lets no process watch another's calls:", err)
	}
	disk.Do(func() { victim.Restart(d.t) })
	d.cluster.WaitHealthy(d.t)
	return disk
}

// awaitStock waits until each file of the stock has been read whole, and ends the drill if that does not happen.
func (d *drill) awaitStock(when string) {
	var unreadable []string
	var silent int
	if !poll(testcluster.Timeout, func() bool {
		unreadable, silent = d.load.Reread(d.t.Context(), d.stock)
		return len(unreadable)+silent == 0
	}) {
		d.t.Fatalf("%s, %d files get no answer, and these cannot be read: %v", when, silent, unreadable)
	}
}

// ask repeats a request until it has a definite answer.
func (d *drill) ask(gateway testcluster.Endpoint, method, target, body string, headers ...string) testcluster.Answer {
	d.t.Helper()
	answer, err := gateway.Persist(d.t.Context(), method, target, []byte(body), headers...)
	must(d.t, err)
	return answer
}

// poll reports whether the condition came true in time.
func poll(patience time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		if condition() {
			return true
		}
	}
	return false
}

func (d *drill) anyStatus() status {
	return d.cluster.WaitStatus(d.t, "any status", func(status) bool { return true })
}
