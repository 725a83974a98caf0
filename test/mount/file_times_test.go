//go:build tools

package mount_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
)

func TestAFilesTimesMoveAsTheyDoOnADisk(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	times := func() (modified, changed int64) {
		var status syscall.Stat_t
		check(t, syscall.Stat(h.path("f"), &status))
		return status.Mtim.Nano(), status.Ctim.Nano()
	}
	h.shell("echo old >f")
	for change, writes := range map[string]bool{
		"echo more >>f": true, "echo new >f": true, "echo X 1<>f": true, "truncate -s 1 f": true, "mv f g; mv g f": false, "ln f g; rm g": false,
	} {
		modified, changed := times()
		h.shell("touch stamp; sleep 0.05; " + change) // A disk's times have coarse ticks too.
		modifiedNow, changedNow := times()
		if changedNow <= changed || writes && modifiedNow <= modified || !writes && modifiedNow != modified {
			t.Errorf("%s moves the mtime by %d ns, and the ctime by %d", change, modifiedNow-modified, changedNow-changed)
		}
		_, err := os.ReadDir(h.dir)
		check(t, err)
		if modifiedListed, changedListed := times(); modifiedListed != modifiedNow || changedListed != changedNow {
			t.Errorf("after %s, a listing has other times", change)
		}
		h.want("find f -newer stamp | wc -l", fmt.Sprintln(map[bool]int{true: 1}[writes]))
	}
}
