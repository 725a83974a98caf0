// Package workload uses a cluster hard, over plain HTTP, and records what it
// sent and got. It judges nothing, and shares no code with the cluster.
//
// Work comes in scenarios. Each runs a few clients for a few seconds on a
// family of names of its own, which keeps contention high and the search for a
// linearization short.
package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// Cluster is what a client needs of cluster.json.
type Cluster struct {
	Gateways   []string    `json:"gateways"`
	Token      string      `json:"token"`
	AdminToken string      `json:"admin_token"`
	S3         Credentials `json:"s3"`

	TLS *tls.Config `json:"-"`
}

// Credentials open the S3 door.
type Credentials struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// Options size the load.
type Options struct {
	Seed  uint64
	Scale int           // copies of the whole set of scenarios, of about 40 clients each
	Think time.Duration // a client's mean pause between two requests
}

// Workload is one run against one cluster.
type Workload struct {
	cluster  Cluster
	options  Options
	recorder *history.Recorder
	http     *http.Client
	gateways gateways
	run      string
	lastID   atomic.Uint64

	mutex        sync.Mutex
	finished     []string // families
	shippedFiles []string
}

// New prepares a run.
func New(cluster Cluster, options Options, recorder *history.Recorder) *Workload {
	w := &Workload{
		cluster: cluster, options: options, recorder: recorder,
		http: &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS, MaxIdleConnsPerHost: 64 * options.Scale}},
		run:  "faults-" + strconv.FormatInt(int64(recorder.Now()), 36),
	}
	for _, url := range cluster.Gateways {
		w.gateways = append(w.gateways, &gateway{url: url})
	}
	return w
}

type scenario struct {
	name string
	play func(context.Context, *client)
}

// Run keeps up the load until ctx is done, and returns once each write under
// way has its answer.
func (w *Workload) Run(ctx context.Context) {
	defer w.startShippers(ctx).Wait()
	w.play(ctx, []scenario{
		{"scramble", scramble}, {"scramble", scramble}, {"scramble", scramble}, {"scramble", scramble},
		{"log", busyLog}, {"log", busyLog}, {"contest", contestedRepack},
		{"lapse", lapse}, {"lapse", lapse}, {"rescue", rescue}, {"rescue", rescue},
		{"slow", slowRead}, {"slow", slowRead},
	})
}

// RunWide is Run with more of the contract: both doors, batches, bytes that do
// not compress, the cold tier, buckets, their rules, keys and very long files.
func (w *Workload) RunWide(ctx context.Context) {
	group := w.startShippers(ctx)
	for lane := range uint64(2 * w.options.Scale) {
		group.Go(func() { w.newClient(1<<32+lane, "").revisitCold(ctx) })
		group.Go(func() { w.newClient(2<<32+lane, "").useKeys(ctx) })
		group.Go(func() { w.newClient(3<<32+lane, "").administer(ctx) })
		group.Go(func() { w.newClient(4<<32+lane, "").shred(ctx) })
	}
	w.play(ctx, []scenario{
		{"scramble", scramble}, {"scramble", noisy(scramble)}, {"log", noisy(busyLog)}, {"contest", contestedRepack},
		{"lapse", lapse}, {"rescue", rescue}, {"slow", slowRead},
		{"doors", bothAPIs}, {"doors", bothAPIs}, {"doors", noisy(bothAPIs)}, {"upload", upload},
		{"batch", batches}, {"batch", noisy(batches)},
		{coldScenario, chill}, {coldScenario, noisy(chill)}, {ruledScenario, underRules},
		{"long", longFile}, {spareScenario, spare},
	})
	group.Wait()
}

// RunLight is the background of a drill: a few clients at both doors.
func (w *Workload) RunLight(ctx context.Context) {
	w.play(ctx, []scenario{{"scramble", scramble}, {"doors", bothAPIs}, {"log", busyLog}})
}

// noisy makes a scenario write bytes that do not compress.
func noisy(play func(context.Context, *client)) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		c.texture = content.Noise
		play(ctx, c)
	}
}

func (w *Workload) play(ctx context.Context, scenarios []scenario) {
	var group sync.WaitGroup
	for lane, scenario := range slices.Repeat(scenarios, w.options.Scale) {
		group.Go(func() { w.playOverAndOver(ctx, lane, scenario) })
	}
	for reader := range 2 * w.options.Scale {
		group.Go(func() { w.newClient(^uint64(reader), "").revisit(ctx) })
	}
	group.Go(func() { w.auditUnderLoad(ctx) })
	group.Wait()
}

func (w *Workload) playOverAndOver(ctx context.Context, lane int, s scenario) {
	c := w.newClient(uint64(lane), "")
	for round := 0; ctx.Err() == nil; round++ {
		c.family = fmt.Sprintf("%s-%d-%d", s.name, lane, round)
		s.play(ctx, c)
		w.finish(c.family)
	}
}

// finish has a family revisited from now on, and read back in the end.
func (w *Workload) finish(family string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finished = append(w.finished, family)
}

// families returns those whose scenario is over, oldest first.
func (w *Workload) families() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.finished)
}
