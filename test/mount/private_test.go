//go:build tools

package mount_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// mountForAll lets other users in.
func mountForAll(t *testing.T) host {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	return mount(t, shared.Get(t), "--allow-other")
}

// strangerReads returns those of some files that another user can read.
func (h host) strangerReads(names string) string {
	said, err := h.command(fmt.Sprintf(`setpriv --reuid 65534 --regid 65534 --clear-groups \
		bash -c 'for name in %s; do if cat $name >/dev/null 2>&1; then echo $name; fi; done' | xargs`, names)).CombinedOutput()
	if err != nil {
		h.t.Errorf("%v: %s", err, said)
	}
	return strings.TrimSpace(string(said))
}

func TestWhatAPlainMountMakesOfAPrivateFileIsPrivate(t *testing.T) {
	t.Parallel()
	forAll, plain := mountForAll(t), mount(t, shared.Get(t))
	shared.Get(t).File(t, t.Name()+"/typed").Put([]byte("x"), "Content-Type: text/html")
	forAll.shell("umask 022; mkdir d; echo x | tee d/open over >/dev/null; umask 077; echo x | tee d/secret zipped edited >/dev/null")
	plain.shell(`umask 022; gzip zipped; sed -i s/x/y/ edited; ls -l d >/dev/null; cp -a d cp; rsync -a d/ rsync; mkdir tar; tar -cC d . | tar -xC tar
		install -m 600 d/open installed; cp -p d/secret over; mkdir -m 700 made; mkdir shut; echo x | tee made/f shut/f >/dev/null; chmod 700 shut; chmod 600 typed`)
	if got := forAll.strangerReads("zipped.gz edited installed over typed {made,shut}/f {d,cp,rsync,tar}/{open,secret}"); got != "d/open cp/open rsync/open tar/open" {
		t.Error("another user reads", got)
	}
	plain.shell("chmod 644 typed")
	if got := shared.Get(t).File(t, t.Name()+"/typed").Head().Header.Get("Content-Type"); got != "text/html" {
		t.Error("two changes of the mode leave the type", got)
	}
}

// Another user tries both names before each request of the rename, so it could also stop anywhere.
func TestAPrivateFolderIsShutAtEachStepOfItsRename(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ before, path, modes string }{
		"top":         {"mkdir -m 700 d", "f", "700"},
		"inner":       {"mkdir d; mkdir -m 700 d/i", "i/f", "755 700"},
		"both":        {"mkdir -m 700 d d/i", "i/f", "700 700"},
		"onto-a-free": {"mkdir -m 700 d; mkdir e", "f", "700"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, forAll := shared.Get(t), mountForAll(t)
			forAll.shell("umask 022; " + story.before + "; echo secret >d/" + story.path)
			gateway := proxyTo(t, cluster)
			var inTurn sync.Mutex
			mover := mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodHead && r.Method != http.MethodGet {
					inTurn.Lock()
					defer inTurn.Unlock()
					if got := forAll.strangerReads("{d,e}/" + story.path); got != "" {
						t.Errorf("before %s %s, another user reads %s", r.Method, r.URL, got)
					}
				}
				gateway.ServeHTTP(w, r)
			})))
			check(t, syscall.Rename(mover.path("d"), mover.path("e")))
			for _, h := range []host{mover, forAll} {
				h.want("find e -type d -printf '%m\\n' | xargs; test ! -e d; cat e/"+story.path, story.modes+"\nsecret\n")
			}
		})
	}
}

func TestAFileThatStaysBehindInAPrivateFolderStaysPrivate(t *testing.T) {
	t.Parallel()
	forAll := mountForAll(t)
	mover := mountInterrupted(t, "/old/z", func() {
		if err := forAll.command("until test -e old/log; do sleep 0.1; done; echo new >>logs/log").Run(); err != nil {
			t.Error(err)
		}
	})
	mover.want("umask 022; mkdir -m 700 logs; echo old >logs/log; : >logs/z; top=$PWD; cd logs; mv $top/logs $top/old; cat log $top/logs/log", "old\nnew\n")
	if got := forAll.strangerReads("{logs,old}/log"); got != "" {
		t.Error("another user reads", got)
	}
}
