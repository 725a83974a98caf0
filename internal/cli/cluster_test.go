package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/launch"
)

func TestUpSaysWhenOtherVerbsWouldTakeAnotherCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv(clusterVariable, "")
	up := func(dir string) error {
		path := filepath.Join(dir, launch.ClusterFile)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		return new(app).makeDefault(path)
	}
	for _, dir := range []string{"first", "second", defaultDir} {
		if err := up(dir); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
	}
	if err := up("hidden"); err == nil || !strings.Contains(err.Error(), defaultDir) {
		t.Errorf("beside %s: %v", defaultDir, err)
	}
}
