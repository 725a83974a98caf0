package cli_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestGetKeepsItsTargetsACL(t *testing.T) {
	t.Parallel()
	cluster, dir := shared.Get(t), t.TempDir()
	cluster.File(t, "guarded").Put([]byte("new content"))
	// The owner and one other user may read and write, and the group may not.
	const nobody = 1<<32 - 1
	acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Rights uint16
		ID          uint32
	}{{0x01, 6, nobody}, {0x02, 6, uint32(os.Getuid())}, {0x04, 0, nobody}, {0x10, 6, nobody}, {0x20, 0, nobody}})
	check(t, err)
	with, without := filepath.Join(dir, "with"), filepath.Join(dir, "without")
	check(t, os.WriteFile(with, nil, 0o600))
	check(t, os.WriteFile(without, nil, 0o640))
	if err = unix.Setxattr(with, "system.posix_acl_access", acl, 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("this file system has no ACLs")
	}
	check(t, err)
	want := func(path string, acl []byte) {
		start(t, cluster.Dir, "get", "default/guarded", path).exits(0)
		got := make([]byte, 1024)
		n, _ := unix.Getxattr(path, "system.posix_acl_access", got)
		if got = got[:max(n, 0)]; !bytes.Equal(got, acl) {
			t.Errorf("%s has the ACL %x, want %x", path, got, acl)
		}
	}
	want(with, acl)
	check(t, unix.Setxattr(dir, "system.posix_acl_default", acl, 0))
	want(without, nil)
}
