package upgrade

import (
	"os/exec"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// CI runs this before any cluster, so that Go's cache has what the other tests would compile beside theirs.
func TestTheOtherProgramsBuild(t *testing.T) {
	t.Parallel()
	programs := map[string]func(testing.TB) string{
		"future": testcluster.FarProgram, "last release": testcluster.LastRelease,
		"version 10": testcluster.ReleaseOfVersion10, "version 9": testcluster.ReleaseOfVersion9,
	}
	for _, commit := range slices.Concat(releases, movedByCopying, []string{withFormat11}) {
		programs[commit[:7]] = func(t testing.TB) string { return testcluster.Release(t, commit) }
	}
	for name, program := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if output, err := exec.CommandContext(t.Context(), program(t), "--help").CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
}
