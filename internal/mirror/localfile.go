package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
)

// A file system's clock moves in ticks. The longest are those of Linux at 100 Hz, and of FAT.
const fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second

var errRewritten = errors.New("the file was rewritten while it was being read")

type sum = copying.Sum

// busyFor is how long after a change a file is expected to be written again during its upload.
const busyFor = time.Hour

// localFile is an open file, of which only the bytes count that it had when it was opened or pinned. Its writer may go on.
type localFile struct {
	file *os.File
	localtree.Stamp
	// watched says that any change that its reader misses gives it another stamp.
	watched bool
	// pinned, if set, is the sum of its bytes.
	pinned *sum
}

// openLocal waits for the tick of the file's last change to pass, as a further change within that would not show.
func (r *run) openLocal(name string) (*localFile, error) {
	file, err := r.root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0) // A pipe may have taken its place.
	if err != nil {
		return nil, err
	}
	f := &localFile{file: file}
	if f.Stamp, err = statFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tick := fineTick
	if f.Changed.Nanoseconds == 0 {
		tick = coarseTick
	}
	if wait := time.Until(f.Changed.Time().Add(tick)); wait < 2*tick { // Any more is a file server's clock.
		time.Sleep(wait)
	}
	f.watched = r.flushes.writeBack(file, f.Changed.Time().Add(tick))
	return f, nil
}

func statFile(file *os.File) (localtree.Stamp, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return localtree.Stamp{}, err
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return localtree.Stamp{}, errSpecial
	}
	return localtree.StampOf(&stat), nil
}

// pin reads a file to its end, so that it can be uploaded while it grows. If a later read finds the same bytes,
// then the file had just those when this read met its end. A size from before the first read would not prove that:
// it may be of one version, and the bytes of the next. A file that is at rest is spared this, until an attempt has failed.
func (f *localFile) pin(ctx context.Context, attempt int) error {
	if attempt == 0 && f.watched && time.Since(f.Changed.Time()) > busyFor {
		return nil
	}
	var all sum
	var size int64
	for buffer := make([]byte, min(f.Size+overlapBytes, readBytes)); ; {
		n, err := f.file.ReadAt(buffer, size)
		_, _ = all.Write(buffer[:n])
		if size += int64(n); errors.Is(err, io.EOF) {
			break
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	now, err := statFile(f.file)
	f.watched = f.watched && now == f.Stamp && size == now.Size
	now.Size = size
	f.Stamp, f.pinned = now, &all
	return err
}

func (f *localFile) matching(remote version, s sum) match {
	return match{f.Stamp, remote, s, f.watched}
}

func (f *localFile) close() { _ = f.file.Close() } // It was only read.

func (f *localFile) mtime() time.Time { return f.Modified.Time() }

func (f *localFile) readAt(into []byte, offset int64) error {
	_, err := f.file.ReadAt(into, offset)
	if errors.Is(err, io.EOF) {
		return errRewritten
	}
	return err
}

// readBytes is how much is read at a time.
const readBytes = 256 << 10

// sumOn continues the sum of the bytes before from.
func (f *localFile) sumOn(ctx context.Context, s sum, from, to int64) (sum, error) {
	for buffer := make([]byte, min(to-from, readBytes)); from < to && ctx.Err() == nil; from += readBytes {
		piece := buffer[:min(to-from, readBytes)]
		if err := f.readAt(piece, from); err != nil {
			return s, err
		}
		_, _ = s.Write(piece)
	}
	return s, ctx.Err()
}

// confirm fails unless the bytes that were read, which have this sum, are one whole version.
func (f *localFile) confirm(read sum) error {
	now, err := statFile(f.file)
	if err == nil && (f.pinned == nil && now != f.Stamp || f.pinned != nil && *f.pinned != read) {
		return errRewritten
	}
	return err
}
