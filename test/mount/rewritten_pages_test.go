//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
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

// wantOnlyOpeningsAnewToSee takes a descriptor that has sent pages of a version before the letter's.
func wantOnlyOpeningsAnewToSee(t *testing.T, file *os.File, letter string, offsets ...int64) (anew *os.File) {
	t.Helper()
	for _, offset := range offsets {
		if got, err := sendPage(t, file, offset); got != "" || !errors.Is(err, syscall.ESTALE) {
			t.Fatalf("the page at %d begins with %.8q: %v", offset, got, err)
		}
	}
	anew = host{t: t}.open(file.Name(), os.O_RDONLY)
	for _, offset := range offsets {
		wantPage(t, anew, offset, letter)
	}
	return anew
}

func TestAnFstatShowsSendfileARewriteOfTheSameSizeAndTime(t *testing.T) {
	t.Parallel()
	file, rewrite := rewritable(t)
	wantPage(t, file, 0, "a")
	rewrite("b")
	wantOnlyOpeningsAnewToSee(t, file, "b", 0)
	if got := readText(t, file, 1); got != "b" {
		t.Errorf("a read gives %q", got)
	}
}

func TestOnlyAnOpeningFreesSendfileOfItsVersion(t *testing.T) {
	t.Parallel()
	file, rewrite := rewritable(t)
	wantPage(t, file, 1<<20, "a")
	for _, letter := range []string{"b", "c"} {
		rewrite(letter)
		file = wantOnlyOpeningsAnewToSee(t, file, letter, 1<<20+int64(os.Getpagesize()), 12<<20, 1<<20)
	}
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

func TestEachCallFindsARewriteOfAFileThatWasSent(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	for _, size := range []int64{0, 5, 20_000} {
		for _, whence := range []int{io.SeekEnd, unix.SEEK_HOLE, -1} {
			name := fmt.Sprint(size, whence)
			stored := shared.Get(t).File(t, t.Name()+"/"+name)
			stored.Put(make([]byte, 10_000))
			log := h.appender(name)
			_, err := sendRest(t, log)
			check(t, err)
			stored.Put(make([]byte, size))
			if whence < 0 {
				check(t, unix.Access(fmt.Sprint("/proc/self/fd/", log.Fd()), unix.R_OK))
			} else if end, err := log.Seek(0, whence); end != size || err != nil && (size > 0 || whence == io.SeekEnd || !errors.Is(err, syscall.ENXIO)) {
				t.Errorf("seek %d finds the end at %d, want %d: %v", whence, end, size, err)
			}
		}
	}
}
