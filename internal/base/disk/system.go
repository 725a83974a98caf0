package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
)

// Open returns the operating system's directory at path, which it first
// creates, durably and with its parents, if need be.
func Open(path string) (Dir, error) {
	dir, err := open(path)
	if err != nil {
		return nil, err
	}
	return dir, nil
}

func open(path string) (openDir, error) {
	if err := makeDirectory(filepath.Clean(path)); err != nil {
		return openDir{}, err
	}
	spare, err := os.Open(path)
	if err != nil {
		return openDir{}, err
	}
	opened, err := spare.Stat()
	if err != nil {
		return openDir{}, errors.Join(err, spare.Close())
	}
	return openDir{systemDir(path), spare, opened}, nil
}

// openDir keeps a descriptor of its directory, so that Sync needs no free one.
// Its callers must take every error of Sync for a failed fsync.
type openDir struct {
	systemDir
	spare  *os.File
	opened fs.FileInfo
}

func (d openDir) Sync() error {
	// The path comes first, as it may have come to lead to another directory.
	directory, err := os.Open(string(d.systemDir))
	if IsShortage(err) || errors.Is(err, syscall.ENOENT) { // Its file system may be unmounted for a while.
		return d.spare.Sync()
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IsShortage reports whether a call failed for want of descriptors or memory, which says nothing about the disk.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// Descriptors returns how many files the process may have open, or most if that is fewer.
func Descriptors(most int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return most
	}
	return int(min(limit.Cur, uint64(most)))
}

// MountPoint returns the topmost directory above path that is on the same device, or "" if it cannot tell.
func MountPoint(path string) string {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	var own, above syscall.Stat_t
	if err != nil || syscall.Stat(path, &own) != nil {
		return ""
	}
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if syscall.Stat(filepath.Dir(path), &above) != nil {
			return ""
		} else if above.Dev != own.Dev {
			break
		}
	}
	return path
}

func makeDirectory(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.ENOTDIR}
	}
	parent := filepath.Dir(path)
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return systemDir(parent).Sync()
}

type systemDir string

func (d systemDir) path(name string) string { return filepath.Join(string(d), name) }

func (d systemDir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_EXCL) }
func (d systemDir) Open(name string) (File, error)   { return d.open(name, 0) }
func (d systemDir) Remove(name string) error         { return os.Remove(d.path(name)) }
func (d systemDir) Rename(from, to string) error     { return os.Rename(d.path(from), d.path(to)) }

func (d systemDir) open(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if errors.Is(err, syscall.EROFS) && flags == 0 {
		file, err = os.Open(d.path(name)) // What a disk held when it turned read-only can still be saved.
	}
	if err != nil {
		return nil, err
	}
	return systemFile{file, new(atomic.Pointer[fs.FileInfo])}, nil
}

func (d systemDir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (d systemDir) Stat(name string) (Info, error) {
	const blockBytes = 512 // The unit of st_blocks, whatever the file system's own.
	info, err := os.Stat(d.path(name))
	if err != nil {
		return Info{}, err
	}
	allocated := info.Size()
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		allocated = status.Blocks * blockBytes
	}
	return Info{SizeBytes: info.Size(), AllocatedBytes: allocated, ModifiedUnix: info.ModTime().Unix()}, nil
}

func (d systemDir) Sync() error {
	directory, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Space needs no free descriptor while the path leads to the directory that was opened.
func (d openDir) Space() (Space, error) {
	found, err := os.Stat(string(d.systemDir))
	if err != nil {
		return Space{}, err
	} else if os.SameFile(found, d.opened) {
		return spaceOf(d.spare)
	}
	directory, err := os.Open(string(d.systemDir))
	if err != nil {
		return Space{}, err
	}
	defer directory.Close()
	return spaceOf(directory)
}

func spaceOf(directory *os.File) (Space, error) {
	defer runtime.KeepAlive(directory)
	var status syscall.Statfs_t
	descriptor := int(directory.Fd())
	if err := syscall.Fstatfs(descriptor, &status); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: directory.Name(), Err: err}
	}
	blockBytes := blockBytesOf(&status)
	return withinQuotas(descriptor, Space{TotalBytes: int64(status.Blocks * blockBytes), FreeBytes: int64(status.Bavail * blockBytes)}), nil
}

type systemFile struct {
	*os.File
	// identity spares Replaced one of its two system calls. A store asks that for each append and each read.
	identity *atomic.Pointer[fs.FileInfo]
}

func (f systemFile) Replaced() bool {
	named, err := os.Stat(f.Name())
	if known := f.identity.Load(); err != nil || known != nil && os.SameFile(*known, named) {
		return false
	}
	open, err := f.Stat()
	if err != nil {
		return false
	}
	f.identity.Store(&open)
	return !os.SameFile(open, named)
}

// writeZeros stands in for Punch where the file system has no holes.
func (f systemFile) writeZeros(offset, length int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	zeros := make([]byte, min(length, 1<<20))
	for end := min(offset+length, info.Size()); offset < end; offset += int64(len(zeros)) {
		if _, err := f.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
