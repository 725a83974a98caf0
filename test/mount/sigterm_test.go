//go:build tools

package mount_test

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestASigtermAmidALongAppendTearsNoLine(t *testing.T) {
	const buffers = 300 // More than the kernel hands over at once.
	for name, flags := range map[string]int{"plain": 0, "synced": os.O_SYNC, "huge": 0} {
		var rest string
		if name == "huge" { // It is sent in parts.
			rest = strings.Repeat(strings.Repeat("y", 1000)+"\n", 40_000)
		}
		source, end := mappedEnd(t)
		h := mount(t, shared.Get(t))
		log := h.open(name, flags|os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		var calls sync.WaitGroup
		resume := source.pause()
		calls.Go(func() {
			_, err := unix.Writev(int(log.Fd()), append(slices.Repeat([][]byte{{'x'}}, buffers), end, []byte(rest)))
			t.Log("the call gives", err)
		})
		time.Sleep(stall)
		calls.Go(func() { t.Log("the mount ends with", h.stop()) })
		time.Sleep(stall)
		resume()
		calls.Wait()
		if got := source.shell("cat " + name); got != "" && got != strings.Repeat("x", buffers)+"end\n"+rest {
			t.Errorf("a %s append leaves %d bytes", name, len(got))
		}
	}
}
