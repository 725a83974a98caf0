package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"time"

	"fernhill.example/quarry/compare/load"
)

const (
	lightRate = 1000
	window    = 64
	p99Bound  = 50 * time.Millisecond
)

// figures is what was measured of one system.
type figures struct {
	idle, oneWriter, light, ordered, joined, peak load.Result
	recordsChecked                                int
}

// measure runs the loads from the lightest to the heaviest, so that none meets what a
// heavier one left to do.
func measure(ctx context.Context, driver *load.Driver) (f figures, err error) {
	if f.idle, err = driver.Idle(ctx); err != nil {
		return f, fmt.Errorf("idle: %w", err)
	}
	if f.oneWriter, err = driver.OneAtATime(ctx, 1); err != nil {
		return f, fmt.Errorf("one writer: %w", err)
	}
	if f.light, err = driver.AtRate(ctx, lightRate); err != nil {
		return f, fmt.Errorf("light load: %w", err)
	}
	if f.ordered, err = driver.InOrder(ctx, window); err != nil {
		return f, fmt.Errorf("one file in order: %w", err)
	}
	if f.joined, err = driver.OneAtATime(ctx, window); err != nil {
		return f, fmt.Errorf("joined records: %w", err)
	}
	if f.peak, err = driver.HighestRate(ctx, p99Bound); err != nil {
		return f, fmt.Errorf("highest rate: %w", err)
	}
	log.Print("reading back")
	f.recordsChecked, err = driver.Verify(ctx)
	return f, err
}

var rows = []struct {
	title string
	cell  func(figures) string
}{
	{"one writer: median / p99, ms", func(f figures) string { return latency(f.oneWriter) }},
	{"1,000 a second: median / p99, ms", func(f figures) string { return latency(f.light) }},
	{"1,000 a second: cores", func(f figures) string { return fmt.Sprintf("%.2f", f.light.ServerCores) }},
	{"highest rate with p99 under 50 ms", func(f figures) string { return hundreds(f.peak.RecordsPerSecond) }},
	{"at that rate: servers' / driver's cores", func(f figures) string {
		return fmt.Sprintf("%.1f / %.1f", f.peak.ServerCores, f.peak.DriverCores)
	}},
	{"one file in order, 64 in flight: records a second", func(f figures) string { return hundreds(f.ordered.RecordsPerSecond) }},
	{"the same, joined by the writer into one append", func(f figures) string { return hundreds(f.joined.RecordsPerSecond) }},
	{"idle: cores", func(f figures) string { return fmt.Sprintf("%.2f", f.idle.ServerCores) }},
	{"idle: MiB", func(f figures) string { return thousands(int(f.idle.MemoryBytes >> 20)) }},
	{"records read back, all right", func(f figures) string { return thousands(f.recordsChecked) }},
}

type column struct {
	title   string
	figures figures
}

// table sets the systems side by side, in Markdown.
func table(columns []column) string {
	var text strings.Builder
	line := func(title string, cell func(column) string) {
		text.WriteString("| " + title + " |")
		for _, c := range columns {
			text.WriteString(" " + cell(c) + " |")
		}
		text.WriteString("\n")
	}
	line("appends of 1 KiB", func(c column) string { return c.title })
	line("---", func(column) string { return "---:" })
	for _, row := range rows {
		line(row.title, func(c column) string { return row.cell(c.figures) })
	}
	return text.String()
}

func latency(r load.Result) string {
	return fmt.Sprintf("%.2f / %.1f", r.Median.Seconds()*1000, r.P99.Seconds()*1000)
}

func hundreds(rate float64) string { return thousands(int(rate+50) / 100 * 100) }

func thousands(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}
