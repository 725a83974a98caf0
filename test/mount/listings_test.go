//go:build tools

package mount_test

import (
	"fmt"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestNoOpenOrChangeReliesOnAListing(t *testing.T) {
	cluster := shared.Get(t)
	for _, h := range []host{mount(t, cluster), mountHidden(t, cluster)} {
		f, g := cluster.File(t, t.Name()+"/f"), cluster.File(t, t.Name()+"/g")
		f.Put([]byte("old"))
		h.shell("ls -l")
		f.Append([]byte("er"))
		h.want("stat -c %s - <f; cat f", "5\nolder")
		h.shell("ls -l")
		f.Post("?rename=default/" + t.Name() + "/g")
		f.Put([]byte("new"))
		h.want("cat f g", "newolder")
		h.shell("ls -l")
		g.Delete()
		f.Post("?rename=default/" + t.Name() + "/g")
		own := h.open("f", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		write(t, own, "own\n")
		check(t, own.Close())
		h.want("mv g h; cat f h; rm f h", "own\nnew")
	}
}

func TestALongListingAsksForNoFileByItself(t *testing.T) {
	t.Parallel()
	const files = 50
	var lookups atomic.Int64
	cluster := shared.Get(t)
	fill(t, cluster, "", files)
	h := mountBehind(t, cluster, refusing(t, cluster, 0, "", func(query url.Values) bool {
		if len(query) == 0 {
			lookups.Add(1)
		}
		return false
	}))
	testcluster.Eventually(t, testcluster.Timeout, func() error { // On a busy machine a page can be too old when it comes.
		lookups.Store(0)
		if h.want("ls -l | wc -l", fmt.Sprintln(files+1)); lookups.Load() > 0 {
			return fmt.Errorf("it has made %d lookups", lookups.Load())
		}
		return nil
	})
}

func TestAStatIsCurrentASecondAfterAListingAndAtOnceForThisMountsChanges(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	h.want("echo 1 >f; : >g; ls -l >/dev/null; echo 2 >>f; rm g; stat -c %s f; test ! -e g; ls -l >/dev/null", "4\n")
	h.want("ln f twin; stat -c %h f; rm twin; ls -l >/dev/null", "2\n")
	cluster.File(t, t.Name()+"/f").Append([]byte("3\n"))
	h.want("sleep 1; stat -c %s f", "6\n")
}

// The kernel discards the size of a lookup that has crossed a write, and goes on appending at that of the listing.
func TestAnAppendToAFileThatWasOnlyListedOverwritesNoOtherHost(t *testing.T) {
	t.Parallel()
	cluster, theirs := shared.Get(t), strings.Repeat("other\n", 100_000)
	h := mount(t, cluster)
	for round := range 3 {
		name := fmt.Sprint(round)
		stored := cluster.File(t, t.Name()+"/"+name)
		stored.Put([]byte("first\n"))
		_, err := os.ReadDir(h.dir)
		check(t, err)
		log := h.open(name, os.O_WRONLY|os.O_APPEND)
		stored.Append([]byte(theirs))
		time.Sleep(600 * time.Millisecond) // The listing's names have expired.
		repeatDuring(t, func() { h.shell("stat " + name) }, func() error { _, err := log.WriteString("."); return err })
		write(t, log, ".")
		check(t, log.Close())
		h.want("tr -d . <"+name, "first\n"+theirs)
	}
}

func TestASweepOfAListedFolderAsksForFewFilesByThemselves(t *testing.T) {
	t.Parallel()
	const files = 400
	var requests atomic.Int64
	cluster := shared.Get(t)
	fill(t, cluster, "d/e", files)
	h := mountBehind(t, cluster, refusing(t, cluster, 0, "", func(url.Values) bool { return requests.Add(1) < 0 }))
	for _, sweep := range []string{"ls -l d/e", "du d", `perl -e '@all = glob "d/e/*"; sleep 1; stat or die for @all'`} {
		testcluster.Eventually(t, testcluster.Timeout, func() error { // On a busy machine a page can be too old when it comes.
			requests.Store(0)
			if h.shell(sweep); requests.Load() > files {
				return fmt.Errorf("%s has made %d requests", sweep, requests.Load())
			}
			return nil
		})
	}
}

func TestAPathThroughAFolderThatWasJustListedReachesItsSuccessor(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	b.shell("mkdir -p d/e")
	for round, call := range []string{"cat d/e/$n", "ls d/e", "cd d/e; ls", ": >d/e/own; rm d/e/own; ls d/e", "rm d/e/$n; echo $n"} {
		a.want(fmt.Sprintf("n=%d; ls -l d/e >/dev/null; test -d d/e; (cd %s; mv d old$n; mkdir -p d/e; echo $n >d/e/$n); %s", round, b.dir, call), fmt.Sprintln(round))
	}
	a.shell("ls d/e; test -d d/e; rmdir " + b.path("d/e") + "; test ! -e d/e")
}
