package metrics

import (
	"regexp"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// MeasureProcess registers the usual metrics of a Go process, and those that tell why it stalls.
func MeasureProcess(registry prometheus.Registerer) {
	stalls := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/sched/latencies:|^/sched/pauses/total/|^/cpu/classes/gc/total:`)}
	registry.MustRegister(
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(stalls)), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "quarry_node_page_faults_total", Help: "Times that the kernel has had to find memory for this process."}, pageFaults),
	)
}

func pageFaults() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return float64(usage.Minflt + usage.Majflt)
}
