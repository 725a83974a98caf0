//go:build tools

package mount_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// mountBehind closes the proxy once the mount has ended.
func mountBehind(t *testing.T, cluster *testcluster.Cluster, proxy *httptest.Server, flags ...string) host {
	t.Helper()
	t.Cleanup(proxy.Close)
	description, err := json.Marshal(client.Cluster{Gateways: []string{proxy.URL}, Token: cluster.Token})
	check(t, err)
	behindProxy := t.TempDir() + "/cluster.json"
	check(t, os.WriteFile(behindProxy, description, 0o600))
	return mount(t, cluster, append(flags, "--cluster", behindProxy)...)
}

// A proxy answers an append with 503, and delivers it only after the file has been renamed, written and renamed back.
func TestAnAppendInDoubtFollowsARenameAndLandsOnce(t *testing.T) {
	cluster := shared.Get(t)
	stored := cluster.File(t, t.Name()+"/log")
	rotated := stored.Beside(".1")
	address, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	gateway, held, renamed := httputil.NewSingleHostReverseProxy(address), make(chan *http.Request, 1), make(chan struct{})
	var appends atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("append") || appends.Add(1) > 1 {
			gateway.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		held <- late
		select {
		case <-renamed:
		case <-t.Context().Done():
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	log := mountBehind(t, cluster, proxy).appender("log")
	write(t, log, "line\n")
	late := <-held
	stored.Post("?rename=" + rotated.Argument())
	close(renamed)
	check(t, log.Close())

	rotated.Post("?rename=" + stored.Argument())
	gateway.ServeHTTP(httptest.NewRecorder(), late)
	stored.WantContent([]byte("line\n"))
}

// A proxy has the file under another name just while an append comes. It runs alone, as another test's child would wait for that append as it closes the file.
func TestAnAppendFollowsAFileThatIsRenamedAndRenamedBack(t *testing.T) {
	cluster := shared.Get(t)
	stored, gateway := cluster.File(t, t.Name()+"/log"), proxyTo(t, cluster)
	var appends atomic.Int32
	log := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("append") || appends.Add(1) > 1 {
			gateway.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		stored.Post("?rename=" + stored.Beside(".1").Argument())
		gateway.ServeHTTP(answer, r)
		stored.Beside(".1").Post("?rename=" + stored.Argument())
		w.WriteHeader(answer.Code)
	}))).appender("log")
	write(t, log, "line\n")
	check(t, log.Close())
	stored.WantContent([]byte("line\n"))
}

// A proxy lets another host take the name, and leaves the first attempt in doubt.
func TestANameThatIsTakenAfterAnAttemptInDoubtGivesEEXIST(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	gateway := proxyTo(t, cluster)
	var toTake atomic.Pointer[testcluster.File]
	h := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead || r.Method == http.MethodGet || toTake.Load() == nil {
			gateway.ServeHTTP(w, r)
			return
		}
		toTake.Swap(nil).Put(nil)
		w.WriteHeader(http.StatusServiceUnavailable)
	})))
	h.shell(": >f")
	for name, call := range map[string]func(string) error{
		"link":   func(to string) error { return unix.Link(h.path("f"), to) },
		"mkdir/": func(to string) error { return unix.Mkdir(to, 0o755) },
		"create": func(to string) error { _, err := unix.Open(to, unix.O_CREAT|unix.O_EXCL, 0o644); return err },
		"rename": func(to string) error {
			return unix.Renameat2(unix.AT_FDCWD, h.path("f"), unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
		},
	} {
		toTake.Store(new(cluster.File(t, t.Name()+"/"+name)))
		if err := call(h.path(name)); !errors.Is(err, unix.EEXIST) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
