//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// appendAroundAStall has a writev stall within a line, at a buffer that is mapped from a paused mount. Meanwhile programs
// here look at the file and close it, and another host appends a line. The call begins with the lead.
func appendAroundAStall(t *testing.T, flags int, lead string) {
	t.Helper()
	h := mount(t, shared.Get(t))
	const buffers = 300 // More than the kernel hands over at once.
	source, end := mappedEnd(t)
	stored := shared.Get(t).File(t, t.Name()+"/log")
	log, other := h.open("log", flags|os.O_CREATE|os.O_APPEND), h.appender("log")

	var calls sync.WaitGroup
	resume := source.pause()
	defer resume()
	calls.Go(func() {
		_, err := unix.Writev(int(log.Fd()), slices.Concat([][]byte{[]byte(lead)}, slices.Repeat([][]byte{{'x'}}, buffers), [][]byte{end}))
		if err := errors.Join(err, log.Close()); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(stall)
	calls.Go(func() {
		if _, err := other.Stat(); errors.Join(err, other.Close()) != nil {
			t.Error("another descriptor fails")
		}
	})
	time.Sleep(stall)
	stored.Append([]byte("other\n"))
	resume()
	calls.Wait()

	before, after, found := strings.Cut(h.shell("cat log"), "other\n")
	if !found || before+after != lead+strings.Repeat("x", buffers)+"end\n" || before != "" && !strings.HasSuffix(before, "\n") {
		t.Errorf("the other host's line is between %d bytes that end in %q, and %d more", len(before), before[max(len(before)-10, 0):], len(after))
	}
}

// mappedEnd returns the line "end" in memory whose first use waits while its source is paused.
func mappedEnd(t *testing.T) (source host, end []byte) {
	t.Helper()
	source = mount(t, shared.Get(t))
	source.shell("echo end >end")
	end, err := unix.Mmap(int(source.open("end", os.O_RDONLY).Fd()), 0, len("end\n"), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	check(t, err)
	t.Cleanup(func() { check(t, unix.Munmap(end)) })
	return source, end
}

// stall is the length of a fault, and waits for nothing.
const stall = 400 * time.Millisecond

func TestAWritevThatStallsTearsNoLine(t *testing.T) {
	t.Run("plain", func(t *testing.T) { appendAroundAStall(t, os.O_RDWR, "") })
	t.Run("huge", func(t *testing.T) {
		appendAroundAStall(t, os.O_WRONLY, strings.Repeat(strings.Repeat("y", 999)+"\n", 40_000))
	})
}

func TestAnAppendThatEndsWithinALineIsSentWhileItsFileStaysOpen(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b, text := mount(t, cluster), mount(t, cluster), strings.Repeat("x", 5000)
	write(t, a.appender("plain"), text)
	b.want("until test -s plain; do sleep 0.1; done; cat plain", text)

	synced := a.open("synced", os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_DSYNC)
	for count := range 3 {
		write(t, synced, text)
		cluster.File(t, t.Name()+"/synced").Append([]byte("\n"))
		a.want("cat synced", strings.Repeat(text+"\n", count+1))
	}
}

// An exec closes the file while it keeps the mount from looking at its thread.
func TestAProgramCanExecStraightAfterAnAppend(t *testing.T) {
	t.Parallel()
	mount(t, shared.Get(t)).want(`for i in $(seq 20); do perl -e 'open F, ">>f"; syswrite F, "x" x 500; exec "/bin/true"'; done; wc -c <f`, "10000\n")
}

// repeatDuring has a few programs repeat their calls until the changes are over.
func repeatDuring(t *testing.T, changes func(), calls func() error) {
	t.Helper()
	var ended atomic.Bool
	var programs sync.WaitGroup
	defer programs.Wait()
	defer ended.Store(true)
	for range 3 {
		programs.Go(func() {
			for !ended.Load() {
				if err := calls(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	changes()
}

func TestASmallFileCanBeReadHoweverOftenItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, draft := mount(t, cluster), cluster.File(t, t.Name()+"/draft")
	replace := func(version byte) {
		draft.Put(bytes.Repeat([]byte{version}, 1+int(version)))
		draft.Post("?rename=default/" + t.Name() + "/d/f")
	}
	replace(0)
	repeatDuring(t, func() {
		for version := range byte(80) {
			replace(version)
		}
	}, func() error {
		if _, err := os.Stat(h.path("d/f")); err != nil {
			return err
		}
		got, err := os.ReadFile(h.path("d/f"))
		if err == nil && (len(got) == 0 || !bytes.Equal(got, bytes.Repeat(got[:1], 1+int(got[0])))) {
			return fmt.Errorf("no version is %v", got)
		}
		return err
	})
}

func TestNoAppendFailsHoweverOftenItsLogIsRotated(t *testing.T) {
	t.Parallel()
	const mostTries = 5
	cluster := shared.Get(t)
	h, log := mount(t, cluster), cluster.File(t, t.Name()+"/log")
	var lines atomic.Int64
	repeatDuring(t, func() {
		for turn := range 80 {
			log.Append(fmt.Appendln(nil, lines.Add(1)))
			for try := 1; ; try++ {
				began := time.Now()
				answer := log.Do("POST", fmt.Sprintf("?rename=default/%s/log.%d", t.Name(), turn), nil)
				if answer.Status == 200 {
					break
				}
				// The guarantees demand this refusal once a commit has taken a second.
				// TestNoRotationOfABusyLogIsRefusedWhileCommitsTakeUnderASecond allows it no sooner.
				if took := time.Since(began); took < time.Second || try == mostTries || !bytes.Contains(answer.Body, []byte("a later one has made its change")) {
					t.Fatalf("after %v, try %d of the rename got %d: %s", took, try, answer.Status, answer.Body)
				}
			}
		}
	}, func() error {
		file, err := os.OpenFile(h.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(file, lines.Add(1))
		return errors.Join(err, file.Close())
	})
	h.want(fmt.Sprintf("diff <(cat log* | sort -n) <(seq %d)", lines.Load()), "")
}
