//go:build tools

package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

// openIn creates or opens a name in an open folder, which no chdir has given a marker.
func openIn(folder *os.File, name string, flags int) error {
	descriptor, err := unix.Openat(int(folder.Fd()), name, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func TestAFileThatIsMovedBackIsNoWitness(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, calls := mount(t, cluster), mount(t, cluster), httpCalls(t, cluster)
	b.shell(calls + "put d/f")
	folder := a.open("d", os.O_RDONLY)
	check(t, openIn(folder, "f", unix.O_RDONLY))
	b.shell(calls + "mv d e; put d/log; mv e/f d")
	for _, name := range []string{"log", "f", "log"} {
		if err := openIn(folder, name, unix.O_RDONLY); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("opening %s gives %v", name, err)
		}
	}
}

// mountRotatedAt has another host rotate the folder d, and store d/log in its successor, just before a request.
func mountRotatedAt(t *testing.T, comes func(*http.Request) bool) (a host, folder *os.File) {
	t.Helper()
	cluster := shared.Get(t)
	b, gateway := mount(t, cluster), proxyTo(t, cluster)
	b.shell("mkdir d; echo draft >draft")
	rotate := sync.OnceFunc(func() {
		if said, err := b.command("mv d e; mkdir d; echo new >d/log").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
	})
	a = mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if comes(r) {
			rotate()
		}
		gateway.ServeHTTP(w, r)
	})))
	return a, a.open("d", os.O_RDONLY)
}

func TestARenameReplacesNoFileOfASuccessor(t *testing.T) {
	t.Parallel()
	h, folder := mountRotatedAt(t, func(r *http.Request) bool { return r.URL.Query().Has("rename") })
	if err := unix.Renameat(unix.AT_FDCWD, h.path("draft"), int(folder.Fd()), "log"); !errors.Is(err, syscall.ESTALE) {
		t.Error("the rename gives", err)
	}
	h.want("cat d/log draft", "new\ndraft\n")
}

func TestACreationEmptiesNoFileOfASuccessor(t *testing.T) {
	t.Parallel()
	h, folder := mountRotatedAt(t, func(r *http.Request) bool { return r.Method == http.MethodPut })
	if err := openIn(folder, "log", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC); !errors.Is(err, syscall.ESTALE) {
		t.Error("the creation gives", err)
	}
	h.want("cat d/log", "new\n")
}

func TestHostsRenameOverOneNameAtOnce(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.want(`mkdir d; replace() { for i in {1..30}; do echo $i >$1/d/$2; mv -fT $1/d/$2 $1/d/f; done; }
		replace . x & replace `+b.dir+` y; wait $!; ls d; cat d/f`, "f\n30\n")
}

// The model numbers the folders that have had the name d. Each has one file of its own, by which it shows.
func TestRandomRotationsShowAnOpenFolderOnlyItself(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cluster, random := shared.Get(t), rand.New(rand.NewPCG(seed, 0))
			a, b, present := mount(t, cluster), mount(t, cluster), 0
			stored := func(name ...any) testcluster.File { return cluster.File(t, t.Name()+"/"+fmt.Sprint(name...)) }
			stored("d/kept").Put(nil)
			held := map[*os.File]int{}
			for step := range 60 {
				switch change := random.IntN(8); change {
				case 0, 1:
					held[a.open("d", os.O_RDONLY)] = present
				case 2:
					a.shell("cd d")
				case 3:
					b.shell(fmt.Sprintf(": >d/%d", step))
				case 4:
					stored("d/", step).Put(nil)
				default:
					present++
					if b.shell(fmt.Sprintf("mv d old-%d", present)); random.IntN(2) == 0 {
						b.shell("mkdir d")
					}
					if change == 5 {
						stored("old-", present, "/kept").Post("?rename=" + stored("d/kept").Argument())
					} else {
						stored("d/kept").Put(nil)
					}
				}
				for folder, number := range held {
					if err := openIn(folder, "kept", unix.O_RDONLY); number == present && err != nil || number != present && !errors.Is(err, syscall.ESTALE) {
						t.Fatalf("step %d: folder %d of %d gives %v", step, number, present, err)
					} else if number < present-1 {
						delete(held, folder)
					}
				}
			}
		})
	}
}
