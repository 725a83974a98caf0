//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

// mountsPatience is how long the mount waits for the rest of a call.
const mountsPatience = 30 * time.Second

// sendRest reads to the end with sendfile, and makes no other call on the file.
func sendRest(t *testing.T, file *os.File) (string, error) {
	t.Helper()
	descriptor, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	check(t, err)
	copied := os.NewFile(uintptr(descriptor), "copy")
	defer copied.Close()
	for sent := 1; sent > 0; {
		sent, err = unix.Sendfile(descriptor, int(file.Fd()), nil, 1<<20)
	}
	content, readErr := io.ReadAll(io.NewSectionReader(copied, 0, 1<<30))
	check(t, readErr)
	return string(content), err
}

func readText(t *testing.T, file *os.File, length int) string {
	t.Helper()
	buffer := make([]byte, length)
	n, err := syscall.Read(int(file.Fd()), buffer)
	check(t, err)
	return string(buffer[:n])
}

func TestSendfileReachesTheEndOfAFileThatWasJustLookedAt(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/log")
	for lines := range 10 {
		stored.Append([]byte("line\n"))
		file := h.open("log", os.O_RDONLY)
		if got, err := sendRest(t, file); err != nil || got != strings.Repeat("line\n", lines+1) {
			t.Fatalf("after %d appends, sendfile gives %q: %v", lines+1, got, err)
		}
		check(t, file.Close())
		h.shell("ls -l")
	}
}

func TestSendfileReachesTheEndOfAFileThatIsReopenedByItsDescriptor(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	first, content := mount(t, cluster).open("log", os.O_RDONLY|os.O_CREATE), ""
	for i, size := range []int{1, 4, 4096, 4097, 200_000, 200_001} {
		more := strings.Repeat(fmt.Sprint(i), size-len(content))
		cluster.File(t, t.Name()+"/log").Append([]byte(more))
		content += more
		again := host{t: t, dir: "/dev/fd"}.open(fmt.Sprint(first.Fd()), os.O_RDONLY)
		if got, err := sendRest(t, again); err != nil || got != content {
			t.Fatalf("sendfile gives %d of %d bytes, with %d zeros: %v", len(got), size, strings.Count(got, "\x00"), err)
		}
	}
}

func TestSendfileFindsAnotherHostsAppendAfterAnFstat(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	file := mount(t, cluster).open("log", os.O_RDONLY|os.O_CREATE)
	cluster.File(t, t.Name()+"/log").Append([]byte("line\n"))
	early, err := sendRest(t, file)
	_, statErr := file.Stat()
	check(t, errors.Join(err, statErr))
	if rest, err := sendRest(t, file); err != nil || early+rest != "line\n" {
		t.Errorf("sendfile gives %q, and then %q: %v", early, rest, err)
	}
}

func TestSendfileOfANewOpeningGetsNoOlderReadersVersion(t *testing.T) {
	t.Parallel()
	const size, first = 2 << 20, 64 << 10
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/f")
	stored.Put(bytes.Repeat([]byte("a"), size))
	older := h.open("f", os.O_RDONLY)
	readText(t, older, first)
	stored.Put(bytes.Repeat([]byte("b"), size))
	newer := h.open("f", os.O_RDONLY)
	if got, err := sendRest(t, older); strings.Contains(got, "b") || err == nil && len(got) != size-first {
		t.Errorf("the older reader gets %d bytes, of which %d are new: %v", len(got), strings.Count(got, "b"), err)
	}
	if got, err := sendRest(t, newer); err != nil || got != strings.Repeat("b", size) {
		t.Errorf("the newer reader gets %d bytes, of which %d are old: %v", len(got), strings.Count(got, "a"), err)
	}
}

// An append drops the page that sendfile is reading, and that read waits for the append.
func TestSendfileFollowsALocalAppender(t *testing.T) {
	t.Parallel()
	const lines = 3000
	h, line := mount(t, shared.Get(t)), strings.Repeat("x", 700)+"\n"
	log := h.appender("log")
	repeatDuring(t, func() {
		for range lines {
			write(t, log, line)
		}
	}, func() error {
		file, err := os.Open(h.path("log"))
		if err != nil {
			return err
		}
		defer file.Close()
		got, err := sendRest(t, file)
		if !strings.HasPrefix(strings.Repeat(line, lines), got) {
			return fmt.Errorf("sendfile finds %d bytes, of which %d are zeros", len(got), strings.Count(got, "\x00"))
		}
		return err
	})

	// An opening waits for the appends, so those readers seldom meet one. These stay open, and ask for the last byte between a call's pieces.
	var size atomic.Int64
	size.Store(int64(lines * len(line)))
	reader, sink := h.open("log", os.O_RDONLY), host{t: t}.open(os.DevNull, os.O_WRONLY)
	repeatDuring(t, func() {
		for range 100 {
			began := time.Now()
			count, err := unix.Writev(int(log.Fd()), slices.Repeat([][]byte{{'x'}}, 1024))
			if took := time.Since(began); err != nil || took >= mountsPatience {
				t.Fatalf("an append took %v: %v", took, err)
			}
			size.Add(int64(count))
		}
	}, func() error {
		time.Sleep(100 * time.Microsecond) // A cached page would let it spin.
		_, err := unix.Sendfile(int(sink.Fd()), int(reader.Fd()), new(size.Load()-1), 1)
		return err
	})
}

// sendfile locks the file's last page amid the append, which cannot return until it has dropped that page.
func TestAnAppendAndASendfileDoNotWaitForEachOther(t *testing.T) {
	const buffers = 300
	const word = "0123456789" // A last piece of under 256 bytes would show by itself that the call ends.
	source, end := mappedEnd(t)
	h := mount(t, shared.Get(t))
	h.shell("echo start >log")
	log, reader, whole := h.appender("log"), h.open("log", os.O_RDONLY), "start\n"+strings.Repeat(word, buffers)+"end\n"

	var calls sync.WaitGroup
	resume := source.pause()
	defer resume()
	began := time.Now()
	calls.Go(func() {
		_, err := unix.Writev(int(log.Fd()), append(slices.Repeat([][]byte{[]byte(word)}, buffers), end))
		if took := time.Since(began); err != nil || took >= mountsPatience {
			t.Errorf("the append took %v: %v", took, err)
		}
	})
	time.Sleep(stall)
	calls.Go(func() {
		if got, err := sendRest(t, reader); err != nil || len(got) < len("start\n") || !strings.HasPrefix(whole, got) {
			t.Errorf("sendfile gives %q: %v", got, err)
		}
	})
	time.Sleep(stall)
	resume()
	calls.Wait()
}

func TestOneReadIntoManyBuffersNeverMixesVersions(t *testing.T) {
	t.Parallel()
	const size, buffers = 512 << 10, 1024
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/f")
	stored.Put(make([]byte, size))
	repeatDuring(t, func() {
		for version := range byte(40) {
			stored.Put(bytes.Repeat([]byte{version}, size))
		}
	}, func() error {
		file, err := os.Open(h.path("f"))
		if err != nil {
			return err
		}
		defer file.Close()
		for range 5 {
			whole := make([]byte, size)
			if n, err := unix.Preadv(int(file.Fd()), slices.Collect(slices.Chunk(whole, size/buffers)), 0); n != size || bytes.Count(whole, whole[:1]) != size {
				return errors.Join(fmt.Errorf("a read of %d bytes is not all of version %d", n, whole[0]), err)
			}
		}
		return nil
	})
}

func TestAReaderKeepsItsVersionToTheEnd(t *testing.T) {
	t.Parallel()
	const size = 100_000
	cluster := shared.Get(t)
	h := mount(t, cluster)
	for _, how := range []string{"plainly", "after a seek", "beside an append"} {
		stored := cluster.File(t, t.Name()+"/"+how)
		stored.Put(bytes.Repeat([]byte("a"), size))
		file, rest := h.open(how, os.O_RDONLY), size-1
		if how == "after a seek" {
			_, err := file.Seek(1, io.SeekStart)
			check(t, err)
			rest--
		}
		readText(t, file, 1)
		stored.Put(bytes.Repeat([]byte("b"), 2*size))
		if how == "beside an append" {
			write(t, h.appender(how), "c")
		}
		if got := readText(t, file, size) + readText(t, file, size); got != strings.Repeat("a", rest) {
			t.Errorf("%s, it reads %d old bytes and %d new ones", how, strings.Count(got, "a"), strings.Count(got, "b"))
		} else if got := readText(t, file, 1); got != "b" {
			t.Errorf("%s, it reads %q after the end", how, got)
		}
	}
}

func TestAReaderWhoseGatewayDiesGetsItsVersionOrAnError(t *testing.T) {
	t.Parallel()
	const size, first = 64 << 20, 1 << 20 // The rest fits into no socket's buffers.
	cluster, old := testcluster.Start(t, testcluster.Options{}), bytes.Repeat([]byte("a"), size)
	h, replaced, renamed := mount(t, cluster), cluster.File(t, t.Name()+"/replaced"), cluster.File(t, t.Name()+"/renamed")
	replaced.Put(old)
	renamed.Put(old)
	reader, sender, follower := h.open("replaced", os.O_RDONLY), h.open("replaced", os.O_RDONLY), h.open("renamed", os.O_RDONLY)
	readText(t, reader, 100)
	readText(t, follower, first)
	_, err := unix.Sendfile(int(host{t: t, dir: t.TempDir()}.open("copy", os.O_WRONLY|os.O_CREATE).Fd()), int(sender.Fd()), nil, first)
	check(t, err)
	replaced.Put(bytes.Repeat([]byte("b"), size))
	renamed.Post("?rename=" + renamed.Beside(".1").Argument())
	cluster.Node("gateway-1").Kill(t)
	cluster.Node("gateway-1").Restart(t)

	for range 2 {
		if got, err := io.ReadAll(reader); !errors.Is(err, syscall.ESTALE) || bytes.Contains(got, []byte("b")) {
			t.Errorf("read gives %d bytes of the new version, and then %v", bytes.Count(got, []byte("b")), err)
		}
	}
	if got, err := sendRest(t, sender); err == nil || strings.Contains(got, "b") {
		t.Errorf("sendfile gives %d bytes of the new version, and then %v", strings.Count(got, "b"), err)
	}
	for done := first; done < size; done += first {
		if readText(t, follower, first) != string(old[:first]) {
			t.Fatalf("the renamed file differs after %d bytes", done)
		}
	}
}
