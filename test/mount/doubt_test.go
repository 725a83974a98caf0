//go:build tools

package mount_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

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
