package bench

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/procfs"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/metrics"
)

// mostScraped is how many nodes a driver can ask each second without disturbing its own load.
const mostScraped = 32

// These stand for nodes in a scrape.
const driverNode, machineNode = "driver", "machine"

// gauge names something that is measured on a node.
type gauge struct{ node, name string }

// tally is a counter, or a histogram of seconds.
type tally struct {
	sum, count float64
	// upTo has the count at or below each bound.
	upTo map[float64]float64
}

func (t *tally) note(d time.Duration) { t.sum, t.count = t.sum+d.Seconds(), t.count+1 }

// plus returns t + factor*other.
func (t tally) plus(other tally, factor float64) tally {
	result := tally{t.sum + factor*other.sum, t.count + factor*other.count, map[float64]float64{}}
	maps.Copy(result.upTo, t.upTo)
	for bound, count := range other.upTo {
		result.upTo[bound] += factor * count
	}
	return result
}

// mean and percentile return milliseconds. The latter assumes an even spread within a bucket.
func (t tally) mean() float64 { return 1e3 * t.sum / max(t.count, 1) }

func (t tally) percentile(percent float64) float64 {
	rank, lower, below := t.count*percent/100, 0.0, 0.0
	for _, bound := range slices.Sorted(maps.Keys(t.upTo)) {
		if count := t.upTo[bound]; count >= rank && count > below {
			return 1e3 * (lower + (bound-lower)*(rank-below)/(count-below))
		}
		lower, below = bound, t.upTo[bound]
	}
	return 1e3 * lower
}

// scrape is the running totals at one moment of a load.
type scrape struct {
	second  float64
	tallies map[gauge]tally
}

// since returns what was added after an earlier scrape. It leaves out nodes that were down or have restarted.
func (s scrape) since(earlier scrape) scrape {
	added := scrape{s.second - earlier.second, map[gauge]tally{}}
	for g, now := range s.tallies {
		cpu := gauge{g.node, cpuGauge}
		if before, wasUp := earlier.tallies[cpu]; wasUp && before.sum <= s.tallies[cpu].sum {
			added.tallies[g] = now.plus(earlier.tallies[g], -1)
		}
	}
	return added
}

// all sums a gauge over the nodes.
func (s scrape) all(name string) (sum tally) {
	for g, t := range s.tallies {
		if g.name == name {
			sum = sum.plus(t, 1)
		}
	}
	return sum
}

// watch scrapes the nodes and the driver each second, until the function that it returns is called.
func (s *session) watch(ctx context.Context, appends *meter) (stop func() []scrape) {
	var scrapes []scrape
	trust, err := s.Cluster.TLSConfig()
	if err != nil || len(s.Cluster.Nodes) == 0 || len(s.Cluster.Nodes) > mostScraped {
		return func() []scrape { return nil }
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableCompression: true}, Timeout: time.Second}
	own := prometheus.NewRegistry()
	metrics.MeasureProcess(own)
	stopScraping := inBackground(ctx, func(ctx context.Context) {
		defer web.CloseIdleConnections()
		for pause := time.Duration(0); sleep(ctx, pause) == nil; pause = time.Second - time.Since(appends.start)%time.Second {
			now := scrape{time.Since(appends.start).Seconds(), map[gauge]tally{}}
			now.tallies[gauge{driverNode, wholePhase}], now.tallies[gauge{driverNode, latePhase}], now.tallies[gauge{driverNode, heldPhase}] = appends.tallies()
			now.addMachine()
			written, freed := s.diskTraffic()
			now.tallies[gauge{machineNode, writtenGauge}], now.tallies[gauge{machineNode, freedGauge}] = tally{sum: float64(written)}, tally{sum: float64(freed)}
			families, _ := own.Gather() // It returns what it could gather.
			now.add(driverNode, families)
			now.addNodes(web, s.Cluster.Nodes)
			scrapes = append(scrapes, now)
		}
	})
	return func() []scrape {
		stopScraping()
		return scrapes
	}
}

func (s scrape) addMachine() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		s.tallies[gauge{machineNode, cpuGauge}] = tally{sum: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ}
		s.tallies[gauge{machineNode, stolenGauge}] = tally{sum: cpu.Steal}
	}
	if pressure, err := proc.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		s.tallies[gauge{machineNode, queuedGauge}] = tally{sum: float64(pressure.Some.Total) / 1e6}
	}
}

func (s scrape) addNodes(web *http.Client, nodes []client.Node) {
	families := make([][]*dto.MetricFamily, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { families[i] = fetchMetrics(web, node.HTTP+"/metrics") })
	}
	asking.Wait()
	for i, node := range nodes {
		s.add(node.Name, families[i])
	}
}

// fetchMetrics returns none for a node that is down.
func fetchMetrics(web *http.Client, url string) (families []*dto.MetricFamily) {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	response, err := web.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	for decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header)); ; {
		family := new(dto.MetricFamily)
		if decoder.Decode(family) != nil {
			return families
		}
		families = append(families, family)
	}
}

func (s scrape) add(node string, families []*dto.MetricFamily) {
	for _, family := range families {
		for _, m := range family.Metric {
			name := gaugeName(family.GetName(), m.Label)
			if name == "" {
				continue
			}
			t := tally{m.Counter.GetValue() + m.Histogram.GetSampleSum(), float64(m.Histogram.GetSampleCount()), map[float64]float64{}}
			for _, bucket := range m.Histogram.GetBucket() {
				if bound := bucket.GetUpperBound(); !math.IsInf(bound, 0) {
					t.upTo[bound] = float64(bucket.GetCumulativeCount())
				}
			}
			s.tallies[gauge{node, name}] = t.plus(s.tallies[gauge{node, name}], 1)
		}
	}
}

// gaugeName is empty for a metric that the breakdown does not use.
func gaugeName(metric string, labels []*dto.LabelPair) string {
	has := func(value string) bool {
		return slices.ContainsFunc(labels, func(label *dto.LabelPair) bool { return label.GetValue() == value })
	}
	switch {
	case metric == metrics.PhaseMetric && len(labels) == 1:
		return labels[0].GetValue()
	case metric == "quarry_gateway_request_duration_seconds" && has("append") && has("ok"):
		return gatewayPhase
	case metric == "quarry_rpc_duration_seconds" && has("store.Append"):
		return storePhase
	}
	for _, column := range nodeColumns {
		if slices.Contains(column.metrics, metric) {
			return column.name
		}
	}
	return ""
}
