package cli_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

func TestGetKeepsItsTargetsACL(t *testing.T) {
	t.Parallel()
	cluster, dir := shared.Get(t), t.TempDir()
	cluster.File(t, "guarded").Put([]byte("new content"))
	with, without := filepath.Join(dir, "with"), filepath.Join(dir, "without")
	check(t, os.WriteFile(with, nil, 0o600))
	check(t, os.WriteFile(without, nil, 0o640))
	// The owner and one other user may read and write, and the group may not.
	acl := giveACL(t, with, []aclEntry{{0x01, 6, nobody}, {0x02, 6, uint32(os.Getuid())}, {0x04, 0, nobody}, {0x10, 6, nobody}, {0x20, 0, nobody}})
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

func TestNobodyGainsWhenGetCannotKeepTheGroup(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		t.Skip("only root can run programs as other users")
	}
	const owner, denied, inOldGroup, stranger = 61001, 61002, 61003, 61004
	dir, err := os.MkdirTemp("", "quarry-get") // Others cannot enter a t.TempDir.
	check(t, err)
	defer os.RemoveAll(dir)
	check(t, errors.Join(os.Chown(dir, owner, owner), os.Chmod(dir, 0o755)))
	runAs := func(user uint32, argv ...string) error {
		command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
		command.Dir, command.SysProcAttr = dir, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
		return command.Run()
	}
	cluster := shared.Get(t)
	cluster.File(t, "regrouped").Put([]byte("new content"))
	check(t, runAs(0, "install", testcluster.Binary(t), filepath.Join(cluster.Dir, "clients.json"), "."))
	check(t, runAs(0, "install", "-m", "604", "-o", fmt.Sprint(owner), "-g", fmt.Sprint(inOldGroup), os.DevNull, "plain"))
	check(t, runAs(0, "cp", "-p", "plain", "listed"))
	giveACL(t, filepath.Join(dir, "listed"), []aclEntry{{0x01, 6, nobody}, {0x02, 0, denied}, {0x04, 4, nobody}, {0x10, 4, nobody}, {0x20, 4, nobody}})

	for name, user := range map[string]uint32{"plain": inOldGroup, "listed": denied} {
		check(t, runAs(owner, "./quarry", "--cluster", ".", "get", "default/regrouped", name))
		wantFile(t, filepath.Join(dir, name), "new content")
		if runAs(user, "cat", name) == nil {
			t.Errorf("user %d can now read the file %q", user, name)
		}
	}
	check(t, runAs(stranger, "cat", "listed"))
}

const nobody = 1<<32 - 1

type aclEntry struct {
	Tag, Rights uint16
	ID          uint32
}

func giveACL(t *testing.T, path string, entries []aclEntry) []byte {
	t.Helper()
	acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
	check(t, err)
	if err = unix.Setxattr(path, "system.posix_acl_access", acl, 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("this file system has no ACLs")
	}
	check(t, err)
	return acl
}
