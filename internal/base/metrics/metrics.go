// Package metrics measures a process for Prometheus. Everything is registered with
// a registry that is handed in, and no label takes its value from a request.
package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// latencyBounds are every histogram's, in seconds. They lie closest where appends do.
var latencyBounds = [...]float64{
	.0005, .001, .0015, .002, .003, .005, .0075, .01, .015, .025, .035, .05, .075, .1, .25, .5, 1, 2.5, 5, 10, 30,
}

func latency(name, help string) prometheus.HistogramOpts {
	return prometheus.HistogramOpts{Name: name, Help: help, Buckets: latencyBounds[:]}
}

// Column is one metric of a Table: a counter if its name ends in _total, otherwise a gauge.
type Column[Row any] struct {
	name, help string
	value      func(Row) float64
}

// Number is a column of counts or measures.
func Number[Row any, N int | int64 | uint64 | float64](name, help string, value func(Row) N) Column[Row] {
	return Column[Row]{name, help, func(row Row) float64 { return float64(value(row)) }}
}

// Flag is a column that is 1 where something holds, and otherwise 0.
func Flag[Row any](name, help string, holds func(Row) bool) Column[Row] {
	return Number(name, help, func(row Row) int {
		if holds(row) {
			return 1
		}
		return 0
	})
}

// Table reads its rows once for each scrape, and costs nothing in between. Rows
// yields each with a value for every label.
type Table[Row any] struct {
	Labels  []string
	Rows    func(yield func(row Row, labels ...string))
	Columns []Column[Row]
}

func (t Table[Row]) descriptions() (all []*prometheus.Desc) {
	for _, column := range t.Columns {
		all = append(all, prometheus.NewDesc(column.name, column.help, t.Labels, nil))
	}
	return all
}

// Describe is part of prometheus.Collector.
func (t Table[Row]) Describe(out chan<- *prometheus.Desc) {
	for _, description := range t.descriptions() {
		out <- description
	}
}

// Collect is part of prometheus.Collector.
func (t Table[Row]) Collect(out chan<- prometheus.Metric) {
	descriptions := t.descriptions()
	t.Rows(func(row Row, labels ...string) {
		for i, column := range t.Columns {
			kind := prometheus.GaugeValue
			if strings.HasSuffix(column.name, "_total") {
				kind = prometheus.CounterValue
			}
			metric, err := prometheus.NewConstMetric(descriptions[i], kind, column.value(row), labels...)
			if err != nil {
				metric = prometheus.NewInvalidMetric(descriptions[i], err)
			}
			out <- metric
		}
	})
}
