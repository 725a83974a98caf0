package mount

import (
	"context"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// mayChange holds users to the modes that are shown: all may read, but only root and the one who mounted may write.
// If the kernel checked that, it would ask for a folder's attributes, and so for a listing, at each step of a path.
func mayChange(ctx context.Context) syscall.Errno {
	if caller, known := fuse.FromContext(ctx); known && (caller.Uid == 0 || int(caller.Uid) == os.Getuid()) {
		return 0
	}
	return syscall.EACCES
}

func (d *folder) Access(ctx context.Context, wanted uint32) syscall.Errno {
	if wanted&fuse.W_OK == 0 {
		return 0
	}
	return mayChange(ctx)
}

// keyToChange is keyFor for a call that adds or removes the name.
func (d *folder) keyToChange(ctx context.Context, name string) (string, syscall.Errno) {
	if errno := mayChange(ctx); errno != 0 {
		return "", errno
	}
	return d.keyFor(name)
}
