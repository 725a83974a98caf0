package cli_test

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestSyncDeletesNothingAfterAFolderCouldNotBeRead(t *testing.T) {
	t.Parallel()
	cluster, direct := interpose(t, func(int64) {})
	folder, prefix := t.TempDir(), rand.Text()
	check(t, errors.Join(os.Mkdir(filepath.Join(folder, "closed"), 0), os.WriteFile(filepath.Join(folder, "new"), []byte("new"), 0o644)))
	for _, name := range []string{"/closed/file", "/extra"} {
		_, err := direct.File(client.DefaultBucket, prefix+name).Append(t.Context(), []byte("x"))
		check(t, err)
	}
	command := exec.CommandContext(t.Context(), testcluster.Binary(t), "sync", folder, "default/"+prefix, "--delete", "--cluster", cluster)
	command.Env = []string{} // It works without a ledger too.
	if os.Geteuid() == 0 {
		const nobody = 65534
		// If this process wrote the copy, another test's fork could still have it open, and it would not run.
		copier := exec.CommandContext(t.Context(), "install", command.Path, filepath.Join(filepath.Dir(folder), "quarry"))
		check(t, errors.Join(os.Chmod(filepath.Dir(folder), 0o755), os.Chmod(cluster, 0o644), copier.Run()))
		command.Path, command.SysProcAttr = filepath.Join(filepath.Dir(folder), "quarry"), &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 9 || !strings.Contains(string(output), "failed: closed: permission denied") || !strings.Contains(string(output), "nothing was deleted") {
		t.Fatalf("%v: %s", err, output)
	}
	if page, err := direct.ListPage(t.Context(), client.DefaultBucket, prefix, "", 10); err != nil || len(page.Files) != 3 {
		t.Fatalf("the prefix has %v: %v", page.Files, err)
	}
}
