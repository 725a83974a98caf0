package mirror

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A file system's clock moves in ticks. The longest are those of Linux at 100 Hz, and of FAT.
const fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second

var errRewritten = errors.New("the file was rewritten while it was being read")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sum is a checksum of 64 bits that can be continued when its file has grown.
type sum struct{ IEEE, Castagnoli uint32 }

func (s *sum) Write(data []byte) (int, error) {
	s.IEEE, s.Castagnoli = crc32.Update(s.IEEE, crc32.IEEETable, data), crc32.Update(s.Castagnoli, castagnoli, data)
	return len(data), nil
}

// localFile is an open file, of which only the bytes count that it had when it was opened. Its writer may go on.
type localFile struct {
	file *os.File
	stamp
}

// openLocal waits for the tick of the file's last change to pass. So any change that its reader misses gives it another stamp.
func openLocal(root *os.Root, name string) (*localFile, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0) // A pipe may have taken its place.
	if err != nil {
		return nil, err
	}
	f := &localFile{file: file}
	if f.stamp, _, err = statFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tick := fineTick
	if f.Changed%int64(time.Second) == 0 {
		tick = coarseTick
	}
	if wait := time.Until(time.Unix(0, f.Changed).Add(tick)); wait < 2*tick { // Any more is a file server's clock.
		time.Sleep(wait)
	}
	return f, nil
}

// statFile also returns the number of a file's names.
func statFile(file *os.File) (stamp, int, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return stamp{}, 0, err
	} else if stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return stamp{}, 0, errSpecial
	}
	return stampOf(&stat), int(stat.Nlink), nil
}

func (f *localFile) close() { _ = f.file.Close() } // It was only read.

func (f *localFile) mtime() time.Time { return time.Unix(0, f.Modified) }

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

// confirm fails unless the bytes that were read, which have this sum, are all of one version. If the file
// has changed meanwhile, only reading them again tells an append from a rewrite.
func (f *localFile) confirm(ctx context.Context, read sum) error {
	if now, _, err := statFile(f.file); err != nil || now == f.stamp {
		return err
	}
	again, err := f.sumOn(ctx, sum{}, 0, f.Size)
	if err == nil && again != read {
		return errRewritten
	}
	return err
}
