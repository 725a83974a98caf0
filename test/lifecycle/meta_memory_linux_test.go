package lifecycle_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestAMetaNodeStaysUnderAGibibyteWithManyFiles(t *testing.T) {
	if testing.Short() || testcluster.RaceDetector() {
		t.Skip("it makes 650,000 files, and the race detector multiplies the memory")
	}
	// Only this test checks the memory of the real process; there is no gain to measure. It is off because its
	// floods would starve other tests. Turn it on after a change to what a meta node keeps in memory. See
	// journal/replaced-tests.md.
	if os.Getenv("QUARRY_HEAVY_TESTS") == "" {
		t.Skip("its floods would starve the tests beside it: \"make test-memory\" runs it alone")
	}
	cluster := start(t, testcluster.Options{Shards: 16, Gateways: 1})
	bench := testcluster.Invoke(t, "--cluster", cluster.Dir, "bench", "attacks", "--attack", "listings,batch-flood",
		"--files", "650000", "--duration", "35s", "--rate", "100", "--keep")
	for ended, deadline := false, time.Now().Add(10*time.Minute); !ended && time.Now().Before(deadline); {
		ended = bench.EndsWithin(time.Second)
		for _, meta := range cluster.Role("meta") {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", meta.PID()))
			if err != nil {
				t.Fatal(err)
			}
			var peakKiB int
			_, peak, _ := strings.Cut(string(status), "VmHWM:")
			if _, err := fmt.Sscan(peak, &peakKiB); err != nil {
				t.Fatal(err)
			}
			if peakKiB > 1<<20 {
				t.Fatalf("%s has taken %d MiB", meta.Name, peakKiB/kib)
			}
		}
	}
	if !bench.EndsWithin(0) || !strings.Contains(bench.Output(), "batch-flood") {
		t.Fatalf("the attacks did not end: %s", bench.Output())
	}
}
