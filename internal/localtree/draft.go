package localtree

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/copying"
)

// A draft is locked for as long as its writer has it open, so other commands can tell it from one that a killed writer has left.
// On a file system that hosts share, a lock may not reach the others. So each mount of one has names of its own for its drafts.

const (
	// sharedTag begins the digits of a draft on such a file system. Those of the mount follow.
	sharedTag = "5a7ed0"
	// abandonedAfter is how long another mount's draft must have been unchanged before it is removed.
	abandonedAfter = 24 * time.Hour
)

// kernelID is random where the system has none, and then no command takes another's draft for its own.
var kernelID = sync.OnceValue(func() string {
	id, _ := bootID()
	return cmp.Or(id, rand.Text())
})

// Drafts names those of one mount. It is empty for a local disk.
type Drafts string

// DraftsIn takes a folder that it cannot look at for a shared one.
func DraftsIn(folder string) Drafts {
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) == nil && isLocalDisk(folder) {
		return ""
	}
	mount := sha256.Sum256(fmt.Appendln(nil, kernelID(), stat.Dev))
	return Drafts(fmt.Sprintf("%s%x", sharedTag, mount[:5]))
}

// Name is the last part of the path of a key's draft.
func (d Drafts) Name(key string) string {
	return copying.DraftMark + string(d) + copying.LocalDraft(key)[len(copying.DraftMark)+len(d):]
}

// mayBeInUse reports whether a draft's writer could be at work without its lock showing here.
func mayBeInUse(draft *os.File) bool {
	folder, base := filepath.Split(draft.Name())
	if own := DraftsIn(folder + "."); !strings.HasPrefix(base, copying.DraftMark+sharedTag) || own != "" && strings.HasPrefix(base, copying.DraftMark+string(own)) {
		return false
	}
	var stat unix.Stat_t
	return unix.Fstat(int(draft.Fd()), &stat) != nil || time.Since(StampOf(&stat).Changed.Time()) < abandonedAfter
}

// HoldDraft locks an open draft. It fails with [fs.ErrExist] if another command has it, or has removed it.
func HoldDraft(draft *os.File) error {
	held := errors.Is(unix.Flock(int(draft.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	ours, err := draft.Stat()
	if err != nil {
		return err
	}
	if named, err := os.Lstat(draft.Name()); held || errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(ours, named) {
		return &fs.PathError{Op: "lock", Path: draft.Name(), Err: fs.ErrExist}
	}
	return nil
}

// DiscardDraft removes the draft at a path, if there is one that nobody is writing. One that stays does no harm.
func DiscardDraft(path string) {
	draft, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer draft.Close()
	if !mayBeInUse(draft) && HoldDraft(draft) == nil {
		_ = os.Remove(path)
	}
}
