//go:build tools

package mount_test

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// These changes take the kernel's lock between a write and its fsync. If each waited for that fsync, the test would time out.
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

// The kernel caches such an append where it takes the file to end, and sendfile reads that cache.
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
