package bench

import (
	"maps"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/metrics"
)

func TestAScrapeReadsANodesPhasesAndSkipsOneThatIsDown(t *testing.T) {
	var phases metrics.Phases
	phases.Note(metrics.Stage, 4*time.Millisecond, 90)
	phases.Note(metrics.Stage, 40*time.Millisecond, 10)
	registry := prometheus.NewRegistry()
	registry.MustRegister(&phases)
	up, down := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})), httptest.NewServer(nil)
	defer up.Close()
	defer down.Close()

	s := scrape{tallies: map[gauge]tally{}}
	s.addNodes(up.Client(), []client.Node{{Name: "up", HTTP: up.URL}, {Name: "down", HTTP: down.URL}})
	stage := s.all(metrics.Stage.String())
	if p50, p99 := stage.percentile(50), stage.percentile(99); len(s.tallies) != 1 || math.Abs(stage.mean()-7.6) > 1e-6 || p50 < 3 || p50 > 5 || p99 < 35 || p99 > 50 {
		t.Errorf("%d tallies; mean %v, p50 %v, p99 %v", len(s.tallies), stage.mean(), p50, p99)
	}
}

func TestABreakdownNamesThePhaseAndTheNodeOfAStall(t *testing.T) {
	const seconds, stalled, restarted = 20, 7, 12
	var r Report
	var scrapes []scrape
	totals := map[gauge]tally{}
	add := func(node, name string, sum, count float64) {
		totals[gauge{node, name}] = tally{sum: sum, count: count}.plus(totals[gauge{node, name}], 1)
	}
	for second := range seconds + 1 {
		extra, collecting := 0.0, 0.01
		if second == stalled+1 { // The scrape at the stall's end has it.
			extra, collecting = 64, 0.9
		}
		if second == restarted {
			maps.DeleteFunc(totals, func(g gauge, _ tally) bool { return g.node == "meta-1" })
		}
		add(driverNode, wholePhase, 20+extra, 1000)
		add("gateway-1", gatewayPhase, 16+extra, 1000)
		add("gateway-1", metrics.Stage.String(), 4, 1000)
		add("gateway-1", metrics.Commit.String(), 8+extra, 1000)
		add("meta-2", "collecting", collecting, 0)
		for _, node := range []string{driverNode, "gateway-1", "meta-1", "meta-2"} {
			add(node, cpuGauge, 2, 0)
		}
		scrapes = append(scrapes, scrape{float64(second), maps.Clone(totals)})
		r.Timeline = append(r.Timeline, Interval{Second: second, P99: 30})
	}
	r.Timeline[stalled].P99 = 150
	r.breakDown(scrapes)

	b := r.Breakdown
	if len(b.Stalls) != 1 || b.Stalls[0].Second != stalled || !slices.Equal(b.Stalls[0].Phases, []string{"gateway +64", "commit +64", "call +64"}) ||
		!slices.Equal(b.Stalls[0].Signs, []string{"meta-2 collecting 0.90 (0.01)"}) {
		t.Errorf("the stalls are %+v", b.Stalls)
	}
	if cores := b.Nodes["meta-1"][cpuGauge]; cores != 2*float64(seconds-1)/seconds {
		t.Errorf("a node that restarted used %v cores", cores)
	}
	var text strings.Builder
	b.describe(&text)
	if words := strings.Join(strings.Fields(text.String()), " "); !strings.Contains(words, "answer 4.0 sockets 4.0") {
		t.Errorf("the remainders are wrong:\n%s", text.String())
	}
}
