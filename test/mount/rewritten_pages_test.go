//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// sendPage is an fstat, and then a sendfile of the page at an offset.
func sendPage(t *testing.T, file *os.File, offset int64) (string, error) {
	t.Helper()
	_, err := file.Stat()
	check(t, err)
	copied := host{t: t, dir: t.TempDir()}.open("copy", os.O_RDWR|os.O_CREATE)
	defer copied.Close()
	_, err = unix.Sendfile(int(copied.Fd()), int(file.Fd()), &offset, os.Getpagesize())
	content, readErr := io.ReadAll(io.NewSectionReader(copied, 0, 1<<30))
	check(t, readErr)
	return string(content), err
}

// rewritable returns an open file of 16 MiB of "a", and a way to fill it with another letter that keeps its size and time.
func rewritable(t *testing.T) (_ *os.File, rewrite func(letter string)) {
	t.Helper()
	cluster := shared.Get(t)
	rewrite = func(letter string) {
		cluster.File(t, t.Name()+"/f").Put(bytes.Repeat([]byte(letter), 16<<20), "Quarry-Mtime: 2020-01-01T00:00:00Z")
	}
	rewrite("a")
	return mount(t, cluster).open("f", os.O_RDONLY), rewrite
}

func wantPage(t *testing.T, file *os.File, offset int64, letter string) {
	t.Helper()
	if got, err := sendPage(t, file, offset); err != nil || got != strings.Repeat(letter, os.Getpagesize()) {
		t.Fatalf("the page at %d begins with %.8q, want %s: %v", offset, got, letter, err)
	}
}

func TestAnFstatShowsSendfileARewriteOfTheSameSizeAndTime(t *testing.T) {
	t.Parallel()
	file, rewrite := rewritable(t)
	wantPage(t, file, 0, "a")
	rewrite("b")
	wantPage(t, file, 0, "b")
}

func TestOnlyASeekFreesSendfileOfItsVersion(t *testing.T) {
	t.Parallel()
	file, rewrite := rewritable(t)
	wantPage(t, file, 1<<20, "a")
	rewrite("b")
	wantPage(t, file, 12<<20, "b")
	rewrite("c")
	wantPage(t, file, 6<<20, "c")
	rewrite("d")
	next := int64(6<<20 + os.Getpagesize())
	for range 3 {
		if got, err := sendPage(t, file, next); strings.Contains(got, "d") || got == "" && !errors.Is(err, syscall.ESTALE) {
			t.Fatalf("without a seek, the next page begins with %.8q: %v", got, err)
		}
	}
	wantPage(t, file, next+int64(os.Getpagesize()), "d")
}

// The mount sees a jump back here, to a page that was read ahead and then dropped.
func TestSendfileKeepsItsVersionWhereItWasReadAhead(t *testing.T) {
	t.Parallel()
	file, rewrite := rewritable(t)
	wantPage(t, file, 0, "a")
	rewrite("b")
	if got, err := sendPage(t, file, int64(os.Getpagesize())); strings.Contains(got, "b") || got == "" && !errors.Is(err, syscall.ESTALE) {
		t.Fatalf("without a seek, the next page begins with %.8q: %v", got, err)
	}
}

func TestASeekFindsTheEndAfterAnAppendToAFileThatAnotherHostHasEmptied(t *testing.T) {
	t.Parallel()
	stored := shared.Get(t).File(t, t.Name()+"/log")
	stored.Put([]byte("old line\n"))
	log := mount(t, shared.Get(t)).appender("log")
	_, err := sendRest(t, log)
	check(t, err)
	stored.Put(nil)
	write(t, log, "a longer new line\n")
	if end, err := log.Seek(0, io.SeekEnd); end != int64(len("a longer new line\n")) {
		t.Errorf("the end is at %d: %v", end, err)
	}
}
