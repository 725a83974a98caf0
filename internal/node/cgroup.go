package node

import (
	"errors"
	"log/slog"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/config"
)

// cgroupMemory returns the limit of this process's cgroup.
func cgroupMemory(logger *slog.Logger) budget.Memory {
	limit, err := memlimit.FromCgroup()
	if errors.Is(err, memlimit.ErrNoLimit) {
		return budget.NoLimit
	} else if err != nil {
		logger.Info("no cgroup's memory limit is known", "error", err)
		return budget.NoLimit
	}
	if limit < budget.LeastBytes {
		logger.Warn("this cgroup has less memory than a node may need under load: allow it 1 GiB or more", "limit_bytes", limit)
	}
	return budget.Memory(limit)
}

// collectorLimit is for limitGarbage. It leaves a quarter of the memory for the
// program's code, its sockets' buffers and its dirty pages, which the cgroup counts too. Only the collector counts the ballast.
func collectorLimit(memory budget.Memory, ballastBytes int64, role config.Role, hotImageBytes func() int64) func(usedBytes int64) int64 {
	ceiling := int64(memory-memory/4) + ballastBytes
	if memory == budget.NoLimit {
		ceiling = math.MaxInt64
	}
	var meta metaLimit
	return func(usedBytes int64) int64 {
		switch role {
		case config.Gateway:
			return min(memoryLimit(usedBytes), ceiling)
		case config.Meta:
			return min(meta.next(usedBytes, hotImageBytes()), ceiling)
		default:
			return ceiling
		}
	}
}
