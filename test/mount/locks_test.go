//go:build tools

package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/test/knownbug"
)

func TestALockHoldsAcrossAFilesInodes(t *testing.T) {
	cluster := shared.Get(t)
	h, stored := mount(t, cluster, "--local-locks"), cluster.File(t, t.Name()+"/f")
	stored.Put([]byte("old"))
	first := h.open("f", os.O_RDWR)
	_, err := sendRest(t, first)
	check(t, errors.Join(err, unix.Flock(int(first.Fd()), unix.LOCK_EX), unix.FcntlFlock(first.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})))
	stored.Put([]byte("new"))
	h.shell("ln f g; if flock -n f true || flock -n g true; then exit 1; fi")
	if unix.FcntlFlock(h.open("g", os.O_RDWR).Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}) == nil {
		t.Error("a range is locked twice")
	}
	check(t, first.Close())
	h.shell("flock -w 5 f true")
}

func TestNoLockIsGrantedThatAnotherMountWouldIgnore(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	descriptor, whole := h.appender("f").Fd(), &unix.Flock_t{Type: unix.F_WRLCK}
	for call, err := range map[string]error{
		"flock": unix.Flock(int(descriptor), unix.LOCK_EX), "a shared flock": unix.Flock(int(descriptor), unix.LOCK_SH|unix.LOCK_NB),
		"F_SETLK": unix.FcntlFlock(descriptor, unix.F_SETLK, whole), "F_OFD_SETLKW": unix.FcntlFlock(descriptor, unix.F_OFD_SETLKW, whole),
		"F_GETLK": unix.FcntlFlock(descriptor, unix.F_GETLK, whole),
	} {
		if !errors.Is(err, syscall.ENOLCK) {
			t.Errorf("%s gives %v", call, err)
		}
	}
	draft := copying.LocalDraft("f")
	check(t, unix.Flock(int(h.appender(draft).Fd()), unix.LOCK_EX))
	if err := unix.Flock(int(h.appender(draft).Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Error("a second download's lock on a draft gives", err)
	}
}

func TestRandomLocalLocksDoWhatTheyDoOnADisk(t *testing.T) {
	t.Parallel()
	var files [2][3]*os.File
	for side, h := range []host{{t: t, dir: t.TempDir()}, mount(t, shared.Get(t), "--local-locks")} {
		h.shell(": >0; ln 0 1; ln 0 2")
		for i := range files[side] {
			files[side][i] = h.open(strconv.Itoa(i), os.O_RDWR)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 3000 {
		i, kind, call := random.IntN(3), random.IntN(3), random.IntN(3)
		asked := unix.Flock_t{Type: []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[kind], Start: random.Int64N(20), Len: random.Int64N(8)}
		var outcomes [2]string
		for side := range files {
			switch descriptor, lock := files[side][i].Fd(), asked; {
			case call == 0:
				outcomes[side] = fmt.Sprint("flock: ", unix.Flock(int(descriptor), []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[kind]|unix.LOCK_NB))
			case call == 1 || lock.Type == unix.F_UNLCK:
				outcomes[side] = fmt.Sprint("set: ", unix.FcntlFlock(descriptor, unix.F_OFD_SETLK, &lock))
			default:
				check(t, unix.FcntlFlock(descriptor, unix.F_OFD_GETLK, &lock))
				outcomes[side] = fmt.Sprint("free: ", lock.Type == unix.F_UNLCK)
			}
		}
		if outcomes[0] != outcomes[1] {
			t.Fatalf("step %d: got %s, want %s", step, outcomes[1], outcomes[0])
		}
	}
}

func TestTwoMountsDoNotBothLockAFolder(t *testing.T) {
	knownbug.Open(t, "two-mounts-lock-one-folder")
	lock := func() error {
		return unix.Flock(int(mount(t, shared.Get(t)).open(".", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if first, second := lock(), lock(); first == nil && second == nil {
		t.Error("both get the lock")
	}
}

// It runs alone, as another test's child would hold the lock between its fork and its exec.
func TestALockEndsWithItsLastClose(t *testing.T) {
	h := mount(t, shared.Get(t), "--local-locks")
	next := h.appender("log")
	for round := range 100 {
		lock := func(file *os.File, flock int, record int16) error {
			if round%2 == 0 {
				return unix.Flock(int(file.Fd()), flock|unix.LOCK_NB)
			}
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: record})
		}
		first := h.appender("log")
		check(t, lock(first, unix.LOCK_EX, unix.F_WRLCK))
		write(t, first, "line\n")
		check(t, first.Close())
		check(t, lock(next, unix.LOCK_EX, unix.F_WRLCK))
		check(t, lock(next, unix.LOCK_UN, unix.F_UNLCK))
	}
}

// Each program takes a lock, and once all have theirs, waits for the next one's.
func TestOneOfARingOfWaitersIsToldOfItsDeadlock(t *testing.T) {
	t.Parallel()
	const program = `use Fcntl; my ($own, $wanted, $first, $count) = @ARGV;
		sub take { open(my $f, "+<", $_[0]) or die; push @open, $f; my $lock = pack("ssx4qqlx4", $_[1], 0, 0, 1, 0); fcntl($f, F_SETLKW, $lock) }
		take($own, $first eq "shared" ? F_RDLCK : F_WRLCK) or die; mkdir "$ENV{READY}/$$"; select(undef, undef, undef, 0.01) while (() = glob "$ENV{READY}/*") < $count;
		print take($wanted, F_WRLCK) ? "granted\n" : $!{EDEADLK} ? "deadlock\n" : "$!\n"`
	h := mount(t, shared.Get(t), "--local-locks")
	h.shell("touch a b c")
	for ring, want := range map[string]string{
		"'a a shared 2' 'a a shared 2'":       "deadlock granted\n",
		"'a b own 3' 'b c own 3' 'c a own 3'": "deadlock granted granted\n",
		"'a b own 2' 'b c own 2'":             "granted granted\n",
	} {
		h.want(fmt.Sprintf("export READY=%s; (for p in %s; do timeout 60 perl -e '%s' $p & done; wait) | sort | xargs", t.TempDir(), ring, program), want)
	}
}
