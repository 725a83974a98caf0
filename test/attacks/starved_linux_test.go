package attacks_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/bench"
)

func TestAGatewayThatIsShortOfCPUWithstandsUnfinishedHeaders(t *testing.T) {
	all := attacks()
	attack := all[slices.IndexFunc(all, func(a bench.Attack) bool { return a.Name == "unfinished-headers" })]
	cluster := start(t, attack.Clients)
	confineToOneCPU(t, cluster.Role("gateway")[0].PID())
	withstand(t, cluster, attack)
}

// confineToOneCPU moves all threads of a process. Later ones inherit their place.
func confineToOneCPU(t *testing.T, pid int) {
	t.Helper()
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // The kernel names them by number.
		if err := unix.SchedSetaffinity(id, &one); err != nil && !errors.Is(err, unix.ESRCH) {
			t.Fatal(err)
		}
	}
}
