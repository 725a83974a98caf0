//go:build tools

// Package release_test builds what "make dist" builds, and uses it away from the checkout.
package release_test

import (
	"debug/elf"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func shell(t *testing.T, dir, script string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, arguments...)...)
	command.Dir = dir
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

func TestThePackagedProgramRunsTheDemo(t *testing.T) {
	dist := t.TempDir()
	shell(t, "../..", `packaging/build.sh "$@"`, dist, runtime.GOARCH)
	shell(t, dist, "sha256sum -c SHA256SUMS; dpkg-deb -x ./*.deb root")
	shell(t, dist, `for role in meta store gateway repacker; do test -s "root/usr/lib/systemd/system/quarry-$role@.service"; done`)

	program, err := elf.Open(filepath.Join(dist, "root/usr/bin/quarry"))
	if err != nil {
		t.Fatal(err)
	}
	defer program.Close()
	if libraries, err := program.ImportedLibraries(); err != nil || len(libraries) > 0 {
		t.Errorf("it needs the libraries %v: %v", libraries, err)
	}

	output := shell(t, dist, `unset QUARRY_BINARY; PATH="$PWD/root/usr/bin:$PATH" root/usr/share/doc/quarry/demo.sh`)
	for _, shown := range []string{"repacked", "card declined", "Verified billing.log"} {
		if !strings.Contains(output, shown) {
			t.Errorf("the demo does not show %q:\n%s", shown, output)
		}
	}
}
