//go:build tools

package mount_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

var seeds = flag.Uint64("seeds", 3, "how many random histories to compare with a local folder's")

// tree is a folder in which random calls are made, and the files that those have open.
type tree struct {
	dir    string
	random *rand.Rand
	open   [3]*os.File
	// shared says that other hosts change the folder too. Only a new opening is then sure to read their changes.
	shared bool
	// lister is where folders are listed, if not in dir. For a moment after a listing, a mount's stat misses other hosts' changes.
	lister string
}

func (r *tree) path() string {
	path := r.dir
	for range 1 + r.random.IntN(3)*r.random.IntN(2) {
		path = filepath.Join(path, string(rune('a'+r.random.IntN(4))))
	}
	return path
}

func (r *tree) size() int { return r.random.IntN(1 << (1 + r.random.IntN(22))) }

func digest(data []byte, err error) (string, error) {
	return fmt.Sprintf("%d bytes, %.4x", len(data), sha256.Sum256(data)), err
}

func describe(info fs.FileInfo, err error) (string, error) {
	if err != nil || info.IsDir() {
		return "no file", err
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d bytes, %d names", info.Size(), status.Nlink), nil
}

func (r *tree) list(folder string) ([]os.DirEntry, error) {
	if r.lister == "" {
		return os.ReadDir(folder)
	} else if _, err := os.Stat(folder + "/"); err != nil {
		return nil, err
	}
	folder = strings.Replace(folder, r.dir, r.lister, 1)
	if _, err := os.Stat(folder + "/"); errors.Is(err, syscall.ENOTDIR) { // Its last listing had a file there.
		time.Sleep(time.Second)
	}
	return os.ReadDir(folder)
}

func (r *tree) callOnNames() (string, error) {
	path, other := r.path(), r.path()
	switch r.random.IntN(9) {
	case 0:
		return "mkdir", syscall.Mkdir(path, 0o755)
	case 1:
		return "rmdir", syscall.Rmdir(path)
	case 2:
		return "unlink", syscall.Unlink(path)
	case 3:
		return "rename", syscall.Rename(path, other)
	case 4:
		return "link", syscall.Link(path, other)
	case 5:
		return "truncate", syscall.Truncate(path, int64(r.size()))
	case 6:
		return describe(os.Stat(path))
	case 7:
		entries, err := r.list(filepath.Dir(path))
		return fmt.Sprint(entries), err
	default:
		return digest(os.ReadFile(path))
	}
}

func (r *tree) callOnFile() (_ string, err error) {
	slot := r.random.IntN(len(r.open))
	file, data, offset := r.open[slot], testcluster.Content(fmt.Sprint(r.random.Int()), r.size()), int64(r.size())
	switch call := r.random.IntN(8); {
	case file == nil:
		flags := os.O_RDWR | os.O_CREATE | []int{0, os.O_APPEND, os.O_TRUNC, os.O_EXCL}[call%4]
		r.open[slot], err = os.OpenFile(r.path(), flags, 0o644)
		return "open", err
	case call == 0:
		r.open[slot] = nil
		return "close", file.Close()
	case call == 1:
		_, err = syscall.Pwrite(int(file.Fd()), data, offset)
		return "pwrite", err
	case r.shared && (call == 2 || call == 3):
		return digest(os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd())))
	case call == 2:
		return digest(io.ReadAll(io.NewSectionReader(file, offset, int64(len(data)))))
	case call == 3:
		n, err := io.ReadFull(file, data)
		return digest(data[:n], err)
	case call == 4:
		return "ftruncate", file.Truncate(offset)
	case call == 5:
		return describe(file.Stat())
	default:
		_, err = file.Write(data)
		// An append leaves its position where the kernel takes the file to end, which misses writes through another inode.
		if flags, _ := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err == nil && flags&os.O_APPEND != 0 {
			offset, err = file.Seek(0, io.SeekEnd)
			return fmt.Sprint("append up to ", offset), err
		}
		return "write", err
	}
}

// ask makes a call that changes no file. It has random numbers of its own, so that it does not alter a seed's history.
func (r *tree) ask(random *rand.Rand) (string, error) {
	file, asker := r.open[random.IntN(len(r.open))], tree{dir: r.dir, random: random}
	var room unix.Statfs_t
	switch question := random.IntN(4); {
	case file == nil || question == 0:
		return "access", unix.Access(asker.path(), []uint32{unix.F_OK, unix.R_OK, unix.W_OK, unix.X_OK}[random.IntN(4)])
	case question == 1:
		err := unix.Fstatfs(int(file.Fd()), &room)
		return fmt.Sprint("room: ", room.Bsize > 0, room.Namelen), err
	}
	again, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd())) // Its position is its own.
	if err != nil {
		return "reopen", err
	}
	defer again.Close()
	end, err := again.Seek(0, io.SeekEnd)
	_, beyond := again.Seek(end+random.Int64N(2), []int{unix.SEEK_DATA, unix.SEEK_HOLE}[random.IntN(2)]) // A disk has holes before that.
	return fmt.Sprint("end at ", end, errors.Is(beyond, unix.ENXIO)), err
}

func (r *tree) call() string {
	return outcomeOf([]func() (string, error){r.callOnNames, r.callOnFile}[r.random.IntN(2)]())
}

func outcomeOf(outcome string, err error) string {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = errno
	}
	if errors.Is(err, fs.ErrExist) { // POSIX allows either of two errnos for a folder that is not empty.
		err = fs.ErrExist
	}
	return fmt.Sprint(outcome, ": ", err)
}

func TestRandomCallsDoWhatTheyDoInALocalFolder(t *testing.T) {
	t.Parallel()
	compareRandomCalls(t, 1)
}

func TestRandomCallsOfTwoHostsDoWhatTheyDoInALocalFolder(t *testing.T) {
	t.Parallel()
	compareRandomCalls(t, 2)
}

// compareRandomCalls gives each call to any of the hosts, with no wait between them.
func compareRandomCalls(t *testing.T, hosts int) {
	t.Helper()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var dirs []string
			for range hosts {
				dirs = append(dirs, mount(t, shared.Get(t)).dir)
			}
			turns := rand.New(rand.NewPCG(seed, 1))
			model, mounted := &tree{dir: t.TempDir(), shared: hosts > 1}, &tree{shared: hosts > 1}
			if hosts > 1 {
				mounted.lister = mount(t, shared.Get(t)).dir
			}
			model.random, mounted.random = rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
			const steps = 1000
			for step := range steps {
				mounted.dir = dirs[turns.IntN(hosts)]
				if got, want := mounted.call(), model.call(); got != want {
					t.Fatalf("step %d: got %s, want %s", step, got, want)
				}
				for slot, file := range model.open {
					if file != nil && mounted.shared {
						check(t, mounted.open[slot].Sync())
					}
					// Unlike a local one, a file on the mount goes with its last name.
					if status := new(syscall.Stat_t); file != nil && (step == steps-1 || syscall.Fstat(int(file.Fd()), status) == nil && status.Nlink == 0) {
						check(t, errors.Join(file.Close(), mounted.open[slot].Close()))
						model.open[slot], mounted.open[slot] = nil, nil
					}
				}
				if step%4 != 0 {
					continue
				}
				questions := func() *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(step)+2)) }
				if got, want := outcomeOf(mounted.ask(questions())), outcomeOf(model.ask(questions())); got != want {
					t.Fatalf("after step %d: got %s, want %s", step, got, want)
				}
			}
			mount(t, shared.Get(t)).shell("diff -r . " + model.dir)
		})
	}
}

// The random calls seek after each append, so they cannot show this.
func TestAnAppendLeavesItsPositionAtTheEndOfThisHostsWrites(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	log := h.appender("log")
	for _, change := range []string{":", "echo other >>log", "cat log; ls -l", ": >log", "printf x | dd of=log seek=1 conv=notrunc", "truncate -s 3 log", "mv log old; mv old log; echo >>log"} {
		h.shell(change)
		write(t, log, "line\n")
		position, err := log.Seek(0, io.SeekCurrent)
		check(t, err)
		h.want(": '"+change+"'; wc -c <log", fmt.Sprintln(position))
	}
}
