//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

func TestHostsAppendToOneFileThroughRepacksAndFaults(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2})
	hosts := []host{mount(t, cluster), mount(t, cluster)}
	line := func(writer, number int) string {
		return fmt.Sprintf("%d %d %s\n", writer, number, strings.Repeat("x", number*number%9000))
	}
	var written [4]atomic.Int64
	var ended atomic.Bool
	var writers sync.WaitGroup
	finish := func() { ended.Store(true); writers.Wait() }
	defer finish()
	for writer := range written {
		linesAnOpening := []int{1, 50}[writer/2]
		writers.Go(func() {
			for pace := time.Tick(20 * time.Millisecond); !ended.Load(); <-pace {
				file, err := os.OpenFile(hosts[writer%2].path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
				for i := 0; i < linesAnOpening && err == nil; i++ {
					_, err = file.WriteString(line(writer, int(written[writer].Load())+i))
				}
				if err := errors.Join(err, file.Close()); err != nil {
					t.Error(err)
					return
				}
				written[writer].Add(int64(linesAnOpening))
			}
		})
	}
	awaitProgress := func() {
		for writer := range written {
			before := written[writer].Load()
			testcluster.Eventually(t, testcluster.Timeout, func() error {
				if written[writer].Load() < before+5 {
					return fmt.Errorf("writer %d stands still", writer)
				}
				return nil
			})
		}
	}
	for _, name := range []string{"gateway-1", "meta-1", "gateway-2", "store-1", "meta-2"} {
		awaitProgress()
		cluster.File(t, t.Name()+"/log").Post("?repack")
		cluster.Node(name).Kill(t)
		awaitProgress()
		cluster.Node(name).Restart(t)
		cluster.WaitHealthy(t)
	}
	finish()

	var found [len(written)]int
	for got := range strings.Lines(hosts[0].shell("cat log")) {
		writer := int(got[0] - '0')
		if writer >= len(found) || got != line(writer, found[writer]) {
			t.Fatalf("after %v lines comes %.80q", found, got)
		}
		found[writer]++
	}
	for writer, count := range found {
		if want := written[writer].Load(); int64(count) != want {
			t.Errorf("writer %d has %d of %d lines", writer, count, want)
		}
	}
}

func TestHostsThatCreateOneFileAtOnceShareIt(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.want(`for i in $(seq 30); do echo a >>$i & echo b >>`+b.path("$i")+` & wait; done; cat * | sort | uniq -c | xargs`, "30 a 30 b\n")
}

func TestNothingIsWrittenInAFolderThatWasReplaced(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.shell("mkdir -p d/inner")
	old := a.open("d/inner", os.O_RDONLY)
	b.shell("rm -r d")
	a.shell("until mkdir d; do sleep 0.1; done")
	if _, err := unix.Openat(int(old.Fd()), "f", unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("creating a file there gives %v", err)
	}
	if err := unix.Futimes(int(old.Fd()), nil); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("setting its time gives %v", err)
	}
	b.want("ls -A", "d\n")
}

func TestAFileIsCurrentWhenOpenedAfterAnotherHostsClose(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	copied := t.TempDir() + "/copy"
	for _, change := range []string{"echo one >f", "echo two >>f", "echo 3 >f", "echo replaced >g; mv g f", "rm f; echo another one >f"} {
		b.shell("ls -l")
		want := a.shell(change + "; cat f")
		b.want("cat f; cp f "+copied+"; cat "+copied, want+want)
	}
}

func TestAnOpenFileSurvivesRenames(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	log := a.appender("log")
	for i, rename := range []func(){
		func() { a.shell("mv log log.1; touch log") },
		func() { b.shell("mv log.1 log.2; mv log log.1") },
		func() { b.shell("mkdir old; mv log.2 old/") },
		func() { a.shell("mv old older") },
	} {
		write(t, log, fmt.Sprint(i))
		rename()
		write(t, log, " ")
		check(t, log.Sync())
	}
	b.want("cat older/log.2 log.1", "0 1 2 3 ")

	b.shell("rm older/log.2; touch older/log.2")
	write(t, log, "late")
	if err := log.Close(); !errors.Is(err, syscall.ESTALE) {
		t.Error("closing a deleted file after a write:", err)
	}
	b.want("cat older/log.2", "")
}

func TestOneReadNeverMixesVersions(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/f")
	stored.Put(make([]byte, 2<<20))
	file := h.open("f", os.O_RDONLY)
	var ended atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer ended.Store(true)
	reader.Go(func() {
		for buffer := make([]byte, 4<<20); !ended.Load(); {
			if n, err := syscall.Pread(int(file.Fd()), buffer, 0); err != nil || n != (2+int(buffer[0])%2)<<20 || bytes.Count(buffer[:n], buffer[:1]) != n {
				t.Errorf("a read of %d bytes is not all of version %d: %v", n, buffer[0], err)
				return
			}
		}
	})
	for version := range 30 {
		stored.Put(bytes.Repeat([]byte{byte(version)}, (2+version%2)<<20))
	}
}
