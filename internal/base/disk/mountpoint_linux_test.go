package disk_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
)

func TestMountPointFollowsLinksAndStopsAtAnotherDevice(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink("/proc/self/fd", link); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]string{link: "/proc", "/": "/", link + "-missing": ""} {
		if got := disk.MountPoint(path); got != want {
			t.Errorf("%s lies on %q, not on %q", path, got, want)
		}
	}
}
