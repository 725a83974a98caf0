package metrics

import (
	"context"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"fernhill.example/quarry/internal/base/disk"
)

func TestAppendsSumBothAPIsAndOnlySuccesses(t *testing.T) {
	requests := NewRequests(prometheus.NewRegistry())
	native, s3 := requests.API("http"), requests.API("s3")
	native.Served(t.Context(), "append", 200, 100*time.Microsecond)
	s3.Served(t.Context(), "append", 200, 200*time.Microsecond)
	native.Batched(40)
	native.Served(t.Context(), "batch", 200, time.Hour)
	native.Served(t.Context(), "append", 503, time.Second)
	native.Served(t.Context(), "get", 200, time.Second)

	count, bounds, got := requests.Appends()
	want := make([]uint64, len(bounds)+1)
	want[0], want[len(bounds)] = 2, 1
	if count != 42 || !slices.Equal(got, want) {
		t.Errorf("%d appends in requests %v, want 42 in %v", count, got, want)
	}
}

func TestAClientThatLeftIsNoFailure(t *testing.T) {
	left, leave := context.WithCancel(t.Context())
	leave()
	for status, want := range map[int]string{200: ok, 304: ok, 404: refused, 429: overloaded, 501: refused, 503: failed, 507: failed} {
		if got := outcomeOf(t.Context(), status); got != want {
			t.Errorf("%d is %s, want %s", status, got, want)
		}
	}
	if got := outcomeOf(left, 503); got != abandoned {
		t.Errorf("a client that left is %s", got)
	}
}

func TestAMeasuredFileCountsAndHidesNothing(t *testing.T) {
	plain, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	registry := prometheus.NewRegistry()
	file, err := MeasureDisk(registry, plain).Create("a")
	if err != nil {
		t.Fatal(err)
	}
	_, _ = file.WriteAt([]byte("hello"), 0)
	_, _ = file.ReadAt(make([]byte, 9), 2) // The end of a file is no error.
	_ = file.Close()
	_ = file.Sync()
	dir := file.(measuredFile).dir
	if got := []float64{testutil.ToFloat64(dir.written), testutil.ToFloat64(dir.read), testutil.ToFloat64(dir.failures)}; !slices.Equal(got, []float64{5, 3, 1}) {
		t.Errorf("written, read and failed: %v", got)
	}

	// An optional ability that the wrapper lacked would be lost without a sound.
	for method := range reflect.TypeOf(file.(measuredFile).File).Methods() {
		_, inherited := reflect.TypeFor[*os.File]().MethodByName(method.Name)
		if _, kept := reflect.TypeOf(file).MethodByName(method.Name); !kept && !inherited {
			t.Errorf("a measured file has no %s", method.Name)
		}
	}
}

func TestATableTellsCountersByName(t *testing.T) {
	table := Table[int]{
		Labels: []string{"shard"}, Rows: func(yield func(int, ...string)) { yield(7, "1") },
		Columns: []Column[int]{Number("a_total", "A.", func(n int) int { return n }), Flag("b", "B.", func(n int) bool { return n > 0 })},
	}
	want := "# HELP a_total A.\n# TYPE a_total counter\na_total{shard=\"1\"} 7\n# HELP b B.\n# TYPE b gauge\nb{shard=\"1\"} 1\n"
	if err := testutil.CollectAndCompare(table, strings.NewReader(want)); err != nil {
		t.Error(err)
	}
}

func BenchmarkServedAppend(b *testing.B) {
	api, ctx := NewRequests(prometheus.NewRegistry()).API("http"), b.Context()
	b.ReportAllocs()
	for b.Loop() {
		api.Served(ctx, "append", 200, 3*time.Millisecond)
	}
}
