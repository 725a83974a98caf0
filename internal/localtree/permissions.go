package localtree

import (
	"io/fs"
	"os"
	"syscall"
)

// acl is a file's access control list as Linux stores it, or empty.
type acl []byte

// CopyPermissions keeps the owner and the group where it may.
func CopyPermissions(file *os.File, oldPath string, old fs.FileInfo) error {
	list, err := readACL(oldPath)
	if err != nil {
		return err
	}
	mode := old.Mode().Perm()
	if stat, ok := old.Sys().(*syscall.Stat_t); ok && file.Chown(int(stat.Uid), int(stat.Gid)) != nil && file.Chown(-1, int(stat.Gid)) != nil {
		mode = list.leaveGroup(mode)
	}
	if err := setACL(file, list); err != nil {
		return err
	}
	return file.Chmod(mode)
}

// leaveGroup changes the list and the mode so that nobody gains by the file's getting another group. The new
// group gets no rights. The old one's members now count as others, so those get no more than that group had.
func (list acl) leaveGroup(mode fs.FileMode) fs.FileMode {
	group := mode >> 3 & 0o7
	if len(list) == 0 {
		return mode & (0o700 | group)
	}
	// With an ACL, the mode's bits for the group are its mask. They stay, as Linux ignores an ACL whose mask is empty.
	const headerBytes, entryBytes, rightsAt, groupTag, othersTag = 4, 8, 2, 0x04, 0x20
	for entry := list[headerBytes:]; len(entry) >= entryBytes; entry = entry[entryBytes:] {
		switch entry[0] { // The entries are sorted by their tags.
		case groupTag:
			group &= fs.FileMode(entry[rightsAt])
			entry[rightsAt] = 0
		case othersTag:
			entry[rightsAt] &= byte(group)
		}
	}
	return mode & (0o770 | group)
}
