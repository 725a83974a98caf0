package servers

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// tick is the unit of CPU time in /proc.
const tick = 10 * time.Millisecond

// Usage is what a cluster and its driver have taken up to a moment.
type Usage struct {
	At                   time.Time
	ServerCPU, DriverCPU time.Duration
}

// Usage fails if a server has died.
func (g *Group) Usage() (u Usage, err error) {
	u.At = time.Now()
	for _, pid := range g.metered {
		used, err := cpuTime(pid)
		if err != nil {
			return u, err
		}
		u.ServerCPU += used
	}
	u.DriverCPU, err = cpuTime(os.Getpid())
	return u, err
}

// MemoryBytes is the servers' proportional set size, in which a shared page counts once.
func (g *Group) MemoryBytes() (total int64, err error) {
	for _, pid := range g.metered {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		if err != nil {
			return 0, err
		}
		var kib int64
		_, rest, _ := strings.Cut(string(text), "\nPss:")
		if _, err := fmt.Sscan(rest, &kib); err != nil {
			return 0, fmt.Errorf("the memory of process %d: %w", pid, err)
		}
		total += kib << 10
	}
	return total, nil
}

func cpuTime(pid int) (time.Duration, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	// The state follows the program's name, and utime and stime come eleven fields later.
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	if fields[0] == "Z" {
		return 0, fmt.Errorf("process %d has died", pid)
	}
	var user, kernel time.Duration
	_, err = fmt.Sscan(fields[11]+" "+fields[12], &user, &kernel)
	return (user + kernel) * tick, err
}
