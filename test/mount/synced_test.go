//go:build tools

package mount_test

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

func TestALogIsRotatedBesideSyncedWriters(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	log := h.open("0", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
	var lines atomic.Int64
	repeatDuring(t, func() {
		for i := range 30 {
			check(t, os.Chtimes(h.path(strconv.Itoa(i)), time.Now(), time.Now()))
			check(t, os.Rename(h.path(strconv.Itoa(i)), h.path(strconv.Itoa(i+1))))
		}
	}, func() error {
		lines.Add(1)
		_, err := log.WriteString("line\n")
		return err
	})
	h.want("cat 30", strings.Repeat("line\n", int(lines.Load())))
}

func TestASyncedAppendLeavesNoBytesInThePlaceOfAnotherHosts(t *testing.T) {
	t.Parallel()
	const length = 64 << 10
	cluster, theirs := shared.Get(t), strings.Repeat("b", length)
	h, local := mount(t, cluster), host{t: t, dir: t.TempDir()}
	log, reader := h.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC), h.open("log", os.O_RDONLY)
	cluster.File(t, t.Name()+"/log").Append([]byte(theirs))
	write(t, log, strings.Repeat("a", length))
	_, err := unix.Sendfile(int(local.open("copy", os.O_WRONLY|os.O_CREATE).Fd()), int(reader.Fd()), nil, length)
	check(t, err)
	local.want("cat copy", theirs)
}

func TestSendfileFindsAnotherHostsBytesDuringASyncedAppend(t *testing.T) {
	const length, rounds = 64 << 10, 50
	cluster := shared.Get(t)
	h, local := mount(t, cluster), host{t: t, dir: t.TempDir()}
	copied, found := local.open("copy", os.O_RDWR|os.O_CREATE), []byte{0}
	for round := range rounds {
		name := strconv.Itoa(round)
		log, reader := h.open(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC), h.open(name, os.O_RDONLY)
		cluster.File(t, t.Name()+"/"+name).Append([]byte(strings.Repeat("b", length)))
		written := make(chan error, 1)
		go func() {
			_, err := log.WriteString(strings.Repeat("a", 16*length))
			written <- err
		}()
		for done := false; !done; {
			returned := len(written) > 0
			sent, err := unix.Sendfile(int(copied.Fd()), int(reader.Fd()), nil, 1)
			check(t, err)
			done = sent > 0 || returned
		}
		check(t, <-written)
		if _, err := copied.ReadAt(found, int64(round)); err != nil || found[0] != 'b' {
			t.Fatalf("in round %d, sendfile finds %q where the other host has written b: %v", round, found, err)
		}
	}
}

// A short append goes into the last page, which an earlier sendfile has left in the cache.
func TestSendfileFindsAnotherHostsLineDuringAShortSyncedAppend(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	for round := range 30 {
		name := strconv.Itoa(round)
		stored := cluster.File(t, t.Name()+"/"+name)
		stored.Put([]byte("first\n"))
		log, reader := h.open(name, os.O_WRONLY|os.O_APPEND|os.O_SYNC), h.open(name, os.O_RDONLY)
		got, err := sendRest(t, reader)
		check(t, err)
		stored.Append([]byte("other\n"))
		written := make(chan error, 1)
		go func() {
			_, err := log.WriteString("local\n")
			written <- err
		}()
		for returned := false; got == "first\n" && !returned; {
			returned = len(written) > 0
			more, err := sendRest(t, reader)
			check(t, err)
			got += more
		}
		check(t, <-written)
		more, err := sendRest(t, reader) // The kernel's size has grown by one line, and that is the other host's.
		if got += more; err != nil || !strings.HasPrefix(got, "first\nother\n") {
			t.Fatalf("after the append, sendfile has found %q: %v", got, err)
		}
		_, statErr := reader.Stat()
		if more, err := sendRest(t, reader); errors.Join(statErr, err) != nil || got+more != "first\nother\nlocal\n" {
			t.Fatalf("after an fstat, sendfile has found %q: %v", got+more, errors.Join(statErr, err))
		}
	}
}

func TestALongDurableAppendStoresJustTheBytesThatItCounts(t *testing.T) {
	t.Parallel()
	const readable = 3 << 20
	cluster := shared.Get(t)
	h, content := mount(t, cluster), testcluster.Content("long", 20<<20)
	guarded, err := unix.Mmap(-1, 0, 2*readable, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer func() { check(t, unix.Munmap(guarded)) }()
	copy(guarded, content)
	check(t, unix.Mprotect(guarded[readable:], unix.PROT_NONE))
	for want, buffers := range map[int][][]byte{len(content): slices.Collect(slices.Chunk(content, 33_333)), readable: {guarded}} {
		name := strconv.Itoa(want)
		if count, err := unix.Writev(int(h.open(name, os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC).Fd()), buffers); count != want {
			t.Fatalf("writev returns %d, want %d: %v", count, want, err)
		}
		cluster.File(t, t.Name()+"/"+name).WantContent(content[:want])
	}
	h.want(`ulimit -f 2000; perl -MFcntl=:DEFAULT,O_SYNC -e 'sysopen F, "f", O_RDWR|O_CREAT|O_APPEND|O_SYNC; print syswrite(F, "x" x 3e6), " "'; wc -c <f`, "2048000 2048000\n")
}
