//go:build tools

package mount_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func writeWith(file *os.File, text string, flags int) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, 0, flags)
	return err
}

func TestOneWriteCanAskToBeDurable(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	for name, flag := range map[string]int{"data": unix.RWF_DSYNC, "all": unix.RWF_SYNC} {
		log, stored, content := h.appender(name), cluster.File(t, t.Name()+"/"+name), ""
		for _, length := range []int{1, 5000, 3 << 20} {
			text := strings.Repeat("x", length)
			check(t, writeWith(log, text, flag))
			content += text
			stored.WantContent([]byte(content))
		}
		if stored.Delete(); !errors.Is(writeWith(log, "lost", flag), syscall.ESTALE) {
			t.Error("a durable write to a deleted file does not fail")
		}
	}
}

func TestOneWriteCanAskToAppendOrNotTo(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/log")
	log := h.open("log", os.O_WRONLY|os.O_CREATE)
	for range 3 {
		stored.Append([]byte("a"))
		check(t, errors.Join(writeWith(log, "b", unix.RWF_APPEND), log.Sync()))
	}
	stored.WantContent([]byte("ababab"))
	if err := writeWith(h.appender("log"), "c", unix.RWF_NOAPPEND); !errors.Is(err, syscall.EOPNOTSUPP) { // It came with Linux 6.9.
		check(t, err)
		h.want("cat log", "cbabab")
	}
}

func TestAHiddenWriteAtTheEndOverwritesNoOtherHost(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mountHidden(t, cluster), cluster.File(t, t.Name()+"/log")
	log := h.open("log", os.O_WRONLY|os.O_CREATE)
	check(t, errors.Join(writeWith(log, "one ", unix.RWF_APPEND), writeWith(log, "two ", unix.RWF_APPEND), writeWith(log, "O", 0), log.Sync()))
	stored.Append([]byte("other "))
	if err := errors.Join(writeWith(log, "three ", unix.RWF_APPEND), log.Sync()); !errors.Is(err, syscall.ESTALE) {
		t.Error("the write gives", err)
	}
	again := h.open("log", os.O_WRONLY)
	check(t, errors.Join(writeWith(again, "four", unix.RWF_APPEND), again.Sync()))
	stored.WantContent([]byte("One two other four"))
}

// needNoAppend skips a test before Linux 6.9, which it tells by a local file.
func needNoAppend(t *testing.T) {
	t.Helper()
	if errors.Is(writeWith(host{t: t, dir: t.TempDir()}.appender("f"), "x", unix.RWF_NOAPPEND), syscall.EOPNOTSUPP) {
		t.Skip("this kernel has no RWF_NOAPPEND")
	}
}

func TestAHiddenWriteCanAskNotToAppend(t *testing.T) {
	t.Parallel()
	needNoAppend(t)
	h := mountHidden(t, shared.Get(t))
	log := h.appender("log")
	write(t, log, "ab")
	check(t, errors.Join(writeWith(log, "c", unix.RWF_NOAPPEND), log.Sync()))
	h.want("cat log", "cb")
	check(t, writeWith(h.appender("log"), "d", unix.RWF_NOAPPEND))
	h.want("cat log", "db")
}

// FUSE does not pass the flag on, and such a write looks like any append.
func TestAWriteAtTheKernelsEndIsAppendedThoughItAsksNotTo(t *testing.T) {
	t.Parallel()
	needNoAppend(t)
	cluster := shared.Get(t)
	for name, h := range map[string]host{"seen": mount(t, cluster), "hidden": mountHidden(t, cluster)} {
		log := h.appender(name)
		cluster.File(t, t.Name()+"/"+name).Append([]byte("ab"))
		check(t, errors.Join(writeWith(log, "c", unix.RWF_NOAPPEND), log.Sync()))
		h.want("cat "+name, "abc")
	}
}

// The kernel's offset for such an append lies before the end of the descriptor's last one.
func TestAHiddenAppendAfterAnotherHostsTruncationOverwritesNothing(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mountHidden(t, cluster), cluster.File(t, t.Name()+"/log")
	log := h.appender("log")
	write(t, log, "a long first line\n")
	h.shell("ln log twin")
	for _, name := range []string{"log", "twin"} {
		stored.Put(nil)
		h.shell("test -r " + name)
		stored.Append([]byte("other\n"))
		write(t, log, "own\n")
		check(t, log.Sync())
		stored.WantContent([]byte("other\nown\n"))
	}
}

func TestALongDurableAppendThatFailsCountsNoBytes(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	log := mount(t, cluster).open("log", os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC)
	cluster.File(t, t.Name()+"/log").Delete()
	if count, err := syscall.Write(int(log.Fd()), make([]byte, 3<<20)); err == nil {
		t.Errorf("a durable append to a deleted file returns %d, and no error", count)
	}
}

func TestAHiddenWriteReplacesItsOwnBytesWhileAReaderHoldsTheFile(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mountHidden(t, cluster)
	for _, before := range []string{"s", "much-longer-than-later"} {
		for way, flag := range map[string]int{"plain": 0, "append": os.O_APPEND} {
			name := before + "-" + way
			stored := cluster.File(t, t.Name()+"/"+name)
			stored.Put([]byte(before))
			h.open(name, os.O_RDONLY)
			stored.Put([]byte("other "))
			first, second := h.open(name, os.O_WRONLY|flag), h.open(name, os.O_WRONLY)
			_, one := unix.Pwrite(int(first.Fd()), []byte("one"), 6)
			_, two := second.WriteAt([]byte("two"), 6)
			if err := errors.Join(one, two, second.Sync()); err != nil {
				t.Errorf("%s: %v", name, err)
				continue
			}
			stored.WantContent([]byte("other two"))
		}
	}
}

func TestAHiddenWriteSparesWhatWasAppendedToAShortenedFile(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mountHidden(t, cluster), cluster.File(t, t.Name()+"/log")
	stored.Put([]byte("123456789")) // As long as it will be again.
	h.open("log", os.O_RDONLY)
	stored.Put([]byte("one "))
	log := h.open("log", os.O_WRONLY)
	stored.Append([]byte("other"))
	check(t, errors.Join(writeWith(log, "O", 0), log.Sync()))
	if err := errors.Join(writeWith(log, "two", unix.RWF_APPEND), log.Sync()); !errors.Is(err, syscall.ESTALE) {
		t.Error("the write gives", err)
	}
	stored.WantContent([]byte("One other"))
}
