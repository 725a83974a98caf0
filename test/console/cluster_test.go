//go:build tools

package console_test

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

var upFlags = flag.String("up", "--store 6", "`flags` for the cluster under load, such as --store 400 --listen 127.0.0.1:3000")

func TestOnlyAKeyThatCanReadOpensIt(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	for token, refusal := range map[string]string{"wrong": "not a token", newKey(t, cluster, "append", "default"): "cannot read"} {
		p := visit(t, cluster)
		p.signIn(token)
		p.awaitText("#refusal", refusal)
		p.awaitText("#console", "^$")
		p.photograph("sign-in")
	}
	p := signedIn(t, cluster)
	p.click("#sign-out")
	p.awaitText("#sign-in", "Token")
	p.await("document.body.textContent.includes('store-1') || sessionStorage.getItem('token')", "^null$")
}

// keepWriting appends and overwrites through every gateway, and asks for repacks that
// the overwrites make fail, until the test ends.
func keepWriting(t *testing.T, cluster *testcluster.Cluster) {
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	repeat := func(file testcluster.File, method, query string, body []byte) {
		writers.Go(func() {
			for pace := time.Tick(10 * time.Millisecond); t.Context().Err() == nil; <-pace {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				_, _ = file.Once(ctx, method, query, body) // Nodes are killed meanwhile.
				cancel()
			}
		})
	}
	for i := range cluster.Gateways {
		repeat(cluster.File(t, fmt.Sprint("log", i)).Via(cluster.Gateway(i)), "POST", "?append", testcluster.Content("log", 500))
	}
	contested := cluster.File(t, "contested")
	contested.AppendPieces(4, 100)
	repeat(contested, "PATCH", "?offset=50", []byte("header"))
	repeat(contested, "POST", "?repack", nil)
	repeat(cluster.File(t, "log0"), "POST", "?repack", nil)
}

func TestItShowsLoadAndTrouble(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2, Flags: strings.Fields(*upFlags)})
	p, nodes := signedIn(t, cluster), len(cluster.Nodes)
	p.awaitText("#health", "Healthy")
	p.awaitCount("#node-map .cell", nodes)
	p.awaitCount("#node-rows tr", min(nodes, 50))
	p.awaitText("#appends .legend", `^0\s*a second`)

	keepWriting(t, cluster)
	const positive = `^[0.]*[1-9]`
	for _, plot := range []string{"appends", "latency", "garbage", "swaps", "backlog", "refusals"} {
		p.awaitText("#"+plot+" .legend", positive)
		p.await(fmt.Sprintf("document.querySelector('#%s .trace').getTotalLength()", plot), positive)
	}
	p.awaitText("#refusals .legend", "extents")

	cluster.Node("store-5").Kill(t)
	p.awaitText("#problems", "store-5 does not answer")
	p.awaitText("#node-rows tr", `^store-5\s+down`)
	p.awaitText("#totals", fmt.Sprintf("%d of %d", nodes-1, nodes))
	p.awaitCount("#node-map .bad", 1)
	p.photograph("cluster")
	if answer, err := cluster.Admin(0).Persist(t.Context(), "POST", "/v1/nodes/store-6?drain", nil); err != nil || answer.Status >= 300 {
		t.Fatal(answer, err)
	}
	p.awaitText("#node-rows", `store-6\s+draining`)
	p.write("#node-filter", "meta")
	p.awaitCount("#node-rows tr", 3)

	cluster.Role("gateway")[0].Kill(t)
	p.awaitText("#health", "does not answer")
	cluster.Role("gateway")[0].Restart(t)
	p.awaitText("#health", "problem")
}

// Statuses are made up here, as no real cluster gives round numbers.
func TestRatesSumGatewaysAndSkipWhatCannotBeCompared(t *testing.T) {
	t.Parallel()
	visit(t, shared.Get(t)).await(`import('./history.js').then(({ History }) => {
		const history = new History();
		const add = (time, committed, silent_shards, ...gateways) => history.add({
			silent_shards, repack: { committed, refused_by_cause: {} },
			nodes: gateways.map(([seconds, count, ...requests], name) => ({ name, appends: { seconds, count, requests, bounds_seconds: [1, 3] } })),
		}, time);
		add(0, 100, 0, [10, 500, 7, 0, 0], [50, 0, 0, 0, 0]);
		add(2000, 110, 0, [12, 700, 57, 0, 0], [54, 200, 0, 50, 0]);
		add(4000, 20, 3, [1, 900, 90, 0, 0], [56, 220, 0, 50, 0]);
		return history.points.map(({ appends, p50, p99, swaps }) => [appends, p50, p99, swaps].join()).join(' ');
	})`, `^,,, 150,1,2\.96,300 10,,,$`)
}

func TestTheConsoleSaysSoonThatItsGatewayIsFrozen(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 1})
	p := signedIn(t, cluster)
	p.awaitText("#health", "Healthy")
	cluster.Node("gateway-1").Pause(t)
	frozenAt := time.Now()
	p.awaitText("#health", "does not answer")
	if took := time.Since(frozenAt); took > 25*time.Second {
		t.Errorf("the console took %v to notice", took)
	}
}
