package mount

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Lseek is for SEEK_DATA and SEEK_HOLE. A file's only hole is at its end.
func (f *file) Lseek(_ context.Context, _ fs.FileHandle, offset uint64, whence uint32) (uint64, syscall.Errno) {
	const seekHole = 4
	var now fuse.AttrOut
	switch _, errno := f.stat(&now); {
	case errno != 0:
		return 0, errno
	case offset >= now.Size:
		return 0, syscall.ENXIO
	case whence == seekHole:
		return now.Size, 0
	}
	return offset, 0
}

// resendSize gives the kernel the size for a thread that waits in a seek to the end, and reports whether it could.
//
// An old version's pages must go before the size changes, or the kernel would put zeros into one that is being sent. But once they have gone,
// it discards the answers for which it has asked before. So a stat of the thread's descriptor makes it ask again.
// That takes another process, as one that waits for its own mount cannot be killed.
func (f *file) resendSize(thread uint32) bool {
	task, number := fmt.Sprintf("/proc/%d/task/%[1]d/", thread), fmt.Sprintf("\nino:\t%d\n", f.StableAttr().Ino)
	descriptors, _ := os.ReadDir(task + "fdinfo") // A hidden thread has none.
	before := f.described.Load()
	for _, descriptor := range descriptors {
		if about, _ := os.ReadFile(task + "fdinfo/" + descriptor.Name()); strings.Contains(string(about), number) {
			err := exec.CommandContext(f.m.ctx, "stat", "-L", task+"fd/"+descriptor.Name()).Run()
			if err == nil && f.described.Load() > before { // Otherwise it was another inode of the file.
				return true
			}
		}
	}
	return false
}
