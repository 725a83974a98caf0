//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestAHiddenDurableWritevOf64BuffersIsWholeThoughItStalls(t *testing.T) {
	h, stored := mountHidden(t, shared.Get(t)), shared.Get(t).File(t, t.Name()+"/log")
	source, end := mappedEnd(t)
	log := h.open("log", os.O_RDWR|os.O_SYNC|os.O_CREATE|os.O_APPEND)
	var call sync.WaitGroup
	resume := source.pause()
	call.Go(func() {
		if _, err := unix.Writev(int(log.Fd()), append(slices.Repeat([][]byte{bytes.Repeat([]byte("x"), 8000)}, 63), end)); err != nil {
			t.Error(err)
		}
	})
	time.Sleep(stall)
	stored.Append([]byte("other\n"))
	resume()
	call.Wait()
	stored.WantContent([]byte("other\n" + strings.Repeat("x", 63*8000) + "end\n"))
}

func TestALongHiddenWriteIsWholeOrFails(t *testing.T) {
	h, stored := mountHidden(t, shared.Get(t)), shared.Get(t).File(t, t.Name()+"/log")
	source, end := mappedEnd(t)
	log, text := h.open("log", os.O_RDWR|os.O_SYNC|os.O_CREATE|os.O_APPEND), bytes.Repeat([]byte("x"), 1<<20+5000)
	var call sync.WaitGroup
	resume := source.pause()
	call.Go(func() {
		if n, err := unix.Writev(int(log.Fd()), [][]byte{text, end}); errors.Join(err, log.Close()) == nil {
			t.Errorf("a torn call of %d bytes succeeds", n)
		}
	})
	time.Sleep(stall)
	stored.Append([]byte("other\n"))
	resume()
	call.Wait()
}

// stalledCall begins a writev of 300 bytes and "end\n", which stalls before that end. finish lets it go on, and returns its outcome.
func stalledCall(t *testing.T, log *os.File) (whole string, finish func() error) {
	t.Helper()
	return stalledCallOf(t, log, "x")
}

// stalledCallOf repeats a buffer in place of each of those bytes.
func stalledCallOf(t *testing.T, log *os.File, buffer string) (whole string, finish func() error) {
	t.Helper()
	const buffers = 300 // More than the kernel hands over at once.
	source, end := mappedEnd(t)
	whole, resume, outcome := strings.Repeat(buffer, buffers)+"end\n", source.pause(), make(chan error, 1)
	go func() {
		n, err := unix.Writev(int(log.Fd()), append(slices.Repeat([][]byte{[]byte(buffer)}, buffers), end))
		if n < len(whole) {
			err = errors.Join(err, io.ErrShortWrite)
		}
		outcome <- errors.Join(err, log.Close())
	}()
	time.Sleep(stall)
	return whole, func() error { resume(); return <-outcome }
}

// wantWholeOrFailure has another writer append a line amid a call.
func wantWholeOrFailure(t *testing.T, h host, name string, flags int, appendOther func(line string)) {
	t.Helper()
	log := h.open(name, flags|os.O_CREATE|os.O_APPEND)
	before := h.shell("cat " + name)
	whole, finish := stalledCall(t, log)
	var other sync.WaitGroup
	other.Go(func() { appendOther("other\n") })
	time.Sleep(stall)
	err := finish()
	other.Wait()
	got := strings.TrimPrefix(h.shell("cat "+name), before)
	if landed := got == whole+"other\n" || got == "other\n"+whole; landed != (err == nil) {
		t.Errorf("%s: the call gives %v, and the file has %q", name, err, got)
	} else if start, _ := strings.CutSuffix(got, "other\n"); !landed && (errors.Is(err, io.ErrShortWrite) != (flags&os.O_SYNC != 0) || !errors.Is(err, syscall.ESTALE) || !strings.HasPrefix(whole, start)) {
		t.Errorf("%s: the call fails with %v, and leaves %q", name, err, got)
	}
}

func TestADurableWritevThatStallsIsWholeOrFails(t *testing.T) {
	cluster := shared.Get(t)
	seen, hidden := mount(t, cluster), mountHidden(t, cluster)
	for name, call := range map[string]struct {
		on    host
		flags int
	}{"written": {seen, os.O_WRONLY}, "also-read": {seen, os.O_RDWR}, "hidden": {hidden, os.O_WRONLY}} {
		wantWholeOrFailure(t, call.on, name, call.flags|os.O_SYNC, func(line string) { cluster.File(t, t.Name()+"/"+name).Append([]byte(line)) })
	}
}

func TestAHiddenSyncedWritevOfLinesOrBinaryDataIsWholeOrFails(t *testing.T) {
	knownbug.Open(t, "mount-parts-a-hidden-synced-writev")
	cluster := shared.Get(t)
	h := mountHidden(t, cluster)
	for name, buffer := range map[string]string{"lines": "line\n", "binary": "\x00\xff"} {
		whole, finish := stalledCallOf(t, h.open(name, os.O_WRONLY|os.O_SYNC|os.O_CREATE|os.O_APPEND), buffer)
		cluster.File(t, t.Name()+"/"+name).Append([]byte("other\n"))
		if err := finish(); err == nil && !strings.Contains(h.shell("cat "+name), whole) {
			t.Errorf("%s: the call succeeds, and another host's line lies within it", name)
		}
	}
}

func TestAHiddenSyncedWriteBehindAnUnfinishedLineLands(t *testing.T) {
	knownbug.Open(t, "mount-parts-a-hidden-synced-writev")
	cluster, record := shared.Get(t), strings.Repeat("x", 300)
	log, stored := mountHidden(t, cluster).open("log", os.O_WRONLY|os.O_SYNC|os.O_CREATE|os.O_APPEND), cluster.File(t, t.Name()+"/log")
	write(t, log, record)
	stored.Append([]byte("other"))
	write(t, log, record)
	stored.WantContent([]byte(record + "other" + record))
}

// The kernel's lock keeps calls apart only on one inode, and each name of a file has its own.
func TestAnAppendUnderAnotherNameTearsNoCallInSilence(t *testing.T) {
	h := mount(t, shared.Get(t))
	for name, flags := range map[string]int{"plain": 0, "synced": os.O_SYNC} {
		h.shell(fmt.Sprintf(": >%s; ln %[1]s %[1]s.twin", name))
		twin := h.appender(name + ".twin")
		wantWholeOrFailure(t, h, name, os.O_WRONLY|flags, func(line string) {
			_ = twin.Sync() // It waits for the call, and must not end it.
			if _, err := twin.WriteString(line); errors.Join(err, twin.Close()) != nil {
				t.Error("the other name's append fails")
			}
		})
	}
}

func TestASendfileAmidACallTearsNoLineInSilence(t *testing.T) {
	cluster := shared.Get(t)
	h := mount(t, cluster)
	cluster.File(t, t.Name()+"/log").Put([]byte("start\n"))
	reader := h.open("log", os.O_RDONLY)
	wantWholeOrFailure(t, h, "log", os.O_WRONLY, func(line string) {
		if _, err := sendRest(t, reader); err != nil {
			t.Error(err)
		}
		cluster.File(t, t.Name()+"/log").Append([]byte(line))
	})
}

func TestASigtermLetsAHiddenDurableCallEnd(t *testing.T) {
	h := mountHidden(t, shared.Get(t))
	whole, finish := stalledCall(t, h.open("log", os.O_WRONLY|os.O_SYNC|os.O_CREATE|os.O_APPEND))
	var stopping sync.WaitGroup
	stopping.Go(func() { t.Log("the mount ends with", h.stop()) })
	time.Sleep(stall)
	t.Log("the call gives", finish())
	stopping.Wait()
	shared.Get(t).File(t, t.Name()+"/log").WantContent([]byte(whole))
}

func TestDurableRecordsWithoutLinesLandBesideAnotherHosts(t *testing.T) {
	t.Parallel()
	cluster, record := shared.Get(t), testcluster.Content("record", 5000)
	for name, appendRecord := range map[string]func(name string) func() error{
		"hidden": func(name string) func() error {
			log := mountHidden(t, cluster).open(name, os.O_WRONLY|os.O_SYNC|os.O_CREATE|os.O_APPEND)
			return func() error { _, err := log.Write(record); return err }
		},
		"submitted": func(name string) func() error {
			log := mount(t, cluster).open(name, os.O_WRONLY|os.O_SYNC|os.O_CREATE|os.O_APPEND)
			return func() error { return submitWrite(t, log, record) }
		},
	} {
		runtime.LockOSThread()
		stored, next := cluster.File(t, t.Name()+"/"+name), appendRecord(name)
		for range 3 {
			check(t, next())
			stored.Append([]byte("other"))
		}
		runtime.UnlockOSThread()
		stored.WantContent(bytes.Repeat(append(slices.Clone(record), "other"...), 3))
	}
}
