//go:build tools

package mount_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

// wantNoWayIntoSuccessor has a shell stay in a folder below "current" while another host rotates that.
func wantNoWayIntoSuccessor(t *testing.T, b host, folder string) {
	t.Helper()
	a := mount(t, shared.Get(t))
	a.want(fmt.Sprintf(`cd %[1]s; (cd %[2]s; mv current previous; mkdir -p %[1]s; echo new >%[1]s/log)
		for round in 1 2; do
			for call in ls 'cat log' 'truncate -s0 log' 'mv log x' 'rm log' 'touch x' 'mkdir y'; do
				if $call 2>/dev/null; then echo "$call succeeds"; fi
			done
			cat %[3]s/log
		done`, folder, b.dir, a.path(folder)), "new\nnew\n")
}

func TestAProgramDoesNotGetIntoItsFoldersSuccessor(t *testing.T) {
	t.Parallel()
	b := mount(t, shared.Get(t))
	b.shell("mkdir current")
	wantNoWayIntoSuccessor(t, b, "current")
}

func TestAProgramDoesNotGetIntoTheSuccessorOfAFolderAboveIt(t *testing.T) {
	t.Parallel()
	b := mount(t, shared.Get(t))
	b.shell("mkdir current")
	shared.Get(t).File(t, t.Name()+"/current/inner/f").Put(nil)
	wantNoWayIntoSuccessor(t, b, "current/inner")
}

func TestAProgramDoesNotGetIntoTheSuccessorOfAFolderWithoutAMarker(t *testing.T) {
	knownbug.Open(t, "mount-puts-a-program-into-its-folders-successor")
	shared.Get(t).File(t, t.Name()+"/current/f").Put(nil)
	wantNoWayIntoSuccessor(t, mount(t, shared.Get(t)), "current")
}

func TestAProgramStaysInAFolderThatOutlastsItsMarker(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	for name, headers := range map[string][]string{"expiring": {"Quarry-TTL: 3600"}, "permanent": nil, "ruled": nil} {
		marker := shared.Get(t).File(t, t.Name()+"/"+name+"/")
		marker.Put(nil, headers...)
		marker.Beside("log").Put(nil)
		inside := fmt.Sprintf("cd /proc/%d/fd/%d; echo line >>log", os.Getpid(), h.open(name, os.O_RDONLY).Fd())
		if name == "ruled" {
			marker.Post("?expiry", "Quarry-TTL: 3600")
			h.shell("ls " + name + "; " + inside)
		}
		marker.Delete()
		h.want(inside+"; : >new; ls", "log\nnew\n")
	}
}

func TestAProgramReopensItsLogWhileTheMarkersShardIsDown(t *testing.T) {
	t.Parallel()
	var stopped atomic.Bool
	cluster := shared.Get(t)
	address, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	gateway := httputil.NewSingleHostReverseProxy(address)
	h := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopped.Load() && strings.HasSuffix(r.URL.Path, "/d/") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		gateway.ServeHTTP(w, r)
	})), "--retry-for", "30s")
	h.shell("mkdir d")
	h.appender("d/log")
	folder := h.open("d", os.O_RDONLY)
	stopped.Store(true)
	h.want(fmt.Sprintf("log=/proc/%d/fd/%d/log; echo line >>$log; cat $log", os.Getpid(), folder.Fd()), "line\n")
}
