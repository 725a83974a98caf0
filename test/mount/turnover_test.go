//go:build tools

package mount_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// A proxy says that the marker's name is taken, and empties the folder, as a job does that keeps removing and filling it.
func TestAFolderThatGoesAsItIsMarkedComesBack(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	stored, gateway := cluster.File(t, t.Name()+"/d/f"), proxyTo(t, cluster)
	var emptied atomic.Bool
	h := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, "/d/") || emptied.Swap(true) {
			gateway.ServeHTTP(w, r)
			return
		}
		if _, err := cluster.Gateway(0).Persist(t.Context(), http.MethodDelete, r.URL.EscapedPath()+"f", nil); err != nil {
			t.Error(err)
		}
		w.WriteHeader(http.StatusPreconditionFailed)
	})))
	stored.Put([]byte("first"))
	h.want("cat d/f", "first")
	stored.Delete()
	stored.Put([]byte("second"))
	if _, err := os.Stat(h.path("d/f")); !errors.Is(err, syscall.ENOENT) {
		t.Error("the emptied folder gives", err)
	}
	stored.Put([]byte("third"))
	h.want("cat d/f", "third")
}

func TestAReadOnlyMountTellsATurnoverOfFilesFromARename(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, calls := mount(t, cluster, "--read-only"), mount(t, cluster), httpCalls(t, cluster)
	a.want(calls+"put web/0; cd web; ls; for day in 1 2; do put web/$day; del web/$((day-1)); ls; cat $day; done", "0\n1\nnew\n2\nnew\n")
	b.shell(calls + "put d/f; put above/i/f; mkdir marked")
	wantNoWayInAfter(a, b, "d", calls+"mv d e; put d/log")
	wantNoWayInAfter(a, b, "above/i", calls+"mv above moved; put above/i/log")
	wantNoWayInAfter(a, b, "marked", calls+"rmdir marked; put marked/log")
}

func TestAFolderThatIsOnlyHeldOpenOutlastsATurnoverOfItsFiles(t *testing.T) {
	knownbug.Open(t, "held-folder-goes-stale")
	monday := shared.Get(t).File(t, t.Name()+"/d/monday")
	monday.Put(nil)
	folder := mount(t, shared.Get(t)).open("d", os.O_RDONLY)
	shared.Get(t).File(t, t.Name()+"/d/tuesday").Put(nil)
	monday.Delete()
	check(t, openIn(folder, "tuesday", os.O_RDONLY))
}
