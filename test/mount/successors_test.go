//go:build tools

package mount_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// wantNoWayIntoSuccessor has a shell stay in a folder below "current" while another host rotates that.
func wantNoWayIntoSuccessor(t *testing.T, b host, folder string) {
	t.Helper()
	wantNoWayInAfter(mount(t, shared.Get(t)), b, folder, fmt.Sprintf("mv current previous; mkdir -p %s; echo new >%[1]s/log", folder))
}

// wantNoWayInAfter has a shell of a stay in a folder while b runs a script, which leaves a log in another folder of that name.
func wantNoWayInAfter(a, b host, folder, script string) {
	a.t.Helper()
	a.want(fmt.Sprintf(`cd %[1]s; (cd %[2]s; %[4]s)
		for round in 1 2; do
			for call in ls 'cat log' 'truncate -s0 log' 'mv log x' 'rm log' 'touch x' 'mkdir y'; do
				if $call 2>/dev/null; then echo "$call succeeds"; fi
			done
			cat %[3]s/log
		done`, folder, b.dir, a.path(folder), script), "new\nnew\n")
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
	t.Parallel()
	shared.Get(t).File(t, t.Name()+"/current/f").Put(nil)
	wantNoWayIntoSuccessor(t, mount(t, shared.Get(t)), "current")
}

// httpCalls defines the shell's functions put and del, which pass by all mounts, and so make no marker.
func httpCalls(t *testing.T, cluster *testcluster.Cluster) string {
	t.Helper()
	return fmt.Sprintf(`put() { echo new | %s put - default/%s/$1 >/dev/null; }; del() { %[1]s rm default/%[2]s/$1; }; `, quarry(t, cluster), t.Name())
}

func TestNoKindOfRotationPutsAProgramIntoTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ before, folder, rotation string }{
		"neither-marked":      {"put d/f", "d", "mv d e; put d/log"},
		"only-first-marked":   {"mkdir d", "d", "mv d e; put d/log"},
		"same-names":          {"put d/log", "d", "mv d e; put d/log"},
		"far-away":            {"put d/f; mkdir -p x/y", "d", "mv d x/y; put d/log"},
		"files-changed":       {"put d/f", "d", "put d/g; del d/f; mv d e; put d/log"},
		"above":               {"put d/i/f", "d/i", "mv d e; put d/i/log"},
		"below-a-marker":      {"mkdir d; put d/i/f", "d/i", "mv d/i d/j; put d/i/log"},
		"marked-later":        {"put d/f", "d", "mv d e; put d/g; echo new >d/log"},
		"file-moved-back":     {"put d/f", "d", "mv d e; put d/log; mv e/f d"},
		"removed-then-marked": {"mkdir d", "d", "rmdir d; put d/g; echo new >d/log"},
		"removed":             {"put d/f", "d", "rm -r d; mkdir d; put d/log"},
		"removed-above":       {"put d/i/f", "d/i", "rm -r d; mkdir d; put d/i/log"},
		"swapped-and-erased":  {"put d/f; put next/log", "d", "mv d e; mv next d; rm -r e"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := shared.Get(t)
			b, calls := mount(t, cluster), httpCalls(t, cluster)
			b.shell(calls + story.before)
			wantNoWayInAfter(mount(t, cluster), b, story.folder, calls+story.rotation)
		})
	}
}

func TestAProgramThatEntersDuringARenameDoesNotGetIntoTheSuccessor(t *testing.T) {
	t.Parallel()
	cluster, signals := shared.Get(t), t.TempDir()
	gateway, calls := proxyTo(t, cluster), httpCalls(t, cluster)
	mover := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for r.URL.Query().Has("rename") && strings.HasSuffix(r.URL.Path, "/d/i/f") && t.Context().Err() == nil {
			if _, err := os.Stat(signals + "/entered"); err == nil {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		gateway.ServeHTTP(w, r)
	})))
	a, b := mount(t, cluster), mount(t, cluster)
	b.shell(calls + fmt.Sprintf("put d/i/f; (mv %[1]s/d %[1]s/e; touch %[2]s/moved) >/dev/null 2>&1 & until test -d e; do sleep 0.1; done", mover.dir, signals))
	wantNoWayInAfter(a, b, "d/i", calls+fmt.Sprintf("touch %[1]s/entered; until test -e %[1]s/moved; do sleep 0.1; done; mv e/i/f e/i/g; put d/i/log", signals))
}

func TestAFolderThatWasFoundGoneDoesNotComeBackWithItsName(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	b := mount(t, cluster)
	b.shell("mkdir d")
	wantNoWayInAfter(mount(t, cluster), b, "d", httpCalls(t, cluster)+"rmdir d; ! ls /proc/$$/cwd/ 2>/dev/null; put d/log")
}

func TestAProgramDoesNotGetIntoTheSuccessorOfAFolderThatHasLeftNoTrace(t *testing.T) {
	cluster := shared.Get(t)
	b, calls := mount(t, cluster), httpCalls(t, cluster)
	b.shell(calls + "put d/f")
	wantNoWayInAfter(mount(t, cluster), b, "d", calls+"mv d e; rm -r e; put d/log")
}

// mountCrowded has a proxy make up endless other keys, which sort before the test's.
func mountCrowded(t *testing.T) host {
	t.Helper()
	cluster := shared.Get(t)
	gateway := proxyTo(t, cluster)
	return mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("list") && !query.Has("delimiter") && len(query.Get("prefix")) <= len(t.Name()+"/") {
			_ = json.NewEncoder(w).Encode(madeUpPage(query))
		} else {
			gateway.ServeHTTP(w, r)
		}
	})))
}

func TestAFolderIsToldFromItsSuccessorInALargeBucket(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, calls := mountCrowded(t), mount(t, cluster), httpCalls(t, cluster)
	b.shell(calls + "put beside/f; put spool/f; mkdir marked far kept; : >kept/log")
	wantNoWayInAfter(a, b, "beside", calls+"mv beside monday; put beside/log")
	wantNoWayInAfter(a, b, "marked", calls+"mv marked far; put marked/log")
	a.want(calls+"cd spool; del spool/f; put spool/g; cat g", "new\n")
	inside := fmt.Sprintf("cd /proc/%d/fd/%d; ", os.Getpid(), a.open("kept", os.O_RDONLY).Fd())
	a.appender("kept/log")
	cluster.File(t, t.Name()+"/kept/").Delete()
	a.want(inside+"ls", "log\n")
}

func TestAProgramStaysInAFolderWhoseFilesComeAndGo(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ before, meanwhile string }{
		"plain":                  {":", ":"},
		"after-a-rotation":       {"put d/old; mv $b/d $b/e", "touch $b/e; rm $b/e/old"},
		"predecessor-moved-on":   {"put d/old; mv $b/d $b/e; put d/0; test -d d", "mv $b/e $b/f; test -e 0"},
		"file-moved-out":         {"mkdir $b/e", "mv $b/d/0 $b/e; put d/0"},
		"given-a-marker":         {":", "del d/0; put d/x; mv $b/d/x $b/d/0"},
		"renamed-and-back":       {":", "mv $b/d $b/e; mv $b/e $b/d; test -e 0"},
		"renamed-here":           {":", "mv ../d ../e; cat 0 >/dev/null; mv ../e ../d"},
		"another-is-renamed":     {"put x/f", "mv $b/x $b/y"},
		"an-inner-is-renamed":    {"put d/i/f", "mv $b/d/i $b/i"},
		"a-rename-onto-it-fails": {"put x/f", "! mv -T $b/x $b/d 2>/dev/null"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := shared.Get(t)
			mount(t, cluster).want(httpCalls(t, cluster)+fmt.Sprintf(`b=%s; %s; put d/0; cd d; %s
				del d/0; put d/1; cat 1; del d/1; put d/2; ls; del d/2; put d/3; cat $PWD/3; /bin/pwd >/dev/null; rm 3; : >4; ls`,
				mount(t, cluster).dir, story.before, story.meanwhile), "new\n2\nnew\n4\n")
		})
	}
}

func TestAProgramStaysBelowAFolderThatItsMountHasPutInAnothersPlace(t *testing.T) {
	t.Parallel()
	mount(t, shared.Get(t)).want(httpCalls(t, shared.Get(t))+`put d/i/f; put next/i/f; top=$PWD; cd next/i
		mv $top/d $top/e; mv $top/next $top/d; del d/i/f; put d/i/g; ls`, "g\n")
}

func TestAnOpenFolderThatAnotherHostMarksAndRenamesListsNoSuccessor(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, calls := mount(t, cluster), mount(t, cluster), httpCalls(t, cluster)
	b.shell(calls + "put d/f")
	inside := a.open("d", os.O_RDONLY)
	b.shell(calls + ": >d/g; mv d e; put d/log")
	if names, err := inside.Readdirnames(0); err == nil {
		t.Error("the successor is listed:", names)
	}
}

func TestAProgramStaysInAnEmptiedFolderThatAnotherHostMakesAgain(t *testing.T) {
	cluster := shared.Get(t)
	mount(t, cluster).shell(httpCalls(t, cluster) + "put d/f; cd d; del d/f; mkdir -p " + mount(t, cluster).path("d") + "; ls")
}

func TestAnIdleProgramStaysInAFolderWhosePredecessorMovesOn(t *testing.T) {
	cluster := shared.Get(t)
	mount(t, cluster).shell(httpCalls(t, cluster) + "top=$PWD; put d/old; mv d e; put d/f; cd d; mv $top/e $top/f; del d/f; put d/g; ls")
}

func TestAProgramStaysInAFolderWhoseKnownFileOutlastsItsMarker(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	for name, headers := range map[string][]string{"expiring": {"Quarry-TTL: 3600"}, "permanent": nil, "ruled": nil} {
		marker := shared.Get(t).File(t, t.Name()+"/"+name+"/")
		marker.Put(nil, headers...)
		marker.Beside("log").Put(nil)
		inside := fmt.Sprintf("cd /proc/%d/fd/%d; echo line >>log", os.Getpid(), h.open(name, os.O_RDONLY).Fd())
		if name == "ruled" {
			marker.Post("?expiry", "Quarry-TTL: 3600")
		}
		h.shell(inside)
		marker.Delete()
		h.want(inside+"; : >new; ls", "log\nnew\n")
	}
}

func TestAFolderThatHasExpiredWithItsMarkerIsStale(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b := mount(t, cluster), mount(t, cluster)
	a.shell("mkdir expired removed")
	expire := fmt.Sprintf("%s expire default/%s/${PWD##*/}/ >/dev/null --ttl", quarry(t, cluster), t.Name())
	a.shell(fmt.Sprintf("cd removed; %s 1h; ls; rmdir %s; ! touch log", expire, b.path("removed")))
	// A lifetime counts from the folder's creation, and one that has passed already is refused.
	soon := fmt.Sprintf("%s 1s || %[1]s 4s || %[1]s 16s || %[1]s 64s", expire)
	a.want(fmt.Sprintf("cd expired; { %s; } 2>/dev/null; while test -e %s; do sleep 0.2; done; (! LC_ALL=C touch log 2>&1) | grep -o Stale; ls %s",
		soon, b.path("expired"), b.dir), "Stale\n")
}

func TestAProgramStaysInAFolderWhoseMarkerIsMadeAgain(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b := mount(t, cluster), mount(t, cluster)
	a.shell("mkdir d; : >d/log")
	inside := a.open("d", os.O_RDONLY)
	cluster.File(t, t.Name()+"/d/").Delete()
	a.want(fmt.Sprintf(": >%s; cd /proc/%d/fd/%d; ls", b.path("d/other"), os.Getpid(), inside.Fd()), "log\nother\n")
}

func TestAProgramReopensItsLogWhileTheMarkersShardIsDown(t *testing.T) {
	t.Parallel()
	var stopped atomic.Bool
	cluster := shared.Get(t)
	gateway := proxyTo(t, cluster)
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
