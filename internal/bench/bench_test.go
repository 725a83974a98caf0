package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
)

// gateway serves appends from memory, and mishandles the tenth as told.
type gateway struct {
	mishandle func(record []byte) (stored []byte, status int)
	// forgetful gateways apply a repeated append again.
	forgetful bool
	pieces    int

	mu      sync.Mutex
	files   map[string][]byte
	offsets map[string]int
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	record, _ := io.ReadAll(r.Body)
	g.mu.Lock()
	defer g.mu.Unlock()
	content, exists := g.files[r.URL.Path]
	switch {
	case r.URL.Path == "/v1/status":
		_ = json.NewEncoder(w).Encode(client.Status{Healthy: true})
	case r.URL.Query().Has("list"):
		files := []map[string]string{}
		for path := range g.files {
			files = append(files, map[string]string{"key": strings.TrimPrefix(path, bucketPath)})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"files": files})
	case r.Method == http.MethodPost:
		key, status := r.Header.Get("Idempotency-Key"), http.StatusOK
		if _, repeated := g.offsets[key]; !repeated || g.forgetful {
			if g.offsets[key] = len(content); len(g.offsets) >= 10 && g.mishandle != nil {
				record, status = g.mishandle(record)
				g.mishandle = nil
			}
			g.files[r.URL.Path] = append(content, record...)
		}
		w.Header().Set("Quarry-Offset", strconv.Itoa(g.offsets[key]))
		w.WriteHeader(status)
	case !exists:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodDelete:
		delete(g.files, r.URL.Path)
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Quarry-Extents", strconv.Itoa(g.pieces))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}
}

func (g *gateway) run(t *testing.T) *Report {
	g.files, g.offsets = map[string][]byte{}, map[string]int{}
	server := httptest.NewServer(g)
	defer server.Close()
	runner := Bench{Cluster: client.Cluster{Gateways: []string{server.URL}}, Progress: t.Logf}
	report, err := runner.Run(t.Context(), Appends{
		Rate: 500, Duration: time.Second, Files: 3, Skew: 1, ReadShare: 0.1, Rotation: 600 * time.Millisecond, Settle: time.Second,
	})
	if err != nil && !errors.Is(err, ledger.ErrWrong) {
		t.Fatal(err)
	}
	if len(g.files) > 0 {
		t.Errorf("%d files were left behind", len(g.files))
	}
	return report
}

func TestAppendsCatchWrongAnswers(t *testing.T) {
	answer := func(status int) func([]byte) ([]byte, int) {
		return func(record []byte) ([]byte, int) { return record, status }
	}
	drop := func(status int) func([]byte) ([]byte, int) {
		return func([]byte) ([]byte, int) { return nil, status }
	}
	for name, c := range map[string]struct {
		gateway  *gateway
		wrong    bool
		failures float64
	}{
		"sound":               {&gateway{}, false, 0},
		"overloaded":          {&gateway{mishandle: drop(429)}, false, 1},
		"retry applied once":  {&gateway{mishandle: answer(503)}, false, 1},
		"retry applied twice": {&gateway{mishandle: answer(503), forgetful: true}, true, 1},
		"refused but applied": {&gateway{mishandle: answer(429)}, true, 1},
		"lost":                {&gateway{mishandle: drop(200)}, true, 0},
		"corrupted":           {&gateway{mishandle: func(r []byte) ([]byte, int) { return bytes.ToUpper(r), 200 }}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := c.gateway.run(t)
			if report.WrongAnswers > 0 != c.wrong || !c.wrong && report.Figures["append_failures"] != c.failures {
				t.Errorf("%d wrong answers, %v failures: %q", report.WrongAnswers, report.Figures["append_failures"], report.Notes)
			}
		})
	}
}

func TestFragmentedFilesAreNotSettled(t *testing.T) {
	for pieces, want := range map[int]bool{32: false, 33: true} {
		report := (&gateway{pieces: pieces}).run(t)
		if slices.Contains(report.unmet(), piecesCondition) != want {
			t.Errorf("%d pieces: %+v", pieces, report.Conditions)
		}
	}
}

func TestBacklogTrend(t *testing.T) {
	for name, c := range map[string]struct {
		at     func(second float64) (files, overdue float64)
		steady bool
	}{
		"fills and stays":            {func(s float64) (float64, float64) { return 1000 * min(s, 30), 1 }, true},
		"grows":                      {func(s float64) (float64, float64) { return 1000 * s, 0 }, false},
		"holds all files, ever late": {func(s float64) (float64, float64) { return 500, s / 5 }, false},
	} {
		var samples []Sample
		for second := 0.0; second < 120; second++ {
			files, overdue := c.at(second)
			samples = append(samples, Sample{Second: second, BacklogFiles: int64(files), OverdueSeconds: overdue})
		}
		var report Report
		if report.requireSteadyBacklog(samples, 2*time.Minute); report.Met() != c.steady {
			t.Errorf("%s: %+v", name, report.Conditions)
		}
	}
}

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 700, 2000, 47_000} {
		found, err := highestRate(firstRate, math.Inf(1), 0.5, func(rate float64) (bool, error) { return rate <= limit, nil })
		if err != nil || found > limit || found*searchPrecision < limit {
			t.Errorf("limit %v: found %v, %v", limit, found, err)
		}
	}
}

func TestCPUIsCountedAcrossARestart(t *testing.T) {
	used := usage{cpuByRole: map[string]float64{}, cpuByNode: map[string]float64{}}
	for _, seconds := range []float64{100, 103, 0, 2, 5} {
		used.add(0, client.Status{Nodes: []client.NodeStatus{{Name: "store-1", Role: "store", CPUSeconds: seconds}}})
	}
	if got := used.cpuSeconds(); got != 8 {
		t.Errorf("counted %v s", got)
	}
}

func TestTargetsJoinTheVerdict(t *testing.T) {
	for text, met := range map[string]bool{"p50_ms<=2.5": true, "p50_ms <= 2": false, "p50_ms>=2": true, "p50_ms>=3": false, "misspelt<=3": false} {
		report := Report{Figures: map[string]float64{"p50_ms": 2.5}}
		target, err := ParseTarget(text)
		if report.Judge([]Target{target}); err != nil || report.Met() != met {
			t.Errorf("%s: %+v, %v", text, report.Conditions, err)
		}
	}
}

func TestASlowFsyncShowsInTheSecondInWhichItBegan(t *testing.T) {
	report := Report{Started: time.Now(), Timeline: make([]Interval, 20)}
	fsync := func(second, milliseconds time.Duration) timedFsync {
		began := report.Started.Add(second * time.Second)
		return timedFsync{began, began.Add(milliseconds * time.Millisecond)}
	}
	report.publishFsyncs([]timedFsync{fsync(-5, 9000), fsync(3, 1), fsync(12, 2), fsync(25, 9000)})
	if first, second := report.slowestFsync(0, 10), report.slowestFsync(10, 10); first != "1.0" || second != "2.0" || report.Figures["probe_fsync_max_ms"] > 3 {
		t.Errorf("%s, then %s: %v", first, second, report.Figures)
	}
}
