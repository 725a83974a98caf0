package localtree

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const aclAttribute = "system.posix_acl_access"

func readACL(path string) (acl, error) {
	const maxBytes = 64 << 10
	list := make(acl, maxBytes)
	n, err := unix.Getxattr(path, aclAttribute, list)
	return list[:max(n, 0)], aclError(err)
}

// setACL takes away, if the list is empty, one that the file has inherited from its folder.
func setACL(file *os.File, list acl) error {
	if len(list) == 0 {
		return aclError(unix.Fremovexattr(int(file.Fd()), aclAttribute))
	}
	return os.NewSyscallError("keep the ACL", unix.Fsetxattr(int(file.Fd()), aclAttribute, list, 0))
}

// aclError passes over the absence of an ACL.
func aclError(err error) error {
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	return os.NewSyscallError("keep the ACL", err)
}
