package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
)

func TestOneFailedJobEndsTheOthers(t *testing.T) {
	broken := errors.New("the disk is broken")
	n := &Node{World: World{Runtime: task.System()}}
	n.always(func(ctx context.Context) { <-ctx.Done() })
	n.jobs = append(n.jobs, func(context.Context) error { return broken })
	if err := n.Run(t.Context()); !errors.Is(err, broken) {
		t.Errorf("the node ended with %v", err)
	}
}

func TestPagesLeaveTheAPIItsPaths(t *testing.T) {
	t.Setenv("QUARRY_PPROF", "")
	api := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.URL.Path) })
	get := func(role config.Role, path string) *httptest.ResponseRecorder {
		n, answer := &Node{World: World{Config: config.Node{Role: role}}}, httptest.NewRecorder()
		n.withPages(api, prometheus.NewRegistry()).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		return answer
	}
	const untidy = "/v1/files/default/a//../b"
	if got := get(config.Gateway, untidy).Body.String(); got != untidy {
		t.Errorf("the API handler saw %q", got)
	}
	for _, want := range []struct {
		role   config.Role
		path   string
		status int
	}{
		{config.Store, "/healthz", 200}, {config.Store, "/metrics", 200}, {config.Store, "/console/", 404},
		{config.Gateway, "/console/", 200}, {config.Gateway, "/debug/pprof/", 404},
	} {
		if got := get(want.role, want.path).Code; got != want.status {
			t.Errorf("%s of a %s: %d, want %d", want.path, want.role, got, want.status)
		}
	}
}

func TestADiskMountedInTheWrongPlaceIsRefused(t *testing.T) {
	own := World{Config: config.Node{Name: "store-1", Cluster: config.Cluster{ID: "a"}}, format: disk.FormatVersion}
	other := own
	other.Config.Name = "store-2"
	path := t.TempDir()
	for range 2 {
		if _, err := openPart(own, path, "slabs"); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := openPart(other, path, "slabs"); err == nil {
		t.Error("another store took the slabs")
	}
	if err := os.Rename(filepath.Join(path, "slabs"), filepath.Join(path, "log")); err != nil {
		t.Fatal(err)
	}
	if _, err := openPart(own, path, "log"); err == nil {
		t.Error("slabs were taken for a log")
	}
}

func TestAGatewaysMemoryLimitKeepsItsBoundAndLeavesTheCollectorRoom(t *testing.T) {
	const mib, statedBound = 1 << 20, 2 << 30
	for used := int64(0); used < 16<<30; used += 10 * mib {
		limit := memoryLimit(used)
		if limit < used+used/4 || used <= 1<<30 && limit > statedBound-256*mib {
			t.Fatalf("with %d MiB in use, the limit is %d MiB", used/mib, limit/mib)
		}
	}
}
