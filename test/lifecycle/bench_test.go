package lifecycle_test

import (
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench"
	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/test/testcluster"
)

// Their speed is not judged here: only that each runs, is answered right, and cleans up.
func TestTheBenchmarksLoadsRunOnARealCluster(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	description, err := client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json"))
	if err != nil {
		t.Fatal(err)
	}
	for figure, scenario := range map[string]bench.Scenario{
		"read_requests": bench.Media{
			Writers: 10, Bytes: 256 << 10, MinPiece: 4 << 10, MaxPiece: 128 << 10, Rate: 2e6, Duration: 3 * time.Second, Settle: time.Second,
		},
		"longest_pause_ms":   bench.Appends{Rate: 100, Duration: 2 * time.Second, Files: 10, Size: ledger.Long, Pulse: time.Second / 2, Rotation: time.Minute},
		"overwrite_requests": bench.Appends{Rate: 100, Duration: time.Second, Files: 20, Burst: 10, ReadShare: 1, OverwriteShare: 0.5, ExpiringShare: 0.5},
		"records_per_second": bench.Writer{InFlight: 8, Size: ledger.MinSize, Duration: time.Second},
		"record_requests":    bench.Writer{InFlight: 8, Separate: true, Size: ledger.MinSize, Duration: time.Second},
		"mb_per_server_cpu_second": bench.Ingest{
			Protocol: "otlp", Runs: 5, Records: 20, Load: bench.Appends{Rate: 2000, Size: 300, Duration: 2 * time.Second, Files: 10, ReadShare: 0.1, Rotation: time.Minute},
		},
		"memory_mb": bench.Idle{Duration: time.Second},
	} {
		report, err := bench.Bench{Cluster: description, Progress: func(string, ...any) {}}.Run(t.Context(), scenario)
		if _, given := report.Figures[figure]; err != nil || report.WrongAnswers > 0 || !given || len(report.Fsyncs) == 0 {
			t.Errorf("%s: %v; %v, %q", report.Title, err, report.Figures, report.Notes)
		}
	}
	c, err := client.New(description, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for file, err := range c.List(t.Context(), client.DefaultBucket, "") {
		t.Errorf("left behind: %v, %v", file, err)
	}
	for _, step := range []struct {
		bytes         int64
		verify, wrong bool
	}{{300_001, false, false}, {300_001, true, false}, {300_002, true, true}} {
		report, err := bench.Bench{Cluster: description}.Run(t.Context(), bench.Ballast{Files: 2, Workers: 2, Bytes: step.bytes, Verify: step.verify})
		if report.WrongAnswers > 0 != step.wrong || (err != nil) != step.wrong {
			t.Errorf("ballast %+v: %v", step, err)
		}
	}
}
