//go:build tools

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// holdingDownloads returns a cluster file whose gateway sends the last byte of a file only once it is released.
func holdingDownloads(t *testing.T, cluster *testcluster.Cluster) (path string, release func()) {
	gateway, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	released := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		if w.WriteHeader(answer.Code); strings.HasSuffix(r.URL.Path, "/file") {
			_, _ = io.CopyN(w, answer.Body, int64(answer.Body.Len()-1))
			_ = http.NewResponseController(w).Flush()
			<-released
		}
		_, _ = io.Copy(w, answer.Body)
	}))
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(func() { release(); server.Close() })
	path = filepath.Join(t.TempDir(), "cluster.json")
	check(t, os.WriteFile(path, fmt.Appendf(nil, `{"gateways": [%q], "token": %q}`, server.URL, cluster.Token), 0o600))
	return path, release
}

func TestTwoHostsDownloadToOnePath(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b := mount(t, cluster), mount(t, cluster)
	cluster.File(t, "downloaded/file").Put([]byte("content"))
	for folder, verb := range map[string]string{"single": "get default/downloaded/file", "tree": "get -r default/downloaded"} {
		get := func(clusterFile string) string {
			return fmt.Sprintf("%s --cluster %s %s ./%s", testcluster.Binary(t), clusterFile, verb, folder)
		}
		a.shell("mkdir " + folder)
		held, release := holdingDownloads(t, cluster)
		first, said := a.command(get(held)), new(strings.Builder)
		first.Stderr = said
		check(t, first.Start())
		var drafts []string
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if drafts, _ = filepath.Glob(b.path(folder + "/.quarry-partial-*")); len(drafts) == 0 {
				return errors.New("the other host sees no draft")
			}
			return nil
		})
		b.shell(get(cluster.Dir))
		if _, err := os.Stat(drafts[0]); err != nil {
			t.Errorf("%s has removed the draft of another host: %v", verb, err)
		}
		release()
		if err := first.Wait(); err != nil && !strings.Contains(said.String(), "written during this run") {
			t.Errorf("%s: %v: %s", verb, err, said)
		}
		b.want(fmt.Sprintf("cd %s && ls -A && cat file", folder), "file\ncontent")
		b.shell("rm -r " + folder)
	}
}
