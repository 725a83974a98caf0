package node

import (
	"os"
	"runtime"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
)

// timerSlack slows down the runtime's polling. Its monitor thread (sysmon) sleeps 20 µs at a time while any
// goroutine runs or waits for the disk, and a thread that looks for work sleeps 3 µs. At light load, waking from those sleeps
// is a quarter of a node's CPU. The price is that timers are late by up to this much, and that a goroutine
// in a system call keeps its place among the GOMAXPROCS for twice as long as this.
const timerSlack = time.Millisecond

// tuneRuntime fits Go's runtime to a role, unless the environment already does.
// The result must be kept alive.
func tuneRuntime(role config.Role) (ballast []byte) {
	task.SetTimerSlack(timerSlack)
	// Work comes in bursts, and each burst wakes every idle thread that there is. But a thread that
	// waits for the disk counts too, so even the smallest machine needs a few.
	const fewestThreads = 4
	threads := map[config.Role]int{config.Gateway: 16, config.Meta: 8, config.Store: 8, config.Repacker: 8}[role]
	available := max(runtime.GOMAXPROCS(0), fewestThreads)
	if role == config.Repacker {
		// Files come due in waves, and each would take all cores from a node on the same machine. A repacker has no disk to wait for.
		available = max(runtime.GOMAXPROCS(0)/2, 1)
	}
	// GOMAXPROCS is unset by default, as it overrides these numbers and turns off paceThreads. Set it to give a
	// node more threads on a large host of its own (docs/deploy.md); that gain was not measured. For an idle
	// cluster, a value of 1 saved only a quarter of the CPU (journal/idle-cost.md).
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, available))
	}
	if role == config.Gateway {
		task.ReserveDescriptors()
	}
	// Little is live and much passes through, so the collector would run all the time.
	// It counts these bytes as live, though they are never touched and take no memory.
	if role == config.Store {
		ballast = make([]byte, 16<<20)
	} else {
		ballast = make([]byte, 64<<20)
	}
	// A busy meta node's heap grows to about 2 GiB, and the large tables that come last need huge pages most.
	if heapBytes := map[config.Role]int{config.Gateway: 3 << 29, config.Meta: 3 << 30}[role]; heapBytes > 0 {
		task.PreferHugePages(heapBytes)
	}
	return ballast
}
