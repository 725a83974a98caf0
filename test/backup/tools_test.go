//go:build tools

package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestTheDocumentedScriptGetsFilesOut(t *testing.T) {
	page, err := os.ReadFile("../../docs/backup.md")
	must(t, err)
	_, script, _ := strings.Cut(string(page), "```sh\n#!/bin/sh\n")
	script, _, _ = strings.Cut(script, "```")
	cluster, key := testcluster.Start(t, small), filepath.Join(t.TempDir(), "key")
	must(t, exec.CommandContext(t.Context(), "age-keygen", "-o", key).Run())
	plain, encrypted := t.TempDir(), t.TempDir()
	backUpBoth := func() {
		backUp(t, cluster, plain)
		backUp(t, cluster, encrypted, "--key-file", key)
	}
	fillWithEveryKind(t, cluster)
	backUpBoth()
	cluster.File(t, "tmp/sliding").Append([]byte("two\n"))
	backUpBoth()
	wantExit(t, cluster, 0, "backup", "prune", encrypted, "--key-file", key, "--keep-last", "1")
	cluster.File(t, "tmp/sliding").Append([]byte("three\n"))
	cluster.File(t, "own").Put([]byte("z"))
	noise := connect(t, cluster).File("logs", "kept/noise")
	wrote(t)(noise.Truncate(t.Context(), 3*mib))
	wrote(t)(noise.Overwrite(t.Context(), 8*mib, []byte("behind a hole")))
	backUpBoth()
	wrote(t)(noise.Overwrite(t.Context(), mib, []byte("patch")))
	backUpBoth()
	for name, file := range snapshotOf(t, connect(t, cluster)).Files {
		for place, key := range map[string]string{plain: "", encrypted: key} {
			output := filepath.Join(t.TempDir(), "output")
			if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, "extract", place, name, output, key).CombinedOutput(); err != nil {
				t.Fatalf("%s: %v\n%s", name, err, said)
			}
			if content, err := os.ReadFile(output); err != nil || string(content) != file.Content {
				t.Errorf("%s has %d bytes, not %d: %v", name, len(content), len(file.Content), err)
			}
		}
	}
}
