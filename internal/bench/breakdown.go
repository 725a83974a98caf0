package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/metrics"
)

// Breakdown says where an append's time went, by the nodes' own metrics.
type Breakdown struct {
	Phases []PhaseTime `json:"phases"`
	// Nodes has each node's figures over the whole load.
	Nodes map[string]map[string]float64 `json:"nodes"`
	// Stalls are the stretches whose p99 was over the bound, the worst first.
	Stalls []Stall `json:"stalls,omitempty"`
}

// PhaseTime lies inside the last one before it of a lesser depth. A remainder has only a mean.
type PhaseTime struct {
	Name  string  `json:"name"`
	Depth int     `json:"depth"`
	Mean  float64 `json:"mean_ms"`
	P50   float64 `json:"p50_ms,omitempty"`
	P99   float64 `json:"p99_ms,omitempty"`
}

// Stall has the phases that took longer than usual, and what else was unusual then.
type Stall struct {
	Second  int      `json:"second"`
	Seconds int      `json:"seconds"`
	P99     float64  `json:"p99_ms"`
	Phases  []string `json:"phases"`
	Signs   []string `json:"signs"`
	// Slow are the measured phases that took any write over the bound. A pause holds up few where it happens, and many before that.
	Slow []string `json:"slow"`
}

const (
	wholePhase, latePhase, gatewayPhase, storePhase = "append", "driver late", "gateway", "store"
	heldPhase                                       = "no connection"
	writtenGauge, freedGauge                        = "written MB/s", "freed MB/s"
	cpuGauge, stolenGauge, queuedGauge              = "cores", "stolen", "queued %"
	// shownStalls, and shownSigns for each, fit a screen.
	shownStalls, shownSigns = 12, 6
)

// phase is measured, unless it is the remainder of the one that it lies in.
type phase struct {
	name      string
	depth     int
	remainder bool
}

var phases = []phase{
	{name: wholePhase},
	{name: heldPhase, depth: 1},
	{name: latePhase, depth: 1},
	{name: gatewayPhase, depth: 1},
	{name: metrics.Gather.String(), depth: 2},
	{name: metrics.Stage.String(), depth: 2},
	{name: storePhase, depth: 3},
	{name: metrics.Queue.String(), depth: 2},
	{name: metrics.Commit.String(), depth: 2},
	{name: metrics.Round.String(), depth: 3},
	{name: metrics.Log.String(), depth: 3},
	{name: metrics.Apply.String(), depth: 4},
	{name: metrics.Witness.String(), depth: 3},
	{name: "call", depth: 3, remainder: true},
	{name: "answer", depth: 2, remainder: true},
	{name: "sockets", depth: 1, remainder: true},
}

// meanOf returns the milliseconds of the phase at an index.
func (s scrape) meanOf(index int) float64 {
	p := phases[index]
	if !p.remainder {
		return s.all(p.name).mean()
	}
	parts := 0.0
	for index--; phases[index].depth >= p.depth; index-- {
		if phases[index].depth == p.depth {
			parts += s.meanOf(index)
		}
	}
	return s.meanOf(index) - parts
}

// nodeColumn is a figure of each node. Below notable, a rise explains no stall.
type nodeColumn struct {
	name    string
	metrics []string
	value   func(t tally, seconds float64) float64
	notable float64
}

func perSecond(unit float64) func(tally, float64) float64 {
	return func(t tally, seconds float64) float64 { return t.sum / seconds / unit }
}

func meanTime(t tally, _ float64) float64 { return t.mean() }

var nodeColumns = []nodeColumn{
	{cpuGauge, []string{"process_cpu_seconds_total"}, perSecond(1), 0.5},
	{"collecting", []string{"go_cpu_classes_gc_total_cpu_seconds_total"}, perSecond(1), 0.1},
	{stolenGauge, nil, perSecond(1), 0.3},
	{queuedGauge, nil, perSecond(0.01), 5},
	{"thread wait ms", []string{"go_sched_latencies_seconds"}, meanTime, 0.3},
	{"stopped ms/s", []string{"go_sched_pauses_total_gc_seconds", "go_sched_pauses_total_other_seconds"}, perSecond(1e-3), 3},
	{"faults/s", []string{"quarry_node_page_faults_total"}, perSecond(1), 3000},
	{"fsync ms", []string{"quarry_disk_sync_duration_seconds"}, meanTime, 0.7},
	{writtenGauge, []string{"quarry_disk_written_bytes_total"}, perSecond(1e6), 40},
	{freedGauge, nil, perSecond(1e6), 100},
}

// breakDown needs the report's timeline.
func (r *Report) breakDown(scrapes []scrape) {
	if len(scrapes) < 2 {
		return
	}
	whole, b := scrape{tallies: map[gauge]tally{}}, &Breakdown{Nodes: map[string]map[string]float64{}}
	seconds := make([]scrape, len(scrapes)-1)
	for i := range seconds {
		seconds[i] = scrapes[i+1].since(scrapes[i])
		whole.second += seconds[i].second
		for g, t := range seconds[i].tallies {
			whole.tallies[g] = t.plus(whole.tallies[g], 1)
		}
	}
	for i, p := range phases {
		t := whole.all(p.name)
		b.Phases = append(b.Phases, PhaseTime{p.name, p.depth, whole.meanOf(i), t.percentile(50), t.percentile(99)})
	}
	b.Phases[0].P50, b.Phases[0].P99 = r.Figures["append_p50_ms"], r.Figures["append_p99_ms"]
	whole.eachFigure(func(node string, column nodeColumn, value func(scrape) float64) {
		if b.Nodes[node] == nil {
			b.Nodes[node] = map[string]float64{}
		}
		b.Nodes[node][column.name] = value(whole)
	})
	b.Stalls = stallsIn(r.Timeline)
	for i := range b.Stalls[:min(len(b.Stalls), shownStalls)] {
		b.Stalls[i].explain(scrapes, seconds)
	}
	r.Breakdown = b
}

func (s scrape) eachFigure(visit func(node string, column nodeColumn, value func(scrape) float64)) {
	for g := range s.tallies {
		if at := slices.IndexFunc(nodeColumns, func(c nodeColumn) bool { return c.name == g.name }); at >= 0 {
			visit(g.node, nodeColumns[at], func(s scrape) float64 { return nodeColumns[at].value(s.tallies[g], s.second) })
		}
	}
}

func stallsIn(timeline []Interval) (stalls []Stall) {
	for _, second := range timeline {
		if second.P99 <= milliseconds(appendP99Bound) {
			continue
		}
		if len(stalls) == 0 || stalls[len(stalls)-1].Second+stalls[len(stalls)-1].Seconds < second.Second {
			stalls = append(stalls, Stall{Second: second.Second})
		}
		last := &stalls[len(stalls)-1]
		last.Seconds, last.P99 = last.Seconds+1, max(last.P99, second.P99)
	}
	slices.SortStableFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.P99*float64(b.Seconds), a.P99*float64(a.Seconds)) })
	return stalls
}

// explain compares the stall's slowest second with the median one. It looks one second further, where the answers may have come.
func (stall *Stall) explain(scrapes, seconds []scrape) {
	var worst scrape
	for i, s := range seconds {
		if from := int(scrapes[i].second); from >= stall.Second && from <= stall.Second+stall.Seconds && s.meanOf(0) >= worst.meanOf(0) {
			worst = s
		}
	}
	usual := func(value func(scrape) float64) float64 {
		values := make([]float64, len(seconds))
		for i, s := range seconds {
			values[i] = value(s)
		}
		return median(values)
	}
	rise := func(phase int) float64 {
		return worst.meanOf(phase) - usual(func(s scrape) float64 { return s.meanOf(phase) })
	}
	for i, least := 1, max(rise(0)/8, 0.5); i < len(phases); i++ {
		if own := rise(i); own >= least {
			stall.Phases = append(stall.Phases, fmt.Sprintf("%s +%.0f", phases[i].name, own))
		}
	}
	for _, p := range phases {
		if longest := worst.all(p.name).percentile(100); longest > milliseconds(appendP99Bound)+1 {
			stall.Slow = append(stall.Slow, fmt.Sprintf("%s <%.0f", p.name, longest))
		}
	}
	strength := map[string]float64{}
	worst.eachFigure(func(node string, column nodeColumn, value func(scrape) float64) {
		if now, before := value(worst), usual(value); now-before >= max(column.notable, before/4) {
			strength[fmt.Sprintf("%s %s %s (%s)", node, column.name, brief(now), brief(before))] = (now - before) / column.notable
		}
	})
	signs := slices.SortedFunc(maps.Keys(strength), func(a, b string) int { return cmp.Compare(strength[b], strength[a]) })
	stall.Signs = signs[:min(len(signs), shownSigns)]
}

func brief(value float64) string {
	if value >= 10 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

func (b *Breakdown) describe(out io.Writer) {
	if b == nil {
		return
	}
	fmt.Fprintf(out, "%-20s %8s %8s %8s\n", "phase", "mean ms", "p50 ms", "p99 ms")
	for _, p := range b.Phases {
		if fmt.Fprintf(out, "%-20s %8.1f", strings.Repeat("  ", p.Depth)+p.Name, p.Mean); p.P99 > 0 {
			fmt.Fprintf(out, " %8.1f %8.1f", p.P50, p.P99)
		}
		fmt.Fprintln(out)
	}
	row := func(first string, cell func(nodeColumn) string) {
		fmt.Fprintf(out, "\n%-12s", first)
		for _, column := range nodeColumns {
			fmt.Fprintf(out, "  %*s", len(column.name), cell(column))
		}
	}
	row("node", func(column nodeColumn) string { return column.name })
	for _, node := range slices.Sorted(maps.Keys(b.Nodes)) {
		row(node, func(column nodeColumn) string {
			if value, known := b.Nodes[node][column.name]; known {
				return brief(value)
			}
			return "-"
		})
	}
	fmt.Fprint(out, "\n\n")
	if len(b.Stalls) > 0 {
		fmt.Fprintf(out, "%d stalls. The worst, with the ms that they added to each phase's mean, the longest times, and what differed from a usual second:\n", len(b.Stalls))
	}
	for _, s := range b.Stalls[:min(len(b.Stalls), shownStalls)] {
		fmt.Fprintf(out, "second %d, for %d s, p99 %.0f ms: %s; %s; %s\n", s.Second, s.Seconds, s.P99,
			strings.Join(s.Phases, ", "), strings.Join(s.Slow, ", "), strings.Join(s.Signs, ", "))
	}
}
