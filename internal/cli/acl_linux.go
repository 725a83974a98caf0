package cli

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// copyACL gives a file the ACL of another, and takes away one that it has inherited from its folder.
func copyACL(file *os.File, from string) error {
	const name, maxBytes = "system.posix_acl_access", 64 << 10
	acl := make([]byte, maxBytes)
	n, err := unix.Getxattr(from, name, acl)
	if err == nil {
		return os.NewSyscallError("keep the ACL", unix.Fsetxattr(int(file.Fd()), name, acl[:n], 0))
	}
	if errors.Is(err, unix.ENODATA) {
		err = unix.Fremovexattr(int(file.Fd()), name)
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	return os.NewSyscallError("keep the ACL", err)
}
